# A validator never infers that it is new

## Problem

An empty data directory looks the same at a first start and after a lost disk. Release 0.3.0 told the two apart by its peers' records, and by a lease at height 0.
Three expected failures showed the limits of that: a wiped validator signed height 1 twice, two validators without blocks followed a retired genesis key, and
small validators that rebooted across the genesis never caught up. Each journal entry ended with two situations in which the validator sees the same input.

## Choice

The operator supplies the missing bit, once, with `validator init`. It is one byte of the first record in `signing-state`.

| Option | Result |
|---|---|
| The existence of the file is the bit | Not built. A start must create the file, to announce its ID and to pass the fence, so the second start would be new. So would an empty file of 0.3.0. |
| A marker file beside it | Not built. The two files can be lost or restored separately. |
| A new format version | Not built. The benchmark harness and the promise checker run older binaries on a network that the current code has created. |
| A byte in space that older releases leave zero and ignore | Chosen. |

`init` accepts the empty state that a start has left, and keeps its ID. Otherwise an operator who forgot the step would be vetoed by the peers' records.
It needs no key, and takes a lock on the data directory, because a running validator would not notice a new record.

## Height 0

Refusing signatures is not enough against a retired genesis key. The wiped validator also confirmed height 0 to a peer that really had no block.

| Option | Result |
|---|---|
| A flag in the answer to a tip query | Not built. Release 0.3.0 refuses a longer answer. |
| Do not answer until there is a block | Chosen. It also covers a validator that kept its signing state and lost its blocks. |

Every answer with height 0 now comes from a validator that never had a block, so that height is like any other. That deleted the lease at height 0, its request, and the delay of up
to 5 s before the first block. An earlier entry rejected a durable marker because a backup brings it back. That is true of a backup from any height, and the trust model counts such a peer as dishonest.

## What was measured

The two scripts on real processes, with `init` added to their setup, passed in one run each. The holder of the retired key ran `init` too. Four ordinary tests
in `first_height_test.go` replace them and the third expected failure, and passed ten times. The older tests of the peers' records now repeat `init` after the wipe, so they still test the veto.

## Cost

One more step for a new network. A validator of 0.3.0 whose signing state is still empty, because it was upgraded before it ever reached a quorum, needs that step too.
