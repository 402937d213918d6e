# Wiped validators that caught up together passed their fence early

**Found by** an independent tester (a model).

**Symptom.** Three of four validators lost their disks and downloaded together. With the tip at 201, their fences were 203, 32 and 201.
They signed finalized heights again without an override, which left vouchers without escrow.

**Cause.** The first quorum that reported no higher block fixed the fence. Wiped validators formed such a quorum in mid-download.

**Fix.** The fence rises with the local height until the peers of that quorum are in consensus and see no stall. Those have passed their own
signing policy. A key with more than a third of the power never fixes its fence, because it may be the only link between two quorums.
Requiring a quorum without the local validator would let one Byzantine peer of three keep it fenced.

**Cost.** A validator that returns to a stalled ledger can wait one block longer: its fence counts from when it sees the ledger resume.

**Test.** `TestFenceRisesUntilPeersInConsensusConfirmTheTip`.
