# The command line: start-up time and exit codes

## Problem

`stamphunt --help` must answer in under 0.3 s, and scripts poll `status`. CI servers gate a release on
the exit code, so 0 and 1 must only ever mean `pass` and `fail`.

## Parser

Whole process, 9 alternating runs on an otherwise idle shared machine, Python 3.11:

| Program | Median | Range |
|---|---|---|
| `python -c pass` | 23 ms | 21 to 23 |
| Typer with one empty command, `--help` | 301 ms | 266 to 336 |
| The same without Rich help | 148 ms | 134 to 155 |
| `stamphunt --help`, argparse, 13 commands | 92 ms | 79 to 95 |
| `stamphunt status`, with msgspec but no NumPy | 189 ms | 164 to 192 |

We planned on Typer. Its default help uses up the limit before any of our code is imported, so we chose
argparse, which also leaves every exit code to us. A command names its handler as a string, and the
module is imported after parsing. Tests block the large packages and run `--help` and `status`, instead
of timing them.

## Exit codes

`except BaseException` covers Python errors, import errors and a library's `sys.exit`. It does not cover
a native library that calls `exit(1)`, which would read as `fail`. So `main` first registers `_exit(4)`
with `__cxa_atexit`, and registers `_exit(code)` after it when the command has returned. The later
handler runs first. Ending with `os._exit` would have skipped Python's own clean-up.

A closed pipe is caught only around writes to stdout, because a `BrokenPipeError` from a socket is a
crash. Rich's console exits with 1 on a broken pipe, so the live view overrides that. The view draws
only when it gets a status: it has no thread, and the run can fork at any time.

## Input

msgspec validates types, but its errors have no value and no key of a dictionary, and it knows no units.
`toml_file.py` walks the annotations and calls msgspec once per value, so adapters' options and the
cluster and host files get units and suggestions with no code of their own.

- `4KB` is refused. `64MB` read as decimal is a multiple of 4096, so a guess would pass every check.
- A fault that begins after the load is an error in a file, because the run would silently lack it.
  With `--duration` it is dropped with a warning, or the default scenario could not be shortened.
- We first let `validate` fail when an adapter could not list its servers. GlusterFS reads them from the
  mount, so a scenario could not be validated before the volume existed. That is now a warning.
