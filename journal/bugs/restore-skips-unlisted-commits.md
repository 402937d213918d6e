# No node restored the commits that a mirror's manifest omits

**Found by** an independent tester (a model), in the unreleased fix of [archive-verify-skips-unlisted-commits](archive-verify-skips-unlisted-commits.md).

**Symptom.** A mirror's manifest listed blocks without their commits, and the mirror had the intact file. `archive verify` passed, but no node ever requested that file, so those blocks were not served.

**Cause.** The pass beyond the claims asked for commits only at the heights whose blocks were unclaimed.

**Fix.** It asks for the commit of every stored block that lacks one.

**Test.** `TestFillBeyondClaimsCopiesCommitsThatTheManifestOmits`.

**Cost.** A commit that is claimed and not served is requested twice in each pass.
