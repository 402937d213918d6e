# A crash of a container's first process exited with code 2

**Found by** a developer (a model), as a limit of [an earlier fix](aborted-payment-exits-2.md).

**Symptom.** Under `unshare -Urpf`, SIGSEGV or SIGTRAP ended a submitted `transfer --wait` with the code that permits signing again. So did a panic in a test.

**Cause.** The kernel discards the SIGABRT that process 1 sends to itself, and the Go runtime then exits with status 2.

**Fix.** In process 1, `markSubmitted` installs a seccomp filter that turns `exit_group(2)` into SIGSYS, and allows everything else. After a submission
no other path exits with 2. A supervising parent was considered and not built: it would be a Go process with the same fault, and would duplicate a terminal's signals.

**Test.** `TestCrashOfAContainersFirstProcessDoesNotExitWithUsage`. The two signals now give status 159.

**Cost.** Such a process sets `no_new_privs`. A sandbox that kills callers of `seccomp` ends the command before it submits.

**Limit.** If the kernel refuses the filter, the status is still 2. An init process avoids that.
