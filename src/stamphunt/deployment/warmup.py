"""Load the compiled kernels before any process is forked, so that all processes share them."""

import importlib
import multiprocessing
import os
import sys
from functools import cache

from stamphunt.stamp import kernels

_MODULES = [f"stamphunt.{package}.warmup" for package in ("judge", "workload", "audit")]


@cache
def load_all_kernels() -> None:
    kernels.load_kernels()
    if kernels.fill_range.stats.cache_misses:
        directory = os.environ.get("NUMBA_CACHE_DIR") or "Numba's cache"
        print(f"Compiling kernels for this processor into {directory}.", file=sys.stderr)
        with multiprocessing.get_context("fork").Pool(len(_MODULES)) as pool:
            pool.map(_load_module_kernels, _MODULES)
    for name in _MODULES:
        _load_module_kernels(name)


def _load_module_kernels(name: str) -> None:
    importlib.import_module(name).load_kernels()


if __name__ == "__main__":
    load_all_kernels()
