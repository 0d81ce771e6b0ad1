"""Compile the kernels of the audit before processes are forked."""

import numpy as np

from stamphunt.audit.tree import HashTree
from stamphunt.stamp import kernels


def load_kernels() -> None:
    kernels.load_kernels()
    HashTree(np.zeros(1, np.int64), np.zeros(1, np.int64), (0, 0))
