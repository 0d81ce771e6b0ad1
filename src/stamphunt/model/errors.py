"""Exceptions that the command line maps to exit codes."""


class ConfigurationError(Exception):
    """Invalid input or an unusable environment. The command exits with code 2."""


class RunAbortedError(Exception):
    """One of stamphunt's own processes cannot go on. The message names the cause."""
