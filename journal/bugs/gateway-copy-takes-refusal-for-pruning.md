# A gateway's copy counted as complete after an archive's temporary refusal

**Found by** an independent tester (a model).

**Symptom.** One of three upstreams was an archive, and answered `GetBlockEvents` with 503 for 3 s. `proofrelay_gateway_backfill_blocks`
became 0 without its older blocks, and stayed so for a minute. Retiring the archive then lost them.

**Cause.** The backfill treated `ErrArchiveUnavailable` as pruning. It noticed only an upstream that did not list its ranges.

**Fix.** A failed block download of an upstream gateway now has the effect of a failed listing: it is logged, the metric counts every
missing height, and each pass requests them again. Ending the pass instead would let one lost upstream block the copy of the others' ranges.

**Test.** `TestRefusedBlockDownloadsOfAnArchiveKeepTheCopyIncomplete`.

**Cost.** While an upstream fails, each pass sends one request per gap and upstream.
