# One refund ends every account's earlier statement at a gateway

**Found by** an independent tester (a model).

**Symptom.** A gateway lacked the block that saved a transfer. After that transfer's refund, every address's statement and
explorer page began after the refund, and a range across it gave 410.

**Cause.** A settlement event names no sender or amount, so without the saving block nobody can tell whose balance it changed. The
index and the SDK therefore treat every account's rows as incomplete there.

**Fix.** Not tried yet. A period that ends before the refund is served, by height or by time. A whole fix needs the gateway to
copy unsettled batches from the ledger's state and keep them past its retention, and a way to serve them to clients.

**Test.** `test/knownbugs/one-refund-hides-all-statements/run.sh` is an expected failure.
