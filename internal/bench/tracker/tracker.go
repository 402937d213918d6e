// Package tracker follows each signed transfer to its outcome, using only verified blocks, and
// checks that outcome against what was signed. It does no I/O.
//
//	offered -+-> saved -+-> credited -> acknowledged
//	         |          +-> refunded
//	         +-> rejected
//
// Invariants:
//   - A transfer is rejected only once it can never be executed: no validator can hold it, or the
//     source has passed its valid_until_height, or a permanent condition excludes it.
//   - All transactions with one payment ID are one transfer. The first that executes saves it, and the tracker then
//     expects none of the others.
//   - A transfer with a final outcome is forgotten, so memory depends only on those in flight and on the
//     number of blocks.
package tracker

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/bench/violation"
	"github.com/proofrelay/proofrelay/protocol"
)

var digestSeed = maphash.MakeSeed()

// DigestPacket returns Record.PacketDigest: a hash of the fields that the sender signed. It is keyed per
// process, so nothing outside this process can choose a collision.
func DigestPacket(packet protocol.Packet) uint64 {
	packet.InSharedStream = false
	packet.Sequence = 0
	return maphash.Comparable(digestSeed, packet)
}

func digestBody(body []byte) uint64 { return maphash.Bytes(digestSeed, body) }

// Record is what the tracker remembers of a transfer until its settlement. It holds no pointer.
type Record struct {
	PacketDigest uint64
	// Fee is the whole signed fee, of which the packet has only the delivery share.
	Fee protocol.Amount
	// Offset is the scheduled submit time, from the start of the load.
	Offset     time.Duration
	PhaseIndex int
	// Voucher is passed to Listener.HandleCredit, unless its Amount is 0.
	Voucher VoucherCredit
	// walletID is 0 for a transfer of the batching client.
	walletID uint64
}

// VoucherCredit describes the vouchers that a transfer mints for a funded account.
type VoucherCredit struct {
	Amount       uint64
	AccountIndex uint32
	DenomIndex   uint8
}

// Listener is notified of what the load generator must react to. Its methods are called with the
// tracker locked, so they must neither block nor call the tracker.
type Listener interface {
	// HandleCredit reports vouchers minted on the destination of the ledger sourceIndex.
	HandleCredit(sourceIndex int, credit VoucherCredit)
	// HandleClosedChannel reports an ordered channel that a refund has closed.
	HandleClosedChannel(sourceIndex int, channelID uint64)
	// HandleOverdue asks for another delivery of submission, to be ended by FinishDelivery.
	HandleOverdue(submission *Submission)
}

// Tracker tracks the transfers of both directions. It is safe for concurrent use.
type Tracker struct {
	violations *violation.Log

	// mutex is held for at most one event, so a large block does not stall submissions.
	mutex             sync.Mutex
	listener          Listener
	start, faultsEnd  time.Time
	directions        [2]direction
	groups            map[Group]*GroupResult
	rejectedByReason  map[string]uint64
	recovery          time.Duration
	slowest           []Credit
	slowCreditOffsets map[time.Duration]struct{}
	// isOnlySender makes a transfer that this tracker does not expect a violation, unless its sender is one
	// of otherSenders.
	isOnlySender bool
	otherSenders []protocol.Address

	wallets            map[uint64]*wallet
	lastWalletID       uint64
	runningWalletCount int
	walletCounts       WalletCounts
}

// direction holds the transfers in flight from one source ledger.
type direction struct {
	sourceIndex int
	// unsaved has an entry for each transaction of a transfer.
	unsaved map[protocol.Hash]*Transfer
	// submissions holds every submission with an unsaved transfer.
	submissions []*Submission
	batches     map[protocol.BatchID]*batch
	// mixedBatches holds the batches with a close marker or a packet of Tracker.otherSenders. Their events
	// may continue after the last tracked packet is settled.
	mixedBatches map[protocol.BatchID]bool
	// appliedHeight is the source ledger's latest block of which every event is applied.
	appliedHeight uint64
	// commitTimes holds the commit time of each of the source ledger's applied blocks, by height.
	commitTimes map[uint64]time.Time
}

func (d *direction) getSourceID() string { return scenario.Ledgers[d.sourceIndex].ID }

// New returns a tracker. isOnlySender states that no other client sends transfers, except from otherSenders.
func New(violations *violation.Log, isOnlySender bool, otherSenders ...protocol.Address) *Tracker {
	tracker := &Tracker{
		violations: violations, isOnlySender: isOnlySender, otherSenders: otherSenders,
		groups: map[Group]*GroupResult{}, rejectedByReason: map[string]uint64{}, wallets: map[uint64]*wallet{},
		slowCreditOffsets: map[time.Duration]struct{}{},
	}
	for index := range tracker.directions {
		tracker.directions[index] = direction{
			sourceIndex: index, unsaved: map[protocol.Hash]*Transfer{},
			batches: map[protocol.BatchID]*batch{}, mixedBatches: map[protocol.BatchID]bool{}, commitTimes: map[uint64]time.Time{},
		}
	}
	return tracker
}

// Start sets the time of offset 0 and the end of the last fault. It precedes the first Add.
func (t *Tracker) Start(start, faultsEnd time.Time, listener Listener) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.start = start
	t.faultsEnd = faultsEnd
	t.listener = listener
}

func (t *Tracker) getGroup(sourceIndex int, record *Record) *GroupResult {
	key := Group{SourceIndex: sourceIndex, PhaseIndex: record.PhaseIndex}
	group := t.groups[key]
	if group == nil {
		group = new(GroupResult)
		t.groups[key] = group
	}
	return group
}

// ConsumeBlock is a follower.Consumer.
func (t *Tracker) ConsumeBlock(_ context.Context, block *follower.ObservedBlock) error {
	outgoing := &t.directions[block.LedgerIndex]
	incoming := &t.directions[1-block.LedgerIndex]
	// Inclusions come first, because they tie transfers to the packets of this block's batches.
	var newestAcceptance time.Time
	for _, event := range block.Events {
		if included, ok := event.(*protocol.TransactionsIncluded); ok {
			t.applyInclusions(outgoing, block, included, &newestAcceptance)
		}
	}
	t.sweepSubmissions(outgoing, block, newestAcceptance)
	for _, event := range block.Events {
		switch event := event.(type) {
		case *protocol.BatchSent:
			t.applySent(outgoing, block, event)
		case *protocol.BatchReceived:
			t.applyReceived(incoming, block, event)
		case *protocol.BatchSettled:
			t.applySettled(outgoing, block, event)
		}
	}
	t.reportClosedChannels(block)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	outgoing.appliedHeight = block.Height()
	outgoing.commitTimes[block.Height()] = block.CommitTime
	return nil
}

func (t *Tracker) reportClosedChannels(block *follower.ObservedBlock) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.listener == nil {
		return // No channel of the load can close before Start.
	}
	for _, channelID := range block.ListChannelsClosedByRefund() {
		t.listener.HandleClosedChannel(block.LedgerIndex, channelID)
	}
}

// GetCounts returns the counts by source ledger.
func (t *Tracker) GetCounts() (counts [2]Counts) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, group := range t.groups {
		counts[key.SourceIndex].Add(group.Counts)
	}
	return counts
}

// GetTotals returns the counts of both directions together.
func (t *Tracker) GetTotals() Counts {
	counts := t.GetCounts()
	counts[0].Add(counts[1])
	return counts[0]
}

// Finish ends the run at the time end. It counts every transfer that is still unsaved as rejected:
// for the reason that validators confirmed, or else as ReasonUnresolved.
func (t *Tracker) Finish(end time.Time) Result {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isOnlySender = false // An unresolved transfer may still be executed.
	for index := range t.directions {
		for _, transfer := range t.directions[index].unsaved {
			t.finalizeRejection(transfer, ReasonUnresolved)
		}
		for _, batch := range t.directions[index].batches {
			if batch.hasSavedPacket() {
				t.recordRecovery(batch, end)
			}
		}
	}
	t.failRemainingWallets()
	result := Result{
		Groups: map[Group]GroupResult{}, RejectedByReason: maps.Clone(t.rejectedByReason), Slowest: t.listSlowest(),
		Recovery: t.recovery, Wallets: t.walletCounts, SlowCreditOffsets: slices.Sorted(maps.Keys(t.slowCreditOffsets)),
	}
	for key, group := range t.groups {
		result.Groups[key] = GroupResult{
			Counts: group.Counts, MissedSlots: group.MissedSlots,
			SaveLatency: slices.Clone(group.SaveLatency), CreditLatency: slices.Clone(group.CreditLatency),
			RefundLatency: slices.Clone(group.RefundLatency),
		}
	}
	return result
}
