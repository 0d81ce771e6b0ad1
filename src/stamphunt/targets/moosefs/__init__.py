"""The adapter for MooseFS."""

from stamphunt.targets.moosefs.target import MooseFsTarget

__all__ = ["MooseFsTarget"]
