# A failed system call under a seccomp allow list

**Problem.** The tracer skipped a call by setting its number to -1. Seccomp filters run after the entry stop, and an
allow list rejects -1. The server got ENOSYS, as under runc, or was killed, as under systemd, and the fault was
recorded as EIO.

| Option | Result |
|---|---|
| Keep -1, and set the result at the exit stop | Repairs ENOSYS, but not the kill |
| Substitute a harmless call, such as `getpid` | The list may lack it |
| `PTRACE_O_SUSPEND_SECCOMP` | Needs `CAP_SYS_ADMIN`, and takes the server out of its sandbox |
| **Keep the number, set the descriptor or path to -1, and at the exit stop restore it and set the result** | Chosen. The call fails at once with EBADF, EFAULT or EINVAL, and has no effect |

The tracer finishes such calls before it exits. If it gets SIGKILL between the two stops, the server sees the kernel's
error, and the changed register. `short_write` already had that window.
