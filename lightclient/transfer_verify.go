package lightclient

import (
	"fmt"

	"github.com/proofrelay/proofrelay/protocol"
)

// Outcome is how far a TransferProof shows that a transaction has come.
type Outcome uint8

// Outcomes.
const (
	// OutcomeIncluded means that a block executed the transaction. It says nothing about later blocks.
	OutcomeIncluded Outcome = iota + 1
	OutcomeCredited
	OutcomeAcknowledged
	OutcomeRefunded
)

// HeaderVerifier decodes an encoded header of one ledger, and verifies it against that ledger's identity
// and the validator set that the caller trusts for its height.
type HeaderVerifier func(encoded []byte) (*Header, error)

// HeaderVerifiers holds the verifiers of the ledger that executed a transaction and of the other one.
type HeaderVerifiers struct {
	Source      HeaderVerifier
	Destination HeaderVerifier
}

// ProvenTransfer is the content of a verified TransferProof.
type ProvenTransfer struct {
	// Header is that of the block that executed Transaction.
	Header      *Header
	Transaction protocol.IncludedTransaction
	// Packet holds the payment of a transfer, or the Sender and Payment of a send.
	Packet protocol.Packet
	// Batch holds the packet of a transfer.
	Batch protocol.BatchHeader

	Outcome Outcome
	// OutcomeHeader is a header of the destination for OutcomeCredited, of the source for a settlement, and
	// nil for OutcomeIncluded. FeeReceiver is the relayer that its block paid.
	OutcomeHeader *Header
	FeeReceiver   protocol.Address
	// Decline is nil unless the proof has a DeclineProof.
	Decline *ProvenDecline
}

// Verify checks every part of p. The caller must compare the result's Transaction.ID with the ID that it
// asked about. An error of a verifier is returned unchanged; any other wraps ErrInvalidProof.
func (p *TransferProof) Verify(verifiers HeaderVerifiers) (*ProvenTransfer, error) {
	header, err := verifiers.Source(p.Header)
	if err != nil {
		return nil, err
	}
	included, err := verifyEventEntry[*protocol.TransactionsIncluded](header, &p.Inclusion)
	if err != nil {
		return nil, err
	}
	proven := &ProvenTransfer{Header: header, Transaction: included.Transactions[0], Outcome: OutcomeIncluded}
	switch kind := proven.Transaction.Kind; {
	case kind == protocol.OperationTransfer:
		if err = p.verifyPacket(proven); err == nil && p.Outcome != nil {
			err = p.verifyOutcome(verifiers, proven)
		}
		if err == nil && p.Decline != nil {
			proven.Decline, err = p.Decline.verify(verifiers.Destination, proven)
		}
	case kind == protocol.OperationSend && p.Outcome == nil && p.Decline == nil:
		err = p.verifySend(proven)
	case p.Payment != nil || p.Outcome != nil || p.Decline != nil:
		err = fmt.Errorf("%w: it has parts that do not apply to operation %s", ErrInvalidProof, kind)
	}
	if err != nil {
		return nil, err
	}
	return proven, nil
}

// verifyEventEntry returns the entry of an event of type E that proof, which may be nil, shows in the
// block of header. The EntriesRoot of a version 1 header is zero, which no path reaches.
func verifyEventEntry[E protocol.Event](header *Header, proof *protocol.EntryProof) (typed E, err error) {
	if proof == nil || proof.Kind != typed.Kind() {
		return typed, fmt.Errorf("%w: expected an entry of a %s event", ErrInvalidProof, typed.Kind())
	}
	event, err := proof.Verify(header.Trailer.EntriesRoot)
	if err != nil {
		return typed, fmt.Errorf("%w: block %d: %w", ErrInvalidProof, header.Height(), err)
	}
	return event.(E), nil
}

func (p *TransferProof) verifySend(proven *ProvenTransfer) error {
	executed, err := verifyEventEntry[*protocol.SendsExecuted](proven.Header, p.Payment)
	if err != nil {
		return err
	}
	send := executed.Sends[0]
	if send.ID != proven.Transaction.ID {
		return fmt.Errorf("%w: payment is of transaction %s, expected %s", ErrInvalidProof, send.ID, proven.Transaction.ID)
	}
	proven.Packet = protocol.Packet{Sender: send.Sender, Payment: send.Payment}
	return nil
}

func (p *TransferProof) verifyPacket(proven *ProvenTransfer) error {
	sent, err := verifyEventEntry[*protocol.BatchSent](proven.Header, p.Payment)
	if err != nil {
		return err
	}
	if sent.Batch.BatchID != proven.Transaction.BatchID {
		return fmt.Errorf("%w: batch is %v, expected %v", ErrInvalidProof, sent.Batch.BatchID, proven.Transaction.BatchID)
	}
	proven.Batch = sent.Batch
	if proven.Packet, err = sent.Batch.VerifyPacket(proven.Transaction.PacketIndex, p.Packet); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	return nil
}

// verifyOutcome compares whole batch headers and not only their IDs, because after a fork two different
// batches can have one ID.
func (p *TransferProof) verifyOutcome(verifiers HeaderVerifiers, proven *ProvenTransfer) (err error) {
	verifyHeader := verifiers.Source
	readOutcome := readSettlement
	if p.Outcome.Kind == protocol.EventBatchReceived {
		verifyHeader = verifiers.Destination
		readOutcome = readCredit
	}
	if proven.OutcomeHeader, err = verifyHeader(p.OutcomeHeader); err != nil {
		return err
	}
	batch, err := readOutcome(p.Outcome, proven)
	if err == nil && (batch != proven.Batch || proven.Outcome == OutcomeIncluded) {
		err = fmt.Errorf("%w: the %s event is not about packet %d of batch %v",
			ErrInvalidProof, p.Outcome.Kind, proven.Transaction.PacketIndex, proven.Batch.BatchID)
	}
	return err
}

func readCredit(proof *protocol.EntryProof, proven *ProvenTransfer) (protocol.BatchHeader, error) {
	received, err := verifyEventEntry[*protocol.BatchReceived](proven.OutcomeHeader, proof)
	if err != nil {
		return protocol.BatchHeader{}, err
	}
	proven.FeeReceiver = received.FeeReceiver
	if received.Credited.IsSet(proven.Transaction.PacketIndex) {
		proven.Outcome = OutcomeCredited
	}
	return received.Batch, nil
}

func readSettlement(proof *protocol.EntryProof, proven *ProvenTransfer) (protocol.BatchHeader, error) {
	settled, err := verifyEventEntry[*protocol.BatchSettled](proven.OutcomeHeader, proof)
	if err != nil {
		return protocol.BatchHeader{}, err
	}
	proven.FeeReceiver = settled.FeeReceiver
	switch packetIndex := proven.Transaction.PacketIndex; {
	case settled.Acknowledged.IsSet(packetIndex):
		proven.Outcome = OutcomeAcknowledged
	case settled.Refunded.IsSet(packetIndex):
		proven.Outcome = OutcomeRefunded
	}
	return settled.Batch, nil
}
