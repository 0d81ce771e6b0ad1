"""The contract test suite for adapters. See `docs/adapters.md`."""

from stamphunt.testing.checks import ADAPTER_CHECKS, check_adapter

__all__ = ["ADAPTER_CHECKS", "check_adapter"]
