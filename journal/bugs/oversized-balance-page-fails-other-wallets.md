# Large balance proofs fail the other wallets of a shared request

**Found by** a developer (a model), by computation.

**Symptom.** A gateway merges up to 1,024 balance reads into one request. If 16 neighboring accounts each hold over 100 denoms, a proof has up to 144 kB, and the page exceeds the validators' 64 MiB.
Every wallet in it then got `unavailable`. The sizes are computed, and a test with a validator that refuses such a page showed the failure.

**Cause.** [An earlier fix](../chosen-keys.md#pages-of-balance-proofs) assumed that all proofs of the page need one height. That holds for `GetBalanceProofs`, but each wallet gets its own header.

**Fix.** A page that one validator refuses for its size is requested again in parts of 256 addresses, which always fit.

The validators also pace the bytes of a gateway's address, for all its wallets together. So a client now gets proofs above 2 KiB at only 16 MiB/s. Their size is known only afterwards, so by reading
one burst of the largest proofs can still delay others' balances, before it blocks its own client for over a minute.

**Test.** `TestSharedRequestAboveTheResponseLimitIsSplit` and `TestLargeBalanceProofsRefuseOnlyTheirClient`.

**Cost.** The wallets of such a page wait for one more round trip. A lying validator can turn one request into five.
