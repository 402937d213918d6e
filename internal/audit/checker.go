// Package audit checks promises P2 to P4 against the finalized block events of both ledgers. It
// shares no code with the state machine, only the encodings of package protocol.
//
// Invariants:
//   - Blocks are checked in causal order: a block waits until the other ledger is checked up to the
//     height that the block's light client has verified. Every rule holds in any such order.
//   - Memory is proportional to the unsettled batches and the channels, not to the history.
//   - What pruned history makes undecidable is counted as unchecked, never reported as a violation.
package audit

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/audit/causal"
	"github.com/proofrelay/proofrelay/protocol"
)

// ListEventKinds returns the kinds of events that Checker.AddBlock needs.
func ListEventKinds() []protocol.EventKind {
	return slices.DeleteFunc(protocol.ListEventKinds(), func(kind protocol.EventKind) bool { return kind == protocol.EventReceiptsPruned })
}

// Start is the first block of one ledger that a Checker is given.
type Start struct {
	LedgerID string
	// Height is 0 or 1 to check from genesis. A higher block only supplies the initial supplies, and
	// checking begins after it.
	Height uint64
}

// Checker checks blocks as they are added. It is safe for concurrent use.
type Checker struct {
	mutex          sync.Mutex
	ledgers        [2]*ledgerAudit
	merger         causal.Merger[queuedBlock]
	violations     []Violation
	violationCount int
	// undecidedExcesses need the blocks before the Start blocks.
	undecidedExcesses []undecidedExcess
	// unbackedVouchers has the denoms whose excess is reported.
	unbackedVouchers map[string]bool
}

// ledgerAudit is what the checker knows about one ledger and the packets that it sent.
type ledgerAudit struct {
	LedgerReport
	checker      *Checker
	counterparty *ledgerAudit

	streams  map[uint64]*streamAudit
	channels map[uint64]*channelAudit
	batches  map[protocol.BatchID]*batchAudit
	denoms   map[string]*denomAudit
	heldFees heldFeeChanges
	credits  settlementCredits
	// paymentKeys has every payment ID of the checked blocks.
	paymentKeys map[paymentKey]struct{}
	rootHistory rootHistory
	// hasVersion4Event means that a checked block had an event of protocol version 4. No header shows that version.
	hasVersion4Event bool
	// initialClientHeight is that of the Start block. maxInitialClientHeight is 0 unless a recovery may have lowered it.
	initialClientHeight, maxInitialClientHeight uint64
	// recoveredStartTime is the time of the Start block if a recovery may precede it, and otherwise zero.
	recoveredStartTime time.Time
	// startVerifyingHeight is the first checked block that had verified the other ledger's Start block, or 0.
	startVerifyingHeight uint64
	// schedule and activationHeight are zero unless recordSchedule has set them.
	schedule         protocol.Schedule
	activationHeight uint64
	// isClientFrozen is that of the last added block.
	isClientFrozen bool
	// prunedBatches has the receipts of the batches that were sent below FirstHeight.
	prunedBatches map[protocol.BatchID]batchAudit
	// maxPrunedSourceHeight is the highest SourceHeight below FirstHeight of a batch that was received or settled.
	maxPrunedSourceHeight uint64
	// The checked blocks of version 2 have opened the channels from firstOpenedID to nextOpenedID - 1.
	firstOpenedID, nextOpenedID uint64
}

type queuedBlock struct {
	events         []protocol.Event
	summary        *protocol.BlockSummary
	verifiedHeight uint64
	// isRecovery means that a proposal set verifiedHeight, without a header.
	isRecovery bool
}

// NewChecker returns a checker of the two ledgers of a pair.
func NewChecker(first, second Start) *Checker {
	checker := &Checker{unbackedVouchers: make(map[string]bool)}
	for index, start := range []Start{first, second} {
		report := LedgerReport{LedgerID: start.LedgerID, FirstHeight: 1}
		if start.Height > 1 {
			report.FirstHeight = start.Height + 1
			report.LastHeight = start.Height - 1
		}
		checker.merger.TakenHeights[index] = report.LastHeight
		checker.ledgers[index] = &ledgerAudit{
			LedgerReport:  report,
			checker:       checker,
			streams:       make(map[uint64]*streamAudit),
			channels:      make(map[uint64]*channelAudit),
			batches:       make(map[protocol.BatchID]*batchAudit),
			prunedBatches: make(map[protocol.BatchID]batchAudit),
			denoms:        make(map[string]*denomAudit),
			paymentKeys:   make(map[paymentKey]struct{}),
		}
	}
	checker.ledgers[0].counterparty = checker.ledgers[1]
	checker.ledgers[1].counterparty = checker.ledgers[0]
	return checker
}

// AddBlock adds the next block of a ledger. events has all the block's events of ListEventKinds, in
// order, and may have others. A block that depends on blocks not yet added is queued until they are.
func (c *Checker) AddBlock(ledgerID string, height uint64, events []protocol.Event) error {
	return c.addBlock(ledgerID, height, events, math.MaxUint64)
}

// addBlock is AddBlock for a caller that knows that the other ledger has no block above otherTipHeight.
func (c *Checker) addBlock(ledgerID string, height uint64, events []protocol.Event, otherTipHeight uint64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.ledgers[:], func(audited *ledgerAudit) bool { return audited.LedgerID == ledgerID })
	if index < 0 {
		return fmt.Errorf("ledger %q is not audited", ledgerID)
	}
	audited := c.ledgers[index]
	if expected := audited.LastHeight + uint64(c.merger.CountQueued(index)) + 1; height != expected {
		return fmt.Errorf("block of ledger %s has height %d, expected %d", ledgerID, height, expected)
	}
	summary, err := GetSummary(ledgerID, height, events)
	if err != nil {
		return err
	}
	block := queuedBlock{events: events, summary: summary, verifiedHeight: findVerifiedHeight(events)}
	block.isRecovery = audited.isClientFrozen && !summary.ClientFrozen
	audited.isClientFrozen = summary.ClientFrozen
	added := causal.Entry[queuedBlock]{
		LedgerIndex: index, Height: height, ClientHeight: block.verifiedHeight, Value: block,
		IsIndependent: block.isRecovery || block.verifiedHeight > otherTipHeight,
	}
	if height < audited.FirstHeight {
		added.UncertainAt = audited.recoveredStartTime
	}
	c.merger.Add(added)
	for entry, orderErr := range c.merger.TakeReady {
		host := c.ledgers[entry.LedgerIndex]
		host.LastHeight = entry.Height
		if orderErr != nil && !entry.Value.isRecovery && entry.Height >= host.FirstHeight {
			host.reportf(PromiseOneOutcome, "%v", orderErr)
		}
		host.checkBlock(entry.Value)
	}
	return nil
}

// findVerifiedHeight returns the highest height of the other ledger on which a block's events depend. The summary's
// is lower if a recovery followed the block's relay messages.
func findVerifiedHeight(events []protocol.Event) (height uint64) {
	for _, event := range events {
		if summary, isSummary := event.(*protocol.BlockSummary); isSummary {
			height = max(height, summary.ClientHeight)
		}
	}
	return max(height, findProofHeight(events))
}

// GetSummary returns the last of the events of the block at height.
func GetSummary(ledgerID string, height uint64, events []protocol.Event) (*protocol.BlockSummary, error) {
	if len(events) > 0 {
		if summary, ok := events[len(events)-1].(*protocol.BlockSummary); ok {
			return summary, nil
		}
	}
	return nil, fmt.Errorf("block %d of ledger %s does not end with a summary event", height, ledgerID)
}

// BuildReport returns the result for the blocks checked so far.
func (c *Checker) BuildReport() *Report {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &Report{
		Ledgers:        [2]LedgerReport{c.ledgers[0].LedgerReport, c.ledgers[1].LedgerReport},
		HistoryPruned:  c.ledgers[0].isPruned() || c.ledgers[1].isPruned(),
		Violations:     append([]Violation{}, c.violations...),
		ViolationCount: c.violationCount,
	}
}

func (c *Checker) addViolation(violation Violation) {
	if c.violationCount++; c.violationCount <= MaxViolations {
		c.violations = append(c.violations, violation)
	}
}

func (l *ledgerAudit) isPruned() bool { return l.FirstHeight > 1 }

func (l *ledgerAudit) checkBlock(block queuedBlock) {
	l.recordVerifiedHeight(block.verifiedHeight)
	if l.LastHeight < l.FirstHeight {
		l.initialClientHeight = block.verifiedHeight
		l.checkSupplies(block, false)
		return
	}
	isRecomputable := true
	l.heldFees = heldFeeChanges{isComplete: true}
	l.credits = newSettlementCredits()
	for _, event := range block.events {
		l.hasVersion4Event = l.hasVersion4Event || event.Kind() >= protocol.EventPaymentsRecorded
		switch event := event.(type) {
		case *protocol.BatchSent:
			l.checkSent(event)
		case *protocol.BatchReceived:
			l.checkReceived(event)
		case *protocol.BatchSettled:
			isRecomputable = l.checkSettled(event) && isRecomputable
		case *protocol.ChannelsChanged:
			l.checkChannelChanges(event)
		case *protocol.DenomListed:
			l.recordListing(event)
		case *protocol.SettlementsPaid:
			l.addListedCredits(event)
		case *protocol.RootsVerified:
			l.checkRoots(event)
		default:
			l.heldFees.addEvent(event)
		}
	}
	l.checkPayments(block.events)
	l.checkCredits()
	l.checkHeldFees(block.summary)
	l.checkSupplies(block, isRecomputable)
}

// reportf records a violation in the block that is being checked.
func (l *ledgerAudit) reportf(promise Promise, format string, arguments ...any) {
	l.checker.addViolation(Violation{promise, l.LedgerID, l.LastHeight, fmt.Sprintf(format, arguments...)})
}
