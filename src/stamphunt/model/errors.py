"""Exceptions that the command line maps to exit codes."""


class ConfigurationError(Exception):
    """Invalid input or an unusable environment. The command exits with code 2."""
