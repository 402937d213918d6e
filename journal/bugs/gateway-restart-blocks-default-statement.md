# After a gateway's restart, one failed validator stops statements without a start

**Superseded** by [A gateway is an archive](../gateway-is-an-archive.md), which stores the gaps from before protocol version 4 across restarts.

**Found by** an independent tester (a model). A regression of [the header for failed upstreams](gateway-reports-uncopied-blocks-as-pruned.md).

**Symptom.** A gateway had started after the validators had pruned. One of four failed, and the gateway restarted. `statement ADDRESS` then printed no
row and exited with code 4, instead of the retained rows and code 10.

**Cause.** The gateway remembers only in memory which heights every validator has reported as pruned. After a restart the failed one may have them, and
`skipUnknownRows` skips only blocks that are certainly pruned.

**Fix.** Not tried. The header stays, because it prevents a missed deposit. An explicit `--from` works.

**Test.** `TestGapIsOutOfRangeOnceEveryUpstreamHasAnsweredAndStaysSoAfterARestart`.

**Remaining.** For lost blocks of version 4, the same statement now fails with or without a restart, because no client concludes from silence that such a block is gone.
Release 0.3.0 documented the retained rows and code 10, so an independent reader (a model) kept this listed as a withdrawn promise: `lost-blocks-stop-default-statement`.

**Examined again, and not built.** The old result could come back in two ways. Starting after the newest block that nobody serves now would turn an outage of the only archive into a
shorter statement, and `OmitsPrunedBlocks` tells programs that the gap is permanent. Trusting a validator's word that it deleted the blocks by `allow_history_loss` says nothing about a mirror
that is down. No evidence separates a lost block of version 4 from an unreachable one, so only the user's `--from` may skip it.

**Fixed for the command.** `statement` now prints the rows from the first served height on, without a closing balance, and keeps exit code 4 and its error. The result thus claims
no permanent gap. `internal/cli/testdata/lost_blocks.txtar` is the test.
