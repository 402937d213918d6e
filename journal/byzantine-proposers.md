# What one Byzantine proposer could still do

## Problem

The process-level tests of invalid proposals and false API answers (`test/faults`) passed on their first run. They alter a block's
items, which is what the validity rules were written for. A review then asked what else a proposer controls, and found three ways
to do harm with a *valid* block. None loses funds.

## A non-canonical encoding

A CometBFT block ID has two hashes: of the decoded header, and of the encoded bytes (the part set). Version 0.40.1 decodes a
proposal with a protobuf decoder that skips unknown fields. In a test, an engine prevoted for a block with two bytes appended.
Two consequences follow from the source; neither was run end to end:

- Block sync decodes and encodes a block again, so its part set hash would never match the commit. Every returning validator
  passes through block sync.
- `finalizeCommit` panics if the validator holds another encoding of the committed block. Before that, validators locked on
  different encodings prevote for different block IDs.

| Option | Result |
|---|---|
| Serve the stored bytes in block sync | The first idea. It fixes only the first consequence. |
| Prevote nil in `ProcessProposal` | A validator that prevotes nil keeps the block, and locks on it when the others prevote the same header hash. |
| Restart the engine after the panic | The consensus log restores the wrong lock. |
| Fork CometBFT | One comparison, but a fork to maintain. |
| Filter block parts before the reactor | Chosen. The state machine never completes such a block. |

The filter holds only a block's last part, one per peer, and reads the other parts from the state machine, so it buffers no
block. It costs one more decoding and encoding per block (per received copy for a block of one part), and up to 2 ms of polling
for a block of several parts. That cost was not measured by itself.

## Free signature verifications in execution

Transaction signatures are verified in parallel and once per distinct bundle. Governance approvals are verified in execution,
sequentially, and a failed operation is skipped without a fee. A block that names one bundle of 4,096 operations 300 times, each
with the proposer's own approval, was valid and took 86 s to execute on a loaded machine. Every replay would repeat that.

| Option | Result |
|---|---|
| Skip operations after the first few | `Propose` also executes bundles that it then drops, so it would count differently from `Execute`. |
| Limit a block to a few operations | A larger bundle from a peer would never fit, and would block the candidates behind it. |
| Limit a block to 4,096, the size of a bundle | Chosen. The block above is refused before execution. |

Failed operations could then use up that limit in honest proposals, so the proposer repacks a bundle that has a governance
operation and any failure.

## An early block

A validator delays its prevote until the slot after the block's time, the median time of the previous commit. CometBFT also accepts
an older median rule, under which a Byzantine third of a minimal commit decides that time. With an early time the block would get
its votes at once, and heights could run ahead of slots, from which the SDK derives timeouts during an outage. The delay now also
lasts until slot `height`.

## What the process-level tests found

- `validator-set update`, repeated after a change from A to B to A, compared set hashes and returned while the counterparty was
  still on the first A. It now compares heights only. Looking up the last change would return sooner, but a validator can omit
  such a pair of changes from its list.
- A failed write of CometBFT's consensus log stopped the validator safely, but the exit error did not name the cause.

A full disk is simulated with `RLIMIT_FSIZE` on the running process. It needs no privileges, unlike a small tmpfs, and the limit
selects which file fails first and tears that write.

## Twins

The canonical encoding was not enough. A block with `LastCommit.Round + 1` is canonical, and has the same hash. Its receiver panicked on the
others' prevotes, and again at every replay. We read CometBFT 0.40.1's `types/block.go` for everything else that the hash omits:

| Part of a block | Covered | Treatment |
|---|---|---|
| Header, items, commit signatures | Yes. An omitted hash fails `ValidateBasic` before `fillHeader` could supply it. | |
| Last commit's height, round and block ID | No | The signatures sign them, so the filter verifies the commit. At height 1 they must be zero. |
| Evidence | Only through each entry's own hash | Any evidence is refused before decoding. |
| Unknown, repeated or reordered protobuf fields | No | The encoding must be canonical. |

A test now alters every field by reflection, and finds exactly those of the second row. Comparing the round with the local last commit would be
cheaper than verifying signatures, but is wrong: a block can be committed in two rounds.

## Unverified input

A 20 MiB proposal of empty signatures took 3.4 GB to decode, and parts for any height went into the log at 330 MB/s. Lists are now counted in
the wire format first, which allocates under 64 kB for a million empty elements. The filter verifies the proposal's signature and each part's
proof before the reactor sees them. From version 2 on a proposal has at most 16 MiB; the consensus parameter stays at 100 MB, because it is hashed
into every header.

Votes were at first only limited to 500 a second per peer. The filter [now verifies them too](bugs/unverified-votes-are-logged.md).

## What an independent review of version 2 found

| Fault | Fix | Option not taken |
|---|---|---|
| A block of a multiple of 64 KiB, plus an empty last part, is a twin with the *same bytes*. Its receiver precommitted the original's block ID while it held the other parts. | The filter refuses an empty last part. | Computing the part set again would hash every block twice. |
| A snapshot with key `0500` instead of `05` panicked its reader, which writes `05` before it compares the roots. Flipping single bytes never changes a key's length, so no test had found it. | The key must be present. Keys have at most 32 bytes, which also bounds the tree's depth. | Recovering from the panic would hide the next such bug. |
| All signatures of a proposal were verified after the first forgery, each up to three times, in a queue shared with admission. | Verification runs 2,048 signatures per core ahead of its results. | Canceling queued work would leave cached bundles without a result, although an honest peer may send the same bundle. |
| The delivery lane holds 369 MB by default, and bodies were fetched before any proof was checked. | Above 16 MiB, headers and proofs are checked first. | Doing so always would verify each header of an ordinary block twice. |
| Each request for a 4 MiB chunk encoded the whole block, on any of six connections. A source could send four blocks of 101 MiB at once. | A chunk is read from its own parts, on its own traffic class. Only first chunks are prefetched, and a block has its version's limit. | |

A false snapshot of tiny entries took about 16 times its size in memory before its root failed. A restoring validator now hashes the
three trees as a stream, keeps only their bytes, and builds them once the root matches. That costs a second, serial hash of each entry, for
a peer's snapshot only. Replay buckets are bounded by the validity window. A digest that a third of the peers report was not taken, because
validators write their snapshots at different heights. Verifying in chunks would need a new format.
A false tree of 1.3 MB allocated 49 MB without this; its test now allows three times the size, plus 4 MiB of buffers.

An invalid block had all its governance operations verified before the limit on skipped transactions applied. Execution now stops at the
first failure that exceeds the limit even if the rest of its bundle succeeds: after at most 152 of 900 forged operations in the test.

Version 1 execution was compared once with release 0.1.0, from snapshots of random histories with governance, freezes and recoveries.
Of 27,726 blocks, some with a deleted item or a flipped bit, both accepted the same 21,002, with equal trailers.
