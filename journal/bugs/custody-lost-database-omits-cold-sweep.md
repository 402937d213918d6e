# A new database omitted earlier sweeps to the cold address

**Found by.** An independent tester (a model). Only the name of the find was kept, so the symptom below is a reconstruction.

**Symptom.** After the database was lost, a sweep to the cold address had no event, although `complete_height` had passed its block.

**Cause.** Only a registration requested the scan of earlier blocks, from its own start height. A sweep of the hot wallet depends on no registration.

**Fix.** Each such sweep uses the hot wallet's account sequence. If that is not zero, a new database scans from block 1.

**Test.** `TestOnDevnet/the_excess_reaches_the_cold_address_once` of package `sweeps`.

**Cost.** One scan of the whole history, in the background, for a new database whose hot wallet has used its account sequence. `deposits.first_heights` bounds it.
