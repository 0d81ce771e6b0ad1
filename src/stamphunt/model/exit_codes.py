"""How a command ends. `verdict.EXIT_CODES` has the exit codes of the verdicts."""

import signal

EXIT_USAGE_ERROR = 2
EXIT_INTERNAL_ERROR = 4
EXIT_INTERRUPTED = 130

# After one of these, a command stops its processes and undoes its faults before it exits.
STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
