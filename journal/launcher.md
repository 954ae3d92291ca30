# The launcher: no satellite outlives it

## Problem

`zimra up` has up to 1,584 children. Tests and operators kill it with SIGKILL, and a fault may have stopped a child at that moment. A
survivor keeps its port and its disk, so the next start fails.

## Options

Only the third was built; the others were rejected by reasoning.

1. **A signal handler that kills the process group.** It does not run on SIGKILL.
2. **A pipe that each child watches for end of file.** Portable, but a stopped child never reads it.
3. **`PR_SET_PDEATHSIG` with SIGKILL** (chosen). The kernel kills stopped children too. The child sets it itself and then checks its
   parent's id, which needs no `unsafe` hook between fork and exec. The signal is tied to the parent *thread*, so one dedicated
   thread starts every child. It makes Zimra Linux-only.

Process-level faults go through the launcher's control socket instead of signalling a reported process id: only the parent knows that
an id has not been reused, and only it can hold back the restart while a disk is erased or rolled back.

## Measured

One run each, release build, on a 32-core machine that other builds were overloading (load average 62 at the start).

| Profile | Start to `ready` | Resume with two cells | SIGTERM to last exit | Private memory a satellite | Idle CPU a satellite |
|---|---|---|---|---|---|
| `dev`, pinned to 2 cores | 0.52 s | 0.52 s | 0.07 s | 1.5 MB | 0.11% |
| `full` | 16.3 s | 2.5 s | 0.54 s | 0.8 MB | 0.04% |

The slow first start of `full` was not investigated.
