# Stored withdrawals wait while the other ledger is down

**Found by.** An independent tester (a model). Only the name of the find was kept, which has two readings.

**Symptom.** Either reading or repeating a stored withdrawal fails while the other ledger is down, or a stored withdrawal is not paid then. The first was not reproduced: `GET`, `PUT`, `DELETE`, the list and the proof all answer, also after a restart.
The second is real, and the guide said only that a new withdrawal needs both ledgers.

**Cause.** Before each signature, the service looks the ID up on both ledgers.

**Fix.** None in the product. A command with `--id` makes no claim, so only the other ledger shows that it has paid the ID there. An operator is most likely to do that while the service is stuck, as in
[this double payment](custody-repeats-manual-payment-after-signer-outage.md). The withdrawal therefore waits with a `waiting_reason`, and is paid when the ledger returns. The guide now says so.

**Test.** `TestServiceWithFaultyEndpoints/stored_withdrawals_answer_without_a_ledger`.

**Cost.** An outage of either ledger delays every unsigned withdrawal.
