package client

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/protocol"
)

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

// transactionAnswer is one validator's answer: a verified status, or else an unverified message.
type transactionAnswer struct {
	included *Status
	message  *proofrelayv1.GetTransactionResponse
}

// GetInclusion is the first step of GetStatus. It reports only whether this ledger executed the
// transaction, so a transfer's state goes no further than StateSaved.
func (l *Ledger) GetInclusion(ctx context.Context, reference Reference) (*Status, error) {
	if reference.ledgerID != "" && reference.ledgerID != l.ID() {
		return nil, protocol.Rejectf(protocol.CodeWrongLedger, "ledger_id", reference.ledgerID, "the query is to ledger %q", l.ID())
	}
	var included *Status
	var absences []*proofrelayv1.GetTransactionResponse
	err := searchProof(ctx, l, l.newTransactionRequest(reference), func(answer transactionAnswer) bool {
		included, absences = answer.included, append(absences, answer.message)
		return included != nil
	})
	if err != nil || included != nil {
		return included, err
	}
	// The first validator answered again as part of the quorum.
	status := l.summarizeAbsences(reference, absences[1:])
	if slices.ContainsFunc(absences, func(absence *proofrelayv1.GetTransactionResponse) bool { return absence.GetNonInclusion() != nil }) {
		isFinal, err := l.verifyNonInclusion(ctx, reference, absences)
		if err != nil {
			return nil, err
		}
		if isFinal {
			status.State, status.HistoryIncomplete = StateNotIncluded, false
		}
	}
	return status, nil
}

// searchProof looks for an answer that proves something, for which visit returns true. It asks one
// validator first, since that usually suffices, and then a quorum, since absence has no proof.
func searchProof[T any](ctx context.Context, l *Ledger, send request[T], visit func(value T) (found bool)) error {
	value, err := queryAny(ctx, l, defaultTiming, send)
	if err != nil || visit(value) {
		return err
	}
	return queryQuorum(ctx, l, send, visit)
}

// getWindowStart returns the lowest height that could have executed the transaction.
func (l *Ledger) getWindowStart(reference Reference) uint64 {
	windowLength := protocol.GetMaxValidityBlocks(l.schedule.BlockInterval)
	return max(reference.ValidUntilHeight, windowLength+1) - windowLength
}

func (l *Ledger) summarizeAbsences(reference Reference, absences []*proofrelayv1.GetTransactionResponse) *Status {
	status := &Status{ID: reference.ID, State: StateUnknown}
	coveringCount := 0
	for _, absence := range absences {
		if absence.GetPooled() {
			status.State = StatePending
		}
		if absence.GetFirstHeight() <= l.getWindowStart(reference) {
			coveringCount++
		}
		if failure := convertRejection(absence.GetLastFailure()); failure != nil {
			status.LastFailure = failure
		}
	}
	status.HistoryIncomplete = 3*coveringCount <= len(l.endpoints)
	return status
}

// verifyNonInclusion reports whether more than a third of the current voting power signed statements
// that cover the transaction's whole validity window.
func (l *Ledger) verifyNonInclusion(ctx context.Context, reference Reference, absences []*proofrelayv1.GetTransactionResponse) (bool, error) {
	tip, err := l.GetTip(ctx)
	if err != nil || reference.ValidUntilHeight == 0 || tip.Height() < reference.ValidUntilHeight {
		return false, err
	}
	validators := l.GetValidators(tip)
	counted := make(map[protocol.PublicKey]bool)
	var signedPower uint64
	for _, absence := range absences {
		statement := protocol.NonInclusion{LedgerID: l.ID(), TransactionID: reference.ID, FirstHeight: absence.GetFirstHeight(), LastHeight: absence.GetLastHeight()}
		coversWindow := statement.FirstHeight <= l.getWindowStart(reference) && statement.LastHeight >= reference.ValidUntilHeight
		publicKey, err := protocol.ParsePublicKey("public_key", absence.GetNonInclusion().GetPublicKey())
		signature := absence.GetNonInclusion().GetSignature()
		if err != nil || !coversWindow || counted[publicKey] || len(signature) != protocol.SignatureSize {
			continue
		}
		if publicKey.Verify(statement.GetSignedBytes(), protocol.Signature(signature)) {
			counted[publicKey] = true
			signedPower += validators.GetPower(publicKey)
		}
	}
	return validators.ExceedsOneThird(signedPower), nil
}

func (l *Ledger) newTransactionRequest(reference Reference) request[transactionAnswer] {
	query := &proofrelayv1.GetTransactionRequest{Id: reference.ID.String(), ValidUntilHeight: reference.ValidUntilHeight}
	return func(ctx context.Context, endpoint *Endpoint) (answer transactionAnswer, err error) {
		result, err := endpoint.Service.GetTransaction(ctx, connect.NewRequest(query))
		if err != nil {
			return answer, err
		}
		if result.Msg.GetBlock() == nil {
			return transactionAnswer{message: result.Msg}, nil
		}
		block, err := l.verifyBlock(ctx, endpoint, result.Msg.GetBlock())
		if err == nil {
			answer.included, err = buildIncludedStatus(block, reference.ID)
		}
		return answer, err
	}
}

// buildIncludedStatus extracts the transaction id from the verified events of block.
func buildIncludedStatus(block *Block, id protocol.Hash) (*Status, error) {
	entryIndex := -1
	included, ok := findEvent(block, func(event *protocol.TransactionsIncluded) bool {
		entryIndex = slices.IndexFunc(event.Transactions, func(entry protocol.IncludedTransaction) bool { return entry.ID == id })
		return entryIndex >= 0
	})
	if !ok {
		return nil, fmt.Errorf("events of height %d do not list transaction %s", block.Height(), id)
	}
	entry := included.Transactions[entryIndex]
	status := &Status{ID: id, State: StateExecuted, Kind: entry.Kind, Included: newMilestone(block), BatchID: entry.BatchID, PacketIndex: entry.PacketIndex}
	switch entry.Kind {
	case protocol.OperationTransfer:
		return status, status.addPacket(block)
	case protocol.OperationSend:
		return status, status.addSend(block)
	default:
		return status, nil
	}
}

func (s *Status) addPacket(block *Block) error {
	sent, ok := findEvent(block, func(event *protocol.BatchSent) bool { return event.Batch.BatchID == s.BatchID })
	if !ok || s.PacketIndex >= sent.Batch.PacketCount {
		return fmt.Errorf("events of height %d lack the packet of transaction %s", block.Height(), s.ID)
	}
	s.State, s.Ordered, s.Sequence = StateSaved, sent.Batch.Ordered, sent.Batch.FirstSequence+uint64(s.PacketIndex)
	return protocol.ScanPackets(sent.Packets, sent.Batch.PacketCount, func(index int, packet protocol.Packet, _ []byte) {
		if index == s.PacketIndex {
			s.Packet = packet
		}
	})
}

func (s *Status) addSend(block *Block) error {
	sendIndex := -1
	executed, ok := findEvent(block, func(event *protocol.SendsExecuted) bool {
		sendIndex = slices.IndexFunc(event.Sends, func(send protocol.ExecutedSend) bool { return send.ID == s.ID })
		return sendIndex >= 0
	})
	if !ok {
		return fmt.Errorf("events of height %d lack the payment of transaction %s", block.Height(), s.ID)
	}
	s.Packet = protocol.Packet{Sender: executed.Sends[sendIndex].Sender, Payment: executed.Sends[sendIndex].Payment}
	return nil
}
