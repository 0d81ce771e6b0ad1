# Processes, the fork server and the metadata owner

## Problem

A local run at full size has about 6,000 processes. Each needs NumPy and compiled kernels, and a
process with those loaded is about 200 MB resident. Any of them may be stopped or killed, and
Ctrl-C or SIGKILL of the run must leave none behind.

## Choices

**A fork server per 400 processes.** Starting a new interpreter per process costs seconds and its own
copy of that memory. Forking from the agent is unsafe, because it has an event loop and threads. So
the agent forks single-threaded servers first. They alone signal and reap their children, which
rules out hitting a recycled process ID. When the agent's socket closes they kill their children, and
each child also has a parent-death signal. 400 servers and 5,000 clients started in 22 s.

**One process owns the SQLite file.** The starting design has every node open it. A node that is
paused while it holds the write lock would then block all the others, and a partition could not cut
a node off from the metadata. This was reasoned, not measured.

**Every local node has its own loopback address.** Runs get a random block of 127.0.0.0/8, so
concurrent runs do not collide, addresses need no lookup after a restart, and a partition is one
nftables rule in one private network namespace.

## What failed

| Symptom | Cause | Fix |
|---|---|---|
| A judge kept crashing after its bug was fixed | Numba's cache ignores changes to a called function in another file | `make install` recompiles after any change |
| `--resume` hung if a client host had a fault when the run was killed | Undoing the fault started clients, which needed the metadata process, which started afterwards | Start it first |
| Every node failed under libfaketime 0.9.10 | `time.sleep` returns EINVAL there, and `Popen.wait(timeout)` uses it | Wait on a thread |
| TLS connections were never tracked | uvloop's `connect_accepted_socket` returns its TLS wrapper, not the protocol | Keep our own reference |
