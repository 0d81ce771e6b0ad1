"""The adapter for replicated GlusterFS volumes."""

from stamphunt.targets.gluster.target import GlusterTarget

__all__ = ["GlusterTarget"]
