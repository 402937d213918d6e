# One client used up a gateway's governance quota

**Found by.** A model that read the code.

**Symptom.** After 1,024 unauthorized governance operations from an address, a validator refused that address's valid one as `overloaded`. A gateway forwards
operations without approvals, with approvals by any keys, and with replayed ones. It also verified their approvals, one at a time, in the wallets' batch.

**Cause.** The quota pays for signature checks, but was charged for every governance operation.

**Fix.** The sequence, expiry, action and the approvers' power are checked first, and only an operation that passes them is charged. A gateway
forwards no invalid signature, so its clients need a quorum's approval of the next operation to use its quota. Governance has its own batches at a gateway.

**Tests.** `TestApprovalsThatNeedNoVerificationUseNoQuota` and `TestWalletsDoNotWaitForTheVerificationOfApprovals`.
