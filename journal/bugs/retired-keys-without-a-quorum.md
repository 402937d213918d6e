# Retired keys deceive a verifier that asks no quorum

**Found by.** A model that reviewed the code and the journal.

**Symptom.** With leaked retired keys, a browser's only gateway forged a balance, although the network file listed four validators.

**Cause.** Validators sent no CORS headers, so a browser left them out of its quorum.

**Fix.** Validators answer every origin, and a browser with one operator asks them, as Node.js does. Preflight requests count toward the limits.
Such a page now gets no result unless it reaches a quorum of validators.

**Test.** "a page with one gateway asks validators" in `sdk/typescript/test/devnet.test.ts`, in Chromium.

**Second fix.** `verify` confirms the current set of each signing ledger at the endpoints, unless the user passes `--offline`. The test is `internal/cli/testdata/verify_retired.txtar`.
It costs one query of the tip per ledger, and a genuine proof of a retired set now needs a new download or `--offline`.

**Still open.** `verify --offline`, and a client whose file lists one endpoint in all, accept such a forgery. Their whole input equals that on a network
whose set never changed, where they must accept it, so no rule can refuse it. A network file that pins the later set refuses the forgery, and every genuine older proof too.
An expiry of the pinned set would end offline verification of old payments. See `TestKnownBugOfflineProofAcceptsRetiredKeys`. The case of one endpoint was [reclassified](../reclassified-known-issues.md).

**Partly superseded** by [clients-read-archives.md](../clients-read-archives.md): a network file that knows of the retirement refuses the forgery, and verifies older proofs.
