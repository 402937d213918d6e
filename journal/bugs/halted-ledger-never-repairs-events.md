# A halted ledger never repaired a damaged event file

- **Found by** an independent tester (a model). `GetTransaction` answered `internal` for as long as the halt lasted, and `retained_ranges` still had that height.
- **Cause.** The maintenance pass, which repairs events and index runs and probes the files, ran only after a write.
- **Fix.** It also runs after two block intervals without one.
- **Test.** `TestLostSegmentsBecomeGapsWithoutANewBlock`.
