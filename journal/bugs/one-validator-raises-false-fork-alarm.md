# One lying validator made a relayer report a fork, through honest gateways

- **Found by:** an independent tester (a model).
- **Symptom:** One of four validators altered each root in `ListVerifiedRoots`. With three honest gateways, 7 of 68 runs of `relayer --once` exited with code 9, although no ledger had forked.
- **Cause:** The relayer confirmed an unproven listing with more than a third of its endpoints, but each gateway forwarded one validator's listing, and several could forward the same one. Listed receipts had the same weakness. One validator could also deny a recovery, so that the receipt of the old fork raised the alarm again.
- **Fix:** A gateway serves only roots on which more than a third of its validators agree, and a relayer reports only a root on which more than a third of its endpoints agree. State proofs of both ledgers confirm a conflicting receipt, and the verified trailer shows a recovery.
- **Rejected:** A root has no state proof: the protocol tree holds only a digest of the light client. Requiring the forged header would miss a fork whose block is pruned.
- **Failed attempt:** An agreed listing in every check, or in the first one of every relayer, exceeded the request limit of `TestIdleRelayerKeepsLightClientsCurrentWithFewRequests`. A routine check therefore asks one endpoint, and the others only after a conflict.
- **Tests:** `TestFaultyMinorityRaisesNoForkAlarmBehindAGateway` and `TestHiddenRecoveryRaisesNoAlarmForTheOldFork`.
- **Cost:** A gateway asks all its validators for each listing of roots, which relayers share. A gateway of release 0.2.0 still forwards one validator's roots.
