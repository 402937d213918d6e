package prooffile

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/proofbuilder"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txquery"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// GetProof returns a proof of the state that GetStatus gives. It fails with ErrNoProof if no block of protocol
// version 2 is known to have executed the transaction.
// If another transaction has used the payment ID of reference, the proof is of that one. Blocks that the current validator
// sets did not sign are anchored at a recent header.
func GetProof(ctx context.Context, l *chain.Ledger, reference txstatus.Reference) (*Proof, error) {
	status, err := txquery.GetStatus(ctx, l, reference)
	if err != nil {
		return nil, err
	}
	if status = cmp.Or(status.Winner, status); status.Included.Height == 0 {
		return nil, fmt.Errorf("%w: transaction %s is in state %s", sdkerr.ErrNoProof, status.ID, status.State)
	}
	proof, err := proveStatus(ctx, l, status)
	// Nothing else says what a cancel has cancelled, or ties another transaction to the one that it replaced.
	if err != nil || (status.State != txstatus.StateCancelled && status.ID == reference.ID) {
		return proof, err
	}
	return addRecord(ctx, l, proof, status)
}

// GetPaymentProof is GetProof for the transaction that used the payment id of sender. The proof also shows that use.
func GetPaymentProof(ctx context.Context, l *chain.Ledger, sender protocol.Address, id protocol.PaymentID) (*Proof, error) {
	found, err := txquery.FindPayments(ctx, l, sender, []protocol.PaymentID{id})
	if err != nil {
		return nil, err
	}
	if found[0].Included.Height == 0 {
		return nil, fmt.Errorf("%w: payment ID %s is unused", sdkerr.ErrNoProof, id)
	}
	proof, err := proveStatus(ctx, l, found[0])
	if err != nil {
		return nil, err
	}
	return addRecord(ctx, l, proof, found[0])
}

func addRecord(ctx context.Context, l *chain.Ledger, proof *Proof, status *txstatus.Status) (*Proof, error) {
	block, err := downloadProvableBlock(ctx, l, status.Included.Height)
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
func proveStatus(ctx context.Context, l *chain.Ledger, status *txstatus.Status) (_ *Proof, err error) {
	proof := &Proof{LedgerID: l.ID(), Transfer: downloadTransferProof(ctx, l, status)}
	if proof.Transfer == nil {
		if proof.Transfer, err = buildTransferProof(ctx, l, status); err != nil {
			return nil, err
		}
	}
	if status.Decline != nil && proof.Transfer.Decline == nil {
		if proof.Transfer.Decline, err = buildDeclineProof(ctx, l.Counterparty(), status); err != nil {
			return nil, err
		}
	}
	sourceHeaders, destinationHeaders := listHeaders(proof.Transfer)
	if proof.DestinationAnchor, proof.DestinationChanges, err = anchorHeaders(ctx, l.Counterparty(), destinationHeaders); err != nil {
		return nil, err
	}
	if proof.SourceAnchor, proof.SourceChanges, err = anchorHeaders(ctx, l, sourceHeaders); err != nil {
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

// downloadTransferProof returns a gateway's proof of at least the state of status, or nil if none has one.
func downloadTransferProof(ctx context.Context, l *chain.Ledger, status *txstatus.Status) *lightclient.TransferProof {
	query := &proofrelayv1.GetTransferProofRequest{LedgerId: l.ID(), Id: status.ID.String()}
	send := func(ctx context.Context, gateway *remote.Endpoint) (txquery.VerifiedTransfer, error) {
		response, err := remote.GetTransferProofMethod.CallAt(ctx, gateway, query)
		if err != nil {
			return txquery.VerifiedTransfer{}, err
		}
		return txquery.VerifyTransferProof(ctx, l, gateway, status.ID, txquery.JoinProofs(response.GetStatus()))
	}
	for answer := range endpoints.Ask(ctx, l.ListGatewaysInOrder(), remote.DefaultTiming, send) {
		if answer.Err == nil && (status.State == txstatus.StateUndetermined ||
			txquery.NewProvenStatus(l, answer.Value.ProvenTransfer).State.HasReached(status.State)) {
			return answer.Value.Proof
		}
	}
	return nil
}

// downloadSetChanges returns the changes with which verified headers verify offline.
func downloadSetChanges(ctx context.Context, l *chain.Ledger, encodedHeaders ...[]byte) ([][]byte, error) {
	var lastHeight uint64
	for _, encoded := range encodedHeaders {
		header, err := lightclient.DecodeHeader(encoded)
		if err != nil {
			return nil, err
		}
		lastHeight = max(lastHeight, header.Height())
	}
	return remote.QueryAny(ctx, l.Group, remote.DefaultTiming, func(ctx context.Context, endpoint *remote.Endpoint) (changes [][]byte, err error) {
		for change, err := range remote.ListSetChanges(ctx, endpoint).List(0) {
			if err != nil {
				return nil, err
			}
			if change.Height() > lastHeight {
				break
			}
			changes = append(changes, change.Encode())
		}
		for index := 0; index < len(encodedHeaders) && err == nil; index++ {
			_, _, err = trust.VerifyOffline(l.Identity(), l.Config().Validators, changes, encodedHeaders[index])
		}
		if err == nil {
			err = checkEarlyChanges(ctx, l, endpoint, changes)
		}
		return changes, err
	})
}

// checkEarlyChanges verifies the commits of the changes before the validator set of the network file. That file ignores them,
// but an earlier one needs them. The set chain binds their new sets, and a quorum the first change, whose signers it names.
func checkEarlyChanges(ctx context.Context, l *chain.Ledger, endpoint *remote.Endpoint, changes [][]byte) error {
	var signers protocol.ValidatorSet
	for index, encoded := range changes {
		change, err := lightclient.DecodeHeader(encoded)
		if err != nil || change.ValidatorsHash() == lightclient.HashValidators(l.Config().Validators) {
			return err
		}
		if index == 0 {
			signers, err = queryGenesisSet(ctx, l, endpoint, change)
		}
		if err == nil {
			err = change.Verify(l.Identity(), signers)
		}
		if err != nil {
			return fmt.Errorf("the set change at height %d: %s", change.Height(), err.Error())
		}
		signers = change.NextValidators
	}
	return nil
}

// queryGenesisSet returns the unverified genesis set of endpoint, if a quorum lists first as the first set change.
func queryGenesisSet(ctx context.Context, l *chain.Ledger, endpoint *remote.Endpoint, first *lightclient.Header) (protocol.ValidatorSet, error) {
	requireFirst := func(ctx context.Context, other *remote.Endpoint) (_ struct{}, err error) {
		for change, err := range remote.ListSetChanges(ctx, other).List(0) {
			if err != nil || change.Hash() == first.Hash() {
				return struct{}{}, err
			}
			break
		}
		return struct{}{}, fmt.Errorf("the first set change is not block %s", first.Hash())
	}
	// A forged change is no fault of the other endpoints, so this bypasses the pool's suspensions.
	var agreeing trust.Tally
	timing := remote.SmallRequestTiming
	timing.InitialCount = l.CountAwaitedAnswers(remote.AwaitQuorum)
	for answer := range endpoints.Ask(ctx, l.Pool.ListInOrder(nil), timing, requireFirst) {
		if answer.Err != nil {
			continue
		}
		if agreeing.Add(answer.Endpoint.Party); l.HasQuorum(agreeing) {
			response, err := remote.ListSetChangesMethod.CallAt(ctx, endpoint, new(proofrelayv1.ListValidatorSetChangesRequest))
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
func buildTransferProof(ctx context.Context, l *chain.Ledger, status *txstatus.Status) (*lightclient.TransferProof, error) {
	block, err := downloadProvableBlock(ctx, l, status.Included.Height)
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
		block, err = downloadProvableBlock(ctx, l, status.Settled.Height)
	case status.Credited.Height != 0:
		outcomeKind = protocol.EventBatchReceived
		block, err = downloadProvableBlock(ctx, l.Counterparty(), status.Credited.Height)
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
	*chain.Block
	encodedHeader []byte
	eventTree     protocol.MerkleTree
}

func downloadProvableBlock(ctx context.Context, l *chain.Ledger, height uint64) (*provableBlock, error) {
	block, err := l.DownloadDecodedBlock(ctx, height, protocol.ListEventKinds())
	if err != nil {
		return nil, err
	}
	header := block.Header
	if header.HasVotes() {
		header = header.TrimSignatures(l.GetValidators(header))
	}
	if block.Header.Trailer.Version() == protocol.Version1 {
		return nil, fmt.Errorf("%w: block %d of %s has protocol version 1", sdkerr.ErrNoProof, height, l.ID())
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
func (b *provableBlock) findLeaf(status *txstatus.Status, kinds ...protocol.EventKind) (proofbuilder.Leaf, error) {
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
func findLeafIndex(event protocol.Event, status *txstatus.Status) int {
	var isOnlyEntry bool
	switch event := event.(type) {
	case *protocol.TransactionsIncluded:
		return slices.IndexFunc(event.Transactions, func(entry protocol.IncludedTransaction) bool { return entry.ID == status.ID })
	case *protocol.SendsExecuted:
		return slices.IndexFunc(event.Sends, func(send protocol.ExecutedSend) bool { return send.ID == status.ID })
	case *protocol.PaymentsRecorded:
		return slices.IndexFunc(event.Payments, func(record protocol.RecordedPayment) bool { return record.TransactionID == status.ID })
	case *protocol.BatchSent:
		if event.Batch == txstatus.GetBatchHeader(status) {
			return status.PacketIndex
		}
	case *protocol.BatchReceived:
		isOnlyEntry = event.Batch == txstatus.GetBatchHeader(status)
	case *protocol.BatchSettled:
		isOnlyEntry = event.Batch == txstatus.GetBatchHeader(status) &&
			(event.Acknowledged.IsSet(status.PacketIndex) || event.Refunded.IsSet(status.PacketIndex))
	}
	if isOnlyEntry {
		return 0
	}
	return -1
}

// buildDeclineProof builds the proof of status.Decline from this ledger's block, as a gateway does.
func buildDeclineProof(ctx context.Context, l *chain.Ledger, status *txstatus.Status) (*lightclient.DeclineProof, error) {
	block, err := downloadProvableBlock(ctx, l, status.Decline.Height)
	if err != nil {
		return nil, err
	}
	delivery, err := block.findLeaf(status, protocol.EventBatchReceived)
	if err != nil || delivery.Trees == nil {
		return nil, err
	}
	history, err := l.QueryStateEntry(ctx, protocol.BuildInboundHistoryKey())
	if err != nil {
		return nil, err
	}
	proof := proofbuilder.BuildDeclineProof(delivery.Trees)
	if proof.History = history.Value.Encoded; proof.History != nil {
		proof.HistoryHeader = history.Header.Encode()
		proof.HistoryProof = history.Value.Proof
	}
	return proof, nil
}
