"""The adapter for CephFS with a replicated data pool."""

from stamphunt.targets.cephfs.target import CephFsTarget

__all__ = ["CephFsTarget"]
