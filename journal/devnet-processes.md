# Devnet processes without a supervisor

## Problem

`devnet up` exits and leaves up to hundreds of processes. `devnet down` may run days later, or after
a reboot, and must never signal a stranger that reuses a PID. Logs must stay bounded for a month. The
benchmark and the tests need the opposite lifetime: nothing may survive their own SIGKILL.

## Options

These were decided by reasoning, not by measurement.

| Need | Rejected | Chosen |
|---|---|---|
| Is this PID still ours? | Start time from `/proc`: Linux only. A supervisor: one more process that can die, and a protocol to reach it. | The child inherits an exclusive `flock` on its PID file. The kernel releases it on exit, so a stale or copied file names nothing. |
| Bounded logs | A pipe to a log process per child: twice the processes. Rotation inside the logger: loses the runtime's panic output. | Output is a file opened with `O_APPEND`. Each process copies and truncates its own at 16 MiB. Lines written during the copy can be lost. |
| Exit with the parent | Watching a pipe: a paused child never sees it close. | The parent-death signal, on Linux only. It follows the creating thread, so that thread is locked until the child exits. |
| Free ports for parallel tests | Port 0: ephemeral ports can be taken by an outbound connection while a validator restarts. | A random range below the ephemeral one, reserved by holding the UDP ports of the same numbers. |
