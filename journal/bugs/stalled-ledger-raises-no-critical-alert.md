# No critical alert fired when the scraped validators had exited

**Found by** an independent tester (a model).

**Symptom.** The two scraped validators of four exited. After 160 s, `LedgerStalled` was not even pending.

**Cause.** Its expression had no series without a successful scrape. `LightClientFrozen` and `BacklogAge` resolved themselves for the same reason.

**Fix.** `LedgerStalled` also fires for a ledger whose targets have reported no block age for two minutes. The other two read recording
rules that keep their last value until a synced validator reports again, or the ledger's targets are removed.

**Test.** "the exit of all scraped validators fires a stall, and resolves no critical alert" in `deploy/prometheus/alerts_test.yml`.
