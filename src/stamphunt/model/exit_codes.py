"""How a command ends. `verdict.EXIT_CODES` has the exit codes of the verdicts."""

import signal

EXIT_USAGE_ERROR = 2
EXIT_INTERNAL_ERROR = 4
EXIT_INTERRUPTED = 130
EXIT_RESTART = 75  # of a node's process, which its agent then starts again without counting a crash

# After one of these, a command stops its processes and undoes its faults before it exits.
STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


def list_stop_signals() -> list[signal.Signals]:
    """Return the signals to handle. SIGHUP stays ignored if the process inherited that (`nohup`).

    SIGINT is always handled, because a shell ignores it in every background job of a script.
    """
    is_detached = signal.getsignal(signal.SIGHUP) == signal.SIG_IGN
    return [number for number in STOP_SIGNALS if number != signal.SIGHUP or not is_detached]
