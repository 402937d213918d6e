package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/proofbuilder"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// GetProof returns a proof of the state that GetStatus gives. It fails with ErrNoProof if no block of protocol
// version 2 is known to have executed the transaction.
// If another transaction has used the payment ID of reference, the proof is of that one. Blocks that the current validator
// sets did not sign are anchored at a recent header.
func (l *Ledger) GetProof(ctx context.Context, reference Reference) (*Proof, error) {
	status, err := l.GetStatus(ctx, reference)
	if err != nil {
		return nil, err
	}
	if status = cmp.Or(status.Winner, status); status.Included.Height == 0 {
		return nil, fmt.Errorf("%w: transaction %s is in state %s", ErrNoProof, status.ID, status.State)
	}
	proof, err := l.proveStatus(ctx, status)
	// Nothing else says what a cancel has cancelled, or ties another transaction to the one that it replaced.
	if err != nil || (status.State != StateCancelled && status.ID == reference.ID) {
		return proof, err
	}
	return l.addRecord(ctx, proof, status)
}

// GetPaymentProof is GetProof for the transaction that used the payment id of sender. The proof also shows that use.
func (l *Ledger) GetPaymentProof(ctx context.Context, sender protocol.Address, id protocol.PaymentID) (*Proof, error) {
	found, err := l.FindPayments(ctx, sender, []protocol.PaymentID{id})
	if err != nil {
		return nil, err
	}
	if found[0].Included.Height == 0 {
		return nil, fmt.Errorf("%w: payment ID %s is unused", ErrNoProof, id)
	}
	proof, err := l.proveStatus(ctx, found[0])
	if err != nil {
		return nil, err
	}
	return l.addRecord(ctx, proof, found[0])
}

func (l *Ledger) addRecord(ctx context.Context, proof *Proof, status *Status) (*Proof, error) {
	block, err := l.downloadProvableBlock(ctx, status.Included.Height)
	if err != nil {
		return nil, err
	}
	record, err := block.findLeaf(status, protocol.EventPaymentsRecorded)
	if err != nil || record.Trees == nil {
		return nil, cmp.Or(err, fmt.Errorf("the validators of %s signed two different blocks at height %d", l.ID(), block.Height()))
	}
	proof.Record = record.Trees.ProveEntry(record.Index)
	return proof, nil
}

// proveStatus returns the proof of an included transaction, without a Record.
func (l *Ledger) proveStatus(ctx context.Context, status *Status) (_ *Proof, err error) {
	proof := &Proof{LedgerID: l.ID(), Transfer: l.downloadTransferProof(ctx, status)}
	if proof.Transfer == nil {
		if proof.Transfer, err = l.buildTransferProof(ctx, status); err != nil {
			return nil, err
		}
	}
	if status.Decline != nil && proof.Transfer.Decline == nil {
		if proof.Transfer.Decline, err = l.counterparty.buildDeclineProof(ctx, status); err != nil {
			return nil, err
		}
	}
	sourceHeaders, destinationHeaders := listHeaders(proof.Transfer)
	if proof.DestinationAnchor, proof.DestinationChanges, err = l.counterparty.anchorHeaders(ctx, destinationHeaders); err != nil {
		return nil, err
	}
	if proof.SourceAnchor, proof.SourceChanges, err = l.anchorHeaders(ctx, sourceHeaders); err != nil {
		return nil, err
	}
	return proof, nil
}

// listHeaders returns the fields of proof that hold an encoded header of each ledger.
func listHeaders(proof *lightclient.TransferProof) (source, destination []*[]byte) {
	source = append(source, &proof.Header)
	if proof.Outcome != nil && proof.Outcome.Kind == protocol.EventBatchSettled {
		source = append(source, &proof.OutcomeHeader)
	} else if proof.Outcome != nil {
		destination = append(destination, &proof.OutcomeHeader)
	}
	if proof.Decline != nil {
		destination = append(destination, &proof.Decline.Header)
		if len(proof.Decline.History) > 0 {
			destination = append(destination, &proof.Decline.HistoryHeader)
		}
	}
	return source, destination
}

// verifiedTransfer is a transfer proof with its content.
type verifiedTransfer struct {
	*lightclient.ProvenTransfer
	proof *lightclient.TransferProof
}

// joinProofs returns the encoded transfer proof of update, with its decline proof if it has one.
func joinProofs(update *proofrelayv1.WatchTransactionResponse) []byte {
	return append(slices.Clip(update.GetProof()), update.GetDeclineProof()...)
}

// verifyTransferProof verifies a proof of transaction id that gateway supplied.
func (l *Ledger) verifyTransferProof(
	ctx context.Context, gateway *Endpoint, id protocol.Hash, encoded []byte,
) (verifiedTransfer, error) {
	proof, err := lightclient.DecodeTransferProof(encoded)
	if err != nil {
		return verifiedTransfer{}, err
	}
	proven, err := proof.Verify(lightclient.HeaderVerifiers{
		Source: func(encoded []byte) (*lightclient.Header, error) { return l.verifyPastHeader(ctx, gateway, encoded) },
		Destination: func(encoded []byte) (*lightclient.Header, error) {
			return l.counterparty.verifyPastHeader(ctx, gateway.sibling, encoded)
		},
	})
	if err == nil && proven.Transaction.ID != id {
		err = fmt.Errorf("%w: it is of transaction %s, expected %s",
			lightclient.ErrInvalidProof, proven.Transaction.ID, id)
	}
	return verifiedTransfer{ProvenTransfer: proven, proof: proof}, err
}

// downloadTransferProof returns a gateway's proof of at least the state of status, or nil if none has one.
func (l *Ledger) downloadTransferProof(ctx context.Context, status *Status) *lightclient.TransferProof {
	query := &proofrelayv1.GetTransferProofRequest{LedgerId: l.ID(), Id: status.ID.String()}
	send := func(ctx context.Context, gateway *Endpoint) (verifiedTransfer, error) {
		response, err := getTransferProofMethod.callAt(ctx, gateway, query)
		if err != nil {
			return verifiedTransfer{}, err
		}
		return l.verifyTransferProof(ctx, gateway, status.ID, joinProofs(response.GetStatus()))
	}
	for answer := range endpoints.Ask(ctx, l.listGatewaysInOrder(), defaultTiming, send) {
		if answer.Err == nil && (status.State == StateUndetermined ||
			l.newProvenStatus(answer.Value.ProvenTransfer).State.HasReached(status.State)) {
			return answer.Value.proof
		}
	}
	return nil
}

// downloadSetChanges returns the changes with which verified headers verify offline.
func (l *Ledger) downloadSetChanges(ctx context.Context, encodedHeaders ...[]byte) ([][]byte, error) {
	var lastHeight uint64
	for _, encoded := range encodedHeaders {
		header, err := lightclient.DecodeHeader(encoded)
		if err != nil {
			return nil, err
		}
		lastHeight = max(lastHeight, header.Height())
	}
	return queryAny(ctx, l, defaultTiming, func(ctx context.Context, endpoint *Endpoint) (changes [][]byte, err error) {
		for change, err := range listSetChanges(ctx, endpoint).List(0) {
			if err != nil {
				return nil, err
			}
			if change.Height() > lastHeight {
				break
			}
			changes = append(changes, change.Encode())
		}
		for index := 0; index < len(encodedHeaders) && err == nil; index++ {
			_, _, err = trust.VerifyOffline(l.identity, l.config.Validators, changes, encodedHeaders[index])
		}
		if err == nil {
			err = l.checkEarlyChanges(ctx, endpoint, changes)
		}
		return changes, err
	})
}

// checkEarlyChanges verifies the commits of the changes before the validator set of the network file. That file ignores them,
// but an earlier one needs them. The set chain binds their new sets, and a quorum the first change, whose signers it names.
func (l *Ledger) checkEarlyChanges(ctx context.Context, endpoint *Endpoint, changes [][]byte) error {
	var signers protocol.ValidatorSet
	for index, encoded := range changes {
		change, err := lightclient.DecodeHeader(encoded)
		if err != nil || change.ValidatorsHash() == lightclient.HashValidators(l.config.Validators) {
			return err
		}
		if index == 0 {
			signers, err = l.queryGenesisSet(ctx, endpoint, change)
		}
		if err == nil {
			err = change.Verify(l.identity, signers)
		}
		if err != nil {
			return fmt.Errorf("the set change at height %d: %s", change.Height(), err.Error())
		}
		signers = change.NextValidators
	}
	return nil
}

// queryGenesisSet returns the unverified genesis set of endpoint, if a quorum lists first as the first set change.
func (l *Ledger) queryGenesisSet(ctx context.Context, endpoint *Endpoint, first *lightclient.Header) (protocol.ValidatorSet, error) {
	requireFirst := func(ctx context.Context, other *Endpoint) (_ struct{}, err error) {
		for change, err := range listSetChanges(ctx, other).List(0) {
			if err != nil || change.Hash() == first.Hash() {
				return struct{}{}, err
			}
			break
		}
		return struct{}{}, fmt.Errorf("the first set change is not block %s", first.Hash())
	}
	// A forged change is no fault of the other endpoints, so this bypasses the pool's suspensions.
	var agreeing trust.Tally
	timing := smallRequestTiming
	timing.InitialCount = l.countAwaitedAnswers(awaitQuorum)
	for answer := range endpoints.Ask(ctx, l.pool.ListInOrder(nil), timing, requireFirst) {
		if answer.Err != nil {
			continue
		}
		if agreeing.Add(answer.Endpoint.party); l.isQuorum(agreeing) {
			response, err := listSetChangesMethod.callAt(ctx, endpoint, new(proofrelayv1.ListValidatorSetChangesRequest))
			if err != nil {
				return nil, err
			}
			signers := protocol.NewReader(response.GetGenesisValidators()).ReadValidatorSet("genesis_validators")
			return signers, signers.Validate()
		}
	}
	return nil, fmt.Errorf("no quorum lists block %s as the first set change", first.Hash())
}

// buildTransferProof builds the proof from all events of up to two blocks, as a gateway does.
func (l *Ledger) buildTransferProof(ctx context.Context, status *Status) (*lightclient.TransferProof, error) {
	block, err := l.downloadProvableBlock(ctx, status.Included.Height)
	if err != nil {
		return nil, err
	}
	inclusion, inclusionErr := block.findLeaf(status, protocol.EventTransactionsIncluded)
	payment, paymentErr := block.findLeaf(status, protocol.EventBatchSent, protocol.EventSendsExecuted)
	if err := cmp.Or(inclusionErr, paymentErr); err != nil {
		return nil, err
	}
	if inclusion.Trees == nil || (status.Kind == protocol.OperationTransfer && payment.Trees == nil) {
		return nil, fmt.Errorf("the validators of %s signed two different blocks at height %d", l.ID(), block.Height())
	}
	outcomeKind := protocol.EventBatchSettled
	switch {
	case status.Settled.Height != 0:
		block, err = l.downloadProvableBlock(ctx, status.Settled.Height)
	case status.Credited.Height != 0:
		outcomeKind = protocol.EventBatchReceived
		block, err = l.counterparty.downloadProvableBlock(ctx, status.Credited.Height)
	default:
		return proofbuilder.BuildTransferProof(inclusion, payment, nil), nil
	}
	if err != nil {
		return nil, err
	}
	outcome, err := block.findLeaf(status, outcomeKind)
	return proofbuilder.BuildTransferProof(inclusion, payment, outcome.Trees), err
}

// provableBlock is a verified version 2 block with all its events.
type provableBlock struct {
	*Block
	encodedHeader []byte
	eventTree     protocol.MerkleTree
}

func (l *Ledger) downloadProvableBlock(ctx context.Context, height uint64) (*provableBlock, error) {
	block, err := l.downloadDecodedBlock(ctx, height, protocol.ListEventKinds())
	if err != nil {
		return nil, err
	}
	header := block.Header
	if header.HasVotes() {
		header = header.TrimSignatures(l.GetValidators(header))
	}
	if block.Header.Trailer.Version() == protocol.Version1 {
		return nil, fmt.Errorf("%w: block %d of %s has protocol version 1", ErrNoProof, height, l.ID())
	}
	leafHashes := make([]protocol.Hash, len(block.Events))
	for index, event := range block.Events {
		leafHashes[index] = protocol.HashEventEntries(event)
	}
	return &provableBlock{
		Block:         block,
		encodedHeader: header.Encode(),
		eventTree:     protocol.NewMerkleTree(leafHashes),
	}, nil
}

// findLeaf returns the leaf about status in an event of one of kinds, or the zero Leaf.
func (b *provableBlock) findLeaf(status *Status, kinds ...protocol.EventKind) (proofbuilder.Leaf, error) {
	for eventIndex, event := range b.Events {
		if !slices.Contains(kinds, event.Kind()) {
			continue
		}
		if leafIndex := findLeafIndex(event, status); leafIndex >= 0 {
			trees, err := proofbuilder.BuildEventTrees(event, b.eventTree.BuildPath(eventIndex), b.encodedHeader)
			return proofbuilder.Leaf{Trees: trees, Index: leafIndex}, err
		}
	}
	return proofbuilder.Leaf{}, nil
}

// findLeafIndex returns the proofbuilder.Leaf.Index of status in event, or -1.
func findLeafIndex(event protocol.Event, status *Status) int {
	var isOnlyEntry bool
	switch event := event.(type) {
	case *protocol.TransactionsIncluded:
		return slices.IndexFunc(event.Transactions, func(entry protocol.IncludedTransaction) bool { return entry.ID == status.ID })
	case *protocol.SendsExecuted:
		return slices.IndexFunc(event.Sends, func(send protocol.ExecutedSend) bool { return send.ID == status.ID })
	case *protocol.PaymentsRecorded:
		return slices.IndexFunc(event.Payments, func(record protocol.RecordedPayment) bool { return record.TransactionID == status.ID })
	case *protocol.BatchSent:
		if event.Batch == status.batch {
			return status.PacketIndex
		}
	case *protocol.BatchReceived:
		isOnlyEntry = event.Batch == status.batch
	case *protocol.BatchSettled:
		isOnlyEntry = event.Batch == status.batch &&
			(event.Acknowledged.IsSet(status.PacketIndex) || event.Refunded.IsSet(status.PacketIndex))
	}
	if isOnlyEntry {
		return 0
	}
	return -1
}
