# Leaked genesis keys fork validators that have no block

**Found by** an independent tester (a model). **Open in release 0.3.0, and fixed since.**

**Symptom.** The genesis powers were 100, 1, 1 and 1. The large validator retired and stayed in `peers`. One small validator had stopped before the genesis,
one lost its disk, and the third was paused. The holder of the retired key started with an empty directory. The two honest validators finalized a second chain
with it, and `send --wait` printed `included`. Both exited when the third returned.

**Cause.** `ConfirmTip` counts every peer at height 0 as confirming that height, so the validators join consensus there.
[The rule for downloads](wiped-peer-confirms-retired-chain-at-genesis.md) is never consulted.

**Why no fix is known.** Both validators see what they would see at a real genesis with one host down: empty disks, a quorum of the genesis power and most `peers` at height 0.
Waiting for every peer would stop a new ledger with one failed validator. Refusing height 0 long after `genesis_time` would bring back
[the stall after a late first start](late-first-start-leaves-ledger-stalled.md), and rest safety on clocks. Neither was implemented.

**Test.** `TestRetiredGenesisKeyDoesNotForkAWipedValidator`.

**Later.** [`validator init`](../validator-init.md) fixed it, and an ordinary test replaced the script.
