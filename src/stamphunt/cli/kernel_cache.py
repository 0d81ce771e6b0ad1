"""A directory for Numba's cache, without which no kernel can be imported."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

_VARIABLE = "NUMBA_CACHE_DIR"


@contextlib.contextmanager
def provide_kernel_cache() -> Iterator[None]:
    """Use a temporary directory if the user can write to none of Numba's locations."""
    user_cache = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    locations = [os.environ.get(_VARIABLE), Path(__file__).with_name("__pycache__"), user_cache]
    if any(_is_writable(Path(location).absolute()) for location in locations if location):
        yield
        return
    import tempfile  # slow to import

    with tempfile.TemporaryDirectory(prefix="stamphunt-kernels-") as os.environ[_VARIABLE]:
        yield


def _is_writable(directory: Path) -> bool:
    nearest = next(path for path in (directory, *directory.parents) if os.path.exists(path))
    return nearest.is_dir() and os.access(nearest, os.W_OK)
