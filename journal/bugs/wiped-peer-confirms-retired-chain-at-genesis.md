# A wiped peer confirmed a retired key's chain to a validator at height 0

**Found by** an independent tester (a model). A regression of [an unreleased fix](small-validators-never-leave-genesis.md).

**Symptom.** A validator stopped before `genesis_time`. The large genesis validator retired, and its leaked key signed a second chain. With one peer
wiped and the other paused, the stopped validator followed that chain, and the wiped one followed both. A wallet printed `included` for a payment on it.

**Cause.** A validator with an expired lease at height 0 counted all peers at that height. The lease shows that the local validator was not wiped,
and nothing about a peer.

**Fix.** The peer must also report such a lease, in answer to the new mesh request `genesis_lease`. The signing state that a peer announces could not
replace that: a peer that stopped before `genesis_time` has announced none.

**Safety.** The rule only removes claims.

- *Wiped or restored peers* have no lease, because it is bound to the boot and to the directory. They get one only by confirming height 0 as the
  tip, which already lets them [join consensus](lost-disk-restarts-ledger-from-genesis.md) there.
- *Leaked keys and Byzantine peers* can claim a lease, but each is one party, as with any other claim. They need honest peers that really missed every block
  and no peer that lists a change, as at any other height.

**Test.** `TestRetiredGenesisKeyDoesNotForkAWipedValidator`, since [`validator init`](../validator-init.md) replaced this request. The tester's script passes.

**Cost.** One request per peer at height 0. A peer there that has rebooted, or runs release 0.2.0, no longer counts.
