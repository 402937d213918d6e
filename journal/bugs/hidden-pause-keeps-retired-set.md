# A pause that the guest's clocks do not show keeps a retired set current

- **Found by:** a developer (a model), by reading, as the remainder of [confirmations that outlived a suspension](../suspension-expires-confirmations.md).
- **How it shows:** A hypervisor pauses a guest and stops its clocks. The set is replaced and its keys leak. For up to 30 s after the resume, the guest accepts a header of that set.
- **Cause:** A confirmation counts for 30 s of `CLOCK_BOOTTIME`, which is the only use of a clock for safety.
- **Status:** Open. Counting steps of the wall clock too would help only once the guest's time service has run. The one complete fix is to confirm the set after the arrival of each
  header, which costs every wallet a request to a quorum for each result. Neither was built.
- **Test:** `TestKnownBugHiddenPauseKeepsARetiredSetCurrent`, an expected failure. No real guest was paused.
