// Package catchup brings a validator to its ledger's tip, by block sync or from a snapshot, and decides from peers'
// answers when it is there.
//
// Valid signatures do not prove that a block belongs to this ledger. A validator may have been offline while its
// validator set was replaced, and the keys of a retired set may leak and sign a false chain. The package therefore also
// consults the configured peers, which are the validators that the operator has listed. That list does not depend on
// the age of the local data.
//
// While the consensus engine is stopped, the validator repeats these steps:
//
//  1. [Syncer.AdvanceChain] selects a source among the peers that report a higher block. It prefers block sync, which
//     leaves no gap in the history. It selects a snapshot if no peer has the next block, or if a snapshot saves much
//     time and costs no history.
//  2. Each downloaded header has its signatures verified, and is then confirmed by the configured peers under the rule
//     of package trust (confirmation.go). pending_change.go covers a set change that too few peers stored before a
//     crash.
//  3. The block is executed. A snapshot is instead verified against the roots of its confirmed header, and installed.
//  4. [Syncer.ConfirmTip] lets the validator join consensus once a quorum reports no higher block, and the local
//     validator set is known to be current.
//
// Step 2 needs no confirmation in three cases: the operator has pinned the header or a descendant of it; the source is
// a configured peer and the only member of the set; or, in block sync, a [SetLease] shows that the local set was
// current so recently that none of its keys can have leaked.
//
// During consensus, a [VoteGate] holds back received votes after a pause in which the set may have retired, until the
// configured peers answer again. In the background, [BackfillHistory] downloads the events that a snapshot skipped or a
// damaged file lost.
//
// Invariants:
//   - A height counts as proven only once the validator has verified its commit and holds its state. A peer that
//     reports a false height can only exclude itself from the quorum.
//   - No downloaded block or snapshot is applied before its header has passed step 2.
//   - Old blocks are verified by following parent hashes down from a known block, never by their signatures alone.
//   - The failure of a peer is logged, and makes the next attempt prefer another source. It never stops the validator.
package catchup
