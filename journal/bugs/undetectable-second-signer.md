# A key can sign twice unnoticed

**Found by.** A model that reviewed the code and the journal.

**Symptom.** A wiped validator resumes at a height at which it has voted, if one witness is down and the other has lost its record. A second process with a running
validator's key votes, if a partition hides the first.

**Cause.** Both checks rely on peers. The first validator sees exactly what a [new one](../returning-validators.md#a-keys-first-height) sees, and the second what the
[replacement of a dead host](../returning-validators.md#two-processes-with-one-key) sees. Both of those must sign.

**Open.** No rule of the validator can tell the cases apart. That needs signing state that lives with the key, as in a remote signer.

**Tests.** `TestWipedValidatorIsNotNewAlthoughNoPeerContradictsIt`, `TestKnownBugSecondProcessSignsAcrossAPartition`.

**Later.** [`validator init`](../validator-init.md) fixed the wiped validator. It cannot fix the second process: one without a signing state must vote
after its fence, or no lost disk could be replaced.
