# A Byzantine proposer could fill the disks while the ledger refused payments

**Found by** a developer (a model), by reading, as a limit of [the disk reserve](../disk-reserve.md#limits). A unit test confirmed it. It was not shown on real processes.

**Symptom.** During a shortage, one validator could still propose full blocks of its own payments. All validators stored them, used up their reserves and exited, which halts the ledger.

**Cause.** Only the pools knew of the shortage. A voter accepted any bundles that the proposer had announced in time, and 4 MiB per core of others.

**Fix.** Once pools ignore their peers' payments, a voter accepts unpooled bundles only up to the size of one transaction, and does not fetch a larger announcement.
Like the [ordinary limit](../proposal-budget.md), this is a nil prevote that ends after as many rounds as there can be Byzantine validators. Validators that disagree about the shortage therefore still decide.

**Test.** `TestProposerCannotFillItsBlockDuringADiskShortage` in `internal/validator/replica`.

**Cost.** An honest proposer loses its round if it does not know of the shortage, or if it repacks over 20 KiB of the last pooled payments.
A Byzantine one can still add 20 KiB to each of its blocks, and a full block in a round that follows that many failed proposals.
