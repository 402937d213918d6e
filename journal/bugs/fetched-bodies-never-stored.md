# A restart fetched lost bodies and never stored them

- **Found by** an independent tester (a model). Validators lost `bodies/` one at a time, and each voted again before the next did. After the last, no disk had a saved transfer.
- **Cause.** The replay of the block log executed the bodies that it fetched, and dropped them. A validator whose peers started over 10 s later also exited, and advised moving `ledger` aside.
- **Fix.** The replay writes, syncs and records each body that has no readable finalized copy, before it publishes the block. A read tries every recorded location, because that of the lost copy remains.
  The replay gives up only after an attempt with two thirds of the other validators connected.
- **Test.** `TestLostBodiesAreAwaitedAndStoredAgain`.
- **Cost.** A replay reads each body twice, from the page cache. Lost bodies below the newest checkpoint are [fetched in the background](lost-bodies-below-checkpoint.md).
