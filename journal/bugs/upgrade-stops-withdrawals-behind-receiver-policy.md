# The upgrade guide omitted a signer's policy

**Found by** an independent tester (a model), before release 0.5.0.

**Symptom.** After the documented upgrade, a signer with a list of receivers refused the custody service's term, and every limited withdrawal stayed `pending`.

**Cause.** Terms and claims are sends to the key's own address, and the mark of the home ledger is a cancel. No operator's page said so.

**Change.** The first step of the upgrade, the signers' page and the changelog now name them. The programs are unchanged, because paying without those transactions would bring back the double payments that they exclude.

**Test.** None. The find's script keeps the old policy, so it still fails. Its control, which follows the new step, passed for the tester.

**Cost.** This is a breaking change for such a signer.
