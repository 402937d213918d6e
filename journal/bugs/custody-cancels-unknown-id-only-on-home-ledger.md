# The custody service reported an ID as cancelled that the other ledger then paid

**Found by.** An independent tester (a model), on the commit that adopted the shared resolver.

**Symptom.** The service paid only from Osprey, and the key's home ledger was Kestrel. A `DELETE` of an unknown ID cancelled it on Kestrel and answered `cancelled`, while `send --id` had it pending on Osprey. With two paying ledgers, release 0.4.0 had the same fault.

**Cause.** A verdict is about one paying ledger. A cancel on the home ledger stops `payout` and the service everywhere, but commands and SDKs make no claim there. The service took one ledger's verdict for the whole ID.

**Fix.** A withdrawal is cancelled only once each paying ledger has that verdict. This holds for rows with content too, so that a new database gives the same answer from the ledgers alone. A ledger on which the hot wallet
cannot pay or sign a fee is skipped: waiting for it would let a stranger's dust in a refused denom block every cancellation. Funds that arrive there later can pay the ID through another program.
The new test also showed that a cancellation never left the ledger with the most funds if the signer refused its denoms. It now selects among the denoms that are not refused.

**Test.** `TestService/a_cancellation_closes_each_paying_ledger`, and the cells of `TestEachPairOfProgramsPaysOneTextOnce` in which the service cancels.

**Cost.** With funds on two paying ledgers, a cancellation takes a block and a fee on each. `GET` of an ID that the database lacks, and that only one ledger has cancelled, has status 404 until a `PUT` or `DELETE`.
