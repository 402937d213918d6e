package txquery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxConcurrentLookups bounds the transactions or batches that one call looks up at a time.
const maxConcurrentLookups = 16

// GetInclusion is the first step of GetStatus. It reports only whether this ledger executed the
// transaction, so a transfer's state goes no further than StateSaved.
func GetInclusion(ctx context.Context, l *chain.Ledger, reference txstatus.Reference) (*txstatus.Status, error) {
	statuses, err := getInclusions(ctx, l, []txstatus.Reference{reference})
	if err != nil {
		return nil, err
	}
	return statuses[0], nil
}

// InclusionSearch looks up a set of transactions. The proof of one lists up to 1,023 others, which
// then need no request of their own.
type InclusionSearch struct {
	ledger *chain.Ledger
	// startTime is the cutoff of claims, so that one new confirmation serves all attestations.
	startTime bootclock.Time
	// Proven has a fixed key per transaction. Its value is set once a proof lists that transaction.
	Proven map[protocol.Hash]*atomic.Pointer[txstatus.Status]
}

// NewInclusionSearch returns a search for references in which nothing is proven yet.
func NewInclusionSearch(ledger *chain.Ledger, references []txstatus.Reference) InclusionSearch {
	search := InclusionSearch{ledger: ledger, startTime: bootclock.Now()}
	search.Proven = make(map[protocol.Hash]*atomic.Pointer[txstatus.Status], len(references))
	for _, reference := range references {
		search.Proven[reference.ID] = new(atomic.Pointer[txstatus.Status])
	}
	return search
}

func getInclusions(ctx context.Context, l *chain.Ledger, references []txstatus.Reference) ([]*txstatus.Status, error) {
	for _, reference := range references {
		if err := CheckReference(l, reference); err != nil {
			return nil, err
		}
	}
	search := NewInclusionSearch(l, references)
	statuses := make([]*txstatus.Status, len(references))
	group, groupCtx := errgroup.WithContext(ctx)
	// Each goroutine takes a contiguous range, because neighbors tend to share a proof.
	rangeLength := len(references)/maxConcurrentLookups + 1
	for start := 0; start < len(references); start += rangeLength {
		group.Go(func() (err error) {
			for index := start; index < min(start+rangeLength, len(references)) && err == nil; index++ {
				statuses[index], err = search.findTransaction(groupCtx, references[index])
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return statuses, addWinners(ctx, l, references, statuses)
}

// findTransaction returns a status that the caller may modify.
func (s InclusionSearch) findTransaction(ctx context.Context, reference txstatus.Reference) (*txstatus.Status, error) {
	if status := s.Proven[reference.ID].Load(); status != nil {
		return new(*status), nil
	}
	status, err := s.searchEndpoints(ctx, reference.ID, newAbsenceTally(s.ledger, reference))
	transaction := txstatus.DecodeTransaction(reference)
	if err != nil || status.Included.Height != 0 || status.State.IsFinal() || transaction == nil || transaction.Sequence == nil {
		return status, err
	}
	// Once the account has used the transaction's sequence, no later block can execute it. An earlier one may
	// have, so those still need attestations.
	nextSequence, err := s.ledger.GetAccountSequence(ctx, transaction.Sender())
	if err != nil || nextSequence <= transaction.Sequence.Number {
		return status, err
	}
	absences := newAbsenceTally(s.ledger, reference)
	absences.endWindowAt(s.ledger.Tracker.GetVerifiedHeight())
	return s.searchEndpoints(ctx, reference.ID, absences)
}

func (s InclusionSearch) searchEndpoints(ctx context.Context, id protocol.Hash, absences *absenceTally) (*txstatus.Status, error) {
	proven := s.Proven[id]
	// unfinishedEndpoints has a key for each *Endpoint whose request is running or was canceled.
	var unfinishedEndpoints sync.Map
	requestTransaction := s.NewRequest(id, absences.buildQuery())
	send := func(ctx context.Context, endpoint *remote.Endpoint) (TransactionAnswer, error) {
		unfinishedEndpoints.Store(endpoint, true)
		answer, err := requestTransaction(ctx, endpoint)
		if !errors.Is(ctx.Err(), context.Canceled) {
			unfinishedEndpoints.Delete(endpoint)
		}
		if remote.IsUntrusted(err) {
			absences.untrustedEndpoints.Store(endpoint, true)
		}
		return answer, err
	}
	err := remote.SearchProof(ctx, s.ledger.Group, send, func(answer TransactionAnswer) remote.QuorumAction {
		if proven.Load() != nil {
			return remote.StopWaiting
		}
		return absences.addAnswer(ctx, answer, s.startTime)
	})
	if status := proven.Load(); status != nil {
		return new(*status), nil
	}
	if s.ledger.IsOversized(err) {
		// That concerns this transaction's block alone, and must not hide the statuses of the others.
		return &txstatus.Status{ID: id, State: txstatus.StateUnknown, Cause: err}, nil
	}
	if err != nil {
		return nil, err
	}
	status, err := absences.buildStatus()
	if err != nil || status.Cause == nil {
		return status, err
	}
	window := absences.attestations.Required
	var scanErr error
	if absences.includedHeight != 0 {
		window.FirstHeight, window.LastHeight = absences.includedHeight, absences.includedHeight
	}
	if absences.isWindowKnown || absences.includedHeight != 0 {
		var isAbsent bool
		isAbsent, scanErr = s.scanWindow(ctx, window)
		switch found := proven.Load(); {
		case found != nil:
			return new(*found), nil
		case isAbsent:
			return &txstatus.Status{ID: id, State: txstatus.StateNotIncluded, LastFailure: status.LastFailure}, nil
		case scanErr == nil:
			txstatus.SetCause(status, nil)
			return status, nil
		}
	}
	buildStatus := func() (*txstatus.Status, error) {
		status, err := absences.buildStatus()
		if err == nil {
			txstatus.SetCause(status, absences.addSearchHint(s.ledger.CheckPruning(ctx, window.FirstHeight, status.Cause)))
			if status.HistoryIncomplete && errors.Is(scanErr, sdkerr.ErrArchiveUnavailable) {
				txstatus.SetCause(status, scanErr)
			}
		}
		return status, cmp.Or(ctx.Err(), err)
	}
	if !errors.Is(status.Cause, sdkerr.ErrArchiveUnavailable) {
		return buildStatus()
	}
	// A slow archive, or the confirmation of a retired set's block, can outlast the grace period that follows a quorum
	// of pruned endpoints.
	unfinished := slices.DeleteFunc(s.ledger.ListAllEndpoints(), func(endpoint *remote.Endpoint) bool {
		_, isUnfinished := unfinishedEndpoints.Load(endpoint)
		return !isUnfinished
	})
	timing := endpoints.Timing{InitialCount: len(unfinished), Timeout: math.MaxInt64}
	for answer := range endpoints.Ask(ctx, unfinished, timing, withLinkingTimeout(s.ledger, send)) {
		if status := proven.Load(); status != nil {
			return new(*status), nil
		}
		if answer.Err == nil {
			absences.addAnswer(ctx, answer.Value, s.startTime)
		}
	}
	if err := ctx.Err(); err != nil {
		return status, err
	}
	return buildStatus()
}

// addSearchHint adds to cause, which may be nil, what a search of the archives needs if the transaction's heights are unknown.
func (t *absenceTally) addSearchHint(cause error) error {
	if cause == nil || t.isWindowKnown || t.includedHeight != 0 {
		return cause
	}
	return fmt.Errorf("%w; an archive has no index, so to search one pass the transaction's reference or its signed file "+
		"instead of its ID, or list a gateway that has copied that archive", cause)
}

// withLinkingTimeout gives each call of send RequestTimeout, and repeats it while it links blocks.
func withLinkingTimeout[T any](l *chain.Ledger, send remote.Request[T]) remote.Request[T] {
	return func(ctx context.Context, endpoint *remote.Endpoint) (value T, err error) {
		l.RepeatWhileLinking(func() bool {
			ctx, cancel := context.WithTimeout(ctx, remote.RequestTimeout)
			defer cancel()
			value, err = send(ctx, endpoint)
			return err == nil
		})
		return value, err
	}
}

// TransactionAnswer is one endpoint's answer about one transaction.
type TransactionAnswer struct {
	endpoint     *remote.Endpoint
	message      *proofrelayv1.GetTransactionResponse
	attestations []*trust.Attestation
	// hasPrunedValidators is a gateway's claim that it can never get attestations, whatever blocks it has itself.
	hasPrunedValidators bool
	// mayCopyGaps is a gateway's claim that an upstream may have the blocks that it lacks.
	mayCopyGaps bool
}

// NewRequest returns a request that records what its answer proves in s.proven.
func (s InclusionSearch) NewRequest(id protocol.Hash, query *proofrelayv1.GetTransactionRequest) remote.Request[TransactionAnswer] {
	return func(ctx context.Context, endpoint *remote.Endpoint) (TransactionAnswer, error) {
		response, err := remote.GetTransactionMethod.CallAt(ctx, endpoint, query)
		if err != nil {
			return TransactionAnswer{}, err
		}
		answer := TransactionAnswer{endpoint: endpoint, message: response}
		if response.GetBlock() == nil {
			err = addAttestations(ctx, s.ledger, query, &answer)
			return answer, err
		}
		block, err := s.ledger.VerifyBlock(ctx, endpoint, response.GetBlock())
		if err == nil {
			err = s.recordInclusions(block)
		}
		if err == nil && s.Proven[id].Load() == nil {
			err = fmt.Errorf("events of height %d lack transaction %s or its payment", block.Height(), id)
		}
		return answer, err
	}
}

// recordInclusions records each searched transaction that block lists together with its payment.
func (s InclusionSearch) recordInclusions(block *chain.Block) error {
	milestone := txstatus.NewMilestone(block.Header)
	var transfers []*txstatus.Status
	for _, event := range chain.SelectEvents[*protocol.TransactionsIncluded](block) {
		for _, entry := range event.Transactions {
			if s.Proven[entry.ID] == nil || entry.Kind == protocol.OperationSend {
				continue
			}
			status := txstatus.NewIncludedStatus(entry, milestone)
			if entry.Kind == protocol.OperationTransfer {
				transfers = append(transfers, status)
			} else {
				s.Proven[entry.ID].Store(status)
			}
		}
	}
	for _, event := range chain.SelectEvents[*protocol.SendsExecuted](block) {
		for _, send := range event.Sends {
			if proven := s.Proven[send.ID]; proven != nil {
				status := txstatus.NewIncludedStatus(protocol.IncludedTransaction{ID: send.ID, Kind: protocol.OperationSend, Fee: send.Fee}, milestone)
				status.Packet = protocol.Packet{Sender: send.Sender, Payment: send.Payment}
				proven.Store(status)
			}
		}
	}
	return s.recordTransfers(block, transfers)
}

// recordTransfers completes and records those of transfers whose batch is in block.
func (s InclusionSearch) recordTransfers(block *chain.Block, transfers []*txstatus.Status) error {
	batches := txstatus.GroupByBatch(transfers)
	for _, sent := range chain.SelectEvents[*protocol.BatchSent](block) {
		packets, err := sent.Batch.DecodePackets(sent.Packets)
		if err != nil {
			return err
		}
		batch := batches[sent.Batch.BatchID]
		if slices.ContainsFunc(batch, func(status *txstatus.Status) bool { return status.PacketIndex >= len(packets) }) {
			return fmt.Errorf("a packet_index at height %d exceeds the packet_count %d of its batch",
				block.Height(), len(packets))
		}
		for _, status := range batch {
			txstatus.SetPacket(status, sent.Batch, packets[status.PacketIndex])
			s.Proven[status.ID].Store(status)
		}
	}
	return nil
}
