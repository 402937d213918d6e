package client

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxConcurrentLookups bounds the transactions or batches that one call looks up at a time.
const maxConcurrentLookups = 16

// Reference identifies a transaction in a query.
type Reference struct {
	ID protocol.Hash
	// ValidUntilHeight must be the transaction's own, or 0 if that is not known. The ID does not
	// reveal it, and without it no query can conclude StateNotIncluded.
	ValidUntilHeight uint64
	// ledgerID, set by NewReference, keeps the wrong ledger from reporting StateNotIncluded.
	ledgerID string
}

// NewReference returns the Reference of a signed transaction.
func NewReference(signed protocol.SignedTransaction) (Reference, error) {
	transaction, err := protocol.DecodeTransaction(signed)
	if err != nil {
		return Reference{}, err
	}
	return Reference{ID: signed.ID(), ValidUntilHeight: transaction.ValidUntilHeight, ledgerID: transaction.LedgerID}, nil
}

// GetInclusion is the first step of GetStatus. It reports only whether this ledger executed the
// transaction, so a transfer's state goes no further than StateSaved.
func (l *Ledger) GetInclusion(ctx context.Context, reference Reference) (*Status, error) {
	statuses, err := l.getInclusions(ctx, []Reference{reference})
	if err != nil {
		return nil, err
	}
	return statuses[0], nil
}

// inclusionSearch looks up a set of transactions. The proof of one lists up to 1,023 others, which
// then need no request of their own.
type inclusionSearch struct {
	ledger *Ledger
	// proven has a fixed key per transaction. Its value is set once a proof lists that transaction.
	proven map[protocol.Hash]*atomic.Pointer[Status]
}

func (l *Ledger) getInclusions(ctx context.Context, references []Reference) ([]*Status, error) {
	search := inclusionSearch{l, make(map[protocol.Hash]*atomic.Pointer[Status], len(references))}
	for _, reference := range references {
		if reference.ledgerID != "" && reference.ledgerID != l.ID() {
			return nil, protocol.Rejectf(protocol.CodeWrongLedger, "ledger_id", reference.ledgerID, "the query is to ledger %q", l.ID())
		}
		search.proven[reference.ID] = new(atomic.Pointer[Status])
	}
	statuses := make([]*Status, len(references))
	group, ctx := errgroup.WithContext(ctx)
	// Each goroutine takes a contiguous range, because neighbors tend to share a proof.
	rangeLength := len(references)/maxConcurrentLookups + 1
	for start := 0; start < len(references); start += rangeLength {
		group.Go(func() (err error) {
			for index := start; index < min(start+rangeLength, len(references)) && err == nil; index++ {
				statuses[index], err = search.findTransaction(ctx, references[index])
			}
			return err
		})
	}
	return statuses, group.Wait()
}

// findTransaction returns a status that the caller may modify.
func (s inclusionSearch) findTransaction(ctx context.Context, reference Reference) (*Status, error) {
	proven := s.proven[reference.ID]
	if status := proven.Load(); status != nil {
		return new(*status), nil
	}
	absences := newAbsenceTally(s.ledger, reference)
	err := searchProof(ctx, s.ledger, s.newRequest(reference), func(answer transactionAnswer) quorumAction {
		if proven.Load() != nil {
			return stopWaiting
		}
		return absences.addAnswer(ctx, answer)
	})
	if status := proven.Load(); status != nil {
		return new(*status), nil
	}
	if err != nil {
		return nil, err
	}
	return absences.buildStatus()
}

type transactionAnswer struct {
	endpoint *Endpoint
	message  *proofrelayv1.GetTransactionResponse
}

// newRequest returns a request that records what its answer proves in s.proven.
func (s inclusionSearch) newRequest(reference Reference) request[transactionAnswer] {
	query := &proofrelayv1.GetTransactionRequest{Id: reference.ID.String(), ValidUntilHeight: reference.ValidUntilHeight}
	return func(ctx context.Context, endpoint *Endpoint) (transactionAnswer, error) {
		result, err := endpoint.Service.GetTransaction(ctx, connect.NewRequest(query))
		if err != nil {
			return transactionAnswer{}, err
		}
		answer := transactionAnswer{endpoint, result.Msg}
		if result.Msg.GetBlock() == nil {
			return answer, nil
		}
		block, err := s.ledger.verifyBlock(ctx, endpoint, result.Msg.GetBlock())
		if err == nil {
			err = s.recordInclusions(block)
		}
		if err == nil && s.proven[reference.ID].Load() == nil {
			err = fmt.Errorf("events of height %d lack transaction %s or its payment", block.Height(), reference.ID)
		}
		return answer, err
	}
}

// recordInclusions records each searched transaction that block lists together with its payment.
func (s inclusionSearch) recordInclusions(block *Block) error {
	milestone := newMilestone(block)
	var transfers []*Status
	for _, event := range selectEvents[*protocol.TransactionsIncluded](block) {
		for _, entry := range event.Transactions {
			if s.proven[entry.ID] == nil || entry.Kind == protocol.OperationSend {
				continue
			}
			status := &Status{ID: entry.ID, State: StateExecuted, Kind: entry.Kind, Included: milestone, ChannelID: entry.ChannelID, BatchID: entry.BatchID, PacketIndex: entry.PacketIndex}
			if entry.Kind == protocol.OperationTransfer {
				transfers = append(transfers, status)
			} else {
				s.proven[entry.ID].Store(status)
			}
		}
	}
	for _, event := range selectEvents[*protocol.SendsExecuted](block) {
		for _, send := range event.Sends {
			if proven := s.proven[send.ID]; proven != nil {
				packet := protocol.Packet{Sender: send.Sender, Payment: send.Payment}
				proven.Store(&Status{ID: send.ID, State: StateExecuted, Kind: protocol.OperationSend, Included: milestone, Packet: packet})
			}
		}
	}
	return s.recordTransfers(block, transfers)
}

// recordTransfers completes and records those of transfers whose batch is in block.
func (s inclusionSearch) recordTransfers(block *Block, transfers []*Status) error {
	batches := groupByBatch(transfers)
	for _, sent := range selectEvents[*protocol.BatchSent](block) {
		packets, err := sent.Batch.DecodePackets(sent.Packets)
		if err != nil {
			return err
		}
		batch := batches[sent.Batch.BatchID]
		if slices.ContainsFunc(batch, func(status *Status) bool { return status.PacketIndex >= len(packets) }) {
			return fmt.Errorf("a packet_index at height %d exceeds the packet_count %d of its batch", block.Height(), len(packets))
		}
		for _, status := range batch {
			status.State, status.Packet = StateSaved, packets[status.PacketIndex]
			status.Ordered = sent.Batch.Ordered
			status.ChannelID = status.Packet.ChannelID
			status.Sequence = status.Packet.Sequence
			s.proven[status.ID].Store(status)
		}
	}
	return nil
}
