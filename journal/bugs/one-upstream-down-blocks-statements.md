# One lost upstream of three stopped a gateway's default statements

**Superseded** by [A gateway is an archive](../gateway-is-an-archive.md), which removed this mechanism.

**Found by** an independent tester (a model).

**Symptom.** After a restart on a pruned network, `statement` exited with code 4, and `deposits` hung.

**Cause.** The first fix of [gateway-copy-reported-complete-early](gateway-copy-reported-complete-early.md) kept pruned heights
pending until every upstream had answered.

**Fix.** Answers follow the upstreams that respond, as before. Only `backfill_blocks` counts the heights that a silent one may
have, and the gateway keeps asking it.

**Test.** `TestLostUpstreamKeepsTheCopyIncompleteButDelaysNoAnswer` in `internal/gateway`.
