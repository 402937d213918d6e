package client_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// expireTransfer commits Kestrel blocks up to the valid_until_height of a transfer that none of them
// includes. Its validity window starts at height 10.
func (n *testNetwork) expireTransfer() client.Reference {
	n.Kestrel.CommitEmptyBlocks(10)
	reference := n.newReference(n.signTransfer(7))
	n.Kestrel.CommitEmptyBlocks(int(n.Kestrel.Parameters.MaxValidityBlocks))
	return reference
}

// serveAttestation returns a fault that answers GetTransaction with attestation, signed by key.
func serveAttestation(key protocol.PrivateKey, attestation protocol.NonInclusion) fault {
	signature := key.Sign(attestation.GetSignedBytes())
	return editResponses(func(response *proofrelayv1.GetTransactionResponse) {
		response.Block = nil
		response.FirstHeight = attestation.FirstHeight
		response.LastHeight = attestation.LastHeight
		response.NonInclusion = &proofrelayv1.NonInclusion{PublicKey: key.PublicKey().String(), Signature: signature[:]}
	})
}

func TestNotIncludedOnlyOnceTheWindowIsFinalized(t *testing.T) {
	n := startNetwork(t)
	reference := n.newReference(n.signTransfer(7))
	n.Kestrel.CommitEmptyBlocks(int(reference.ValidUntilHeight - 1))
	n.publishBlocks()
	require.Equal(t, client.StateUnknown, n.getStatus(reference).State)

	n.Kestrel.CommitEmptyBlocks(1)
	n.publishBlocks()
	require.Equal(t, client.StateNotIncluded, n.getStatus(reference).State)
	require.Equal(t, client.StateUnknown, n.getStatus(client.Reference{ID: reference.ID}).State)

	_, err := n.osprey.sdk.GetStatus(n.ctx, reference)
	require.Equal(t, protocol.CodeWrongLedger, protocol.GetRejectionCode(err))
}

func TestNotIncludedNeedsValidAttestationsOfMoreThanAThird(t *testing.T) {
	n := startNetwork(t)
	reference := n.expireTransfer()
	n.publishBlocks()
	validators := n.kestrel.validators
	injectFault(validators[2:], editResponses(func(response *proofrelayv1.GetTransactionResponse) { response.NonInclusion = nil }))

	// Validator 0 signs a valid attestation, so the one of validator 1 decides.
	type signedAttestation struct {
		protocol.NonInclusion
		key protocol.PrivateKey
	}
	getState := func(edit func(*signedAttestation)) client.State {
		attestation := signedAttestation{
			protocol.NonInclusion{NetworkID: n.config.NetworkID, LedgerID: "kestrel", TransactionID: reference.ID, FirstHeight: 10, LastHeight: reference.ValidUntilHeight},
			validators[1].key,
		}
		edit(&attestation)
		injectFault(validators[1:2], serveAttestation(attestation.key, attestation.NonInclusion))
		return n.getStatus(reference).State
	}
	require.Equal(t, client.StateNotIncluded, getState(func(*signedAttestation) {}))
	for name, edit := range map[string]func(*signedAttestation){
		"repeated signer":        func(s *signedAttestation) { s.key = validators[0].key },
		"signer outside the set": func(s *signedAttestation) { s.key = n.osprey.validators[0].key },
		"window starts late":     func(s *signedAttestation) { s.FirstHeight++ },
		"window ends early":      func(s *signedAttestation) { s.LastHeight-- },
		"other ledger":           func(s *signedAttestation) { s.LedgerID = "osprey" },
		"other network":          func(s *signedAttestation) { s.NetworkID[0]++ },
		"version 1":              func(s *signedAttestation) { s.NetworkID = protocol.Hash{} },
		"other transaction":      func(s *signedAttestation) { s.TransactionID[0]++ },
	} {
		require.Equal(t, client.StateUnknown, getState(edit), name)
	}
}

func TestOneByzantineValidatorCannotDenyAnIncludedTransfer(t *testing.T) {
	n := startNetwork(t)
	reference := n.commitTransfer(7)
	n.Osprey.CommitEmptyBlocks(1)
	n.Kestrel.CommitEmptyBlocks(int(reference.ValidUntilHeight))
	n.publishBlocks()
	attestation := protocol.NonInclusion{NetworkID: n.config.NetworkID, LedgerID: "kestrel", TransactionID: reference.ID, FirstHeight: 1, LastHeight: n.Kestrel.Height()}
	injectFault(n.kestrel.validators[:1], serveAttestation(n.kestrel.validators[0].key, attestation))
	injectFault(n.kestrel.validators[1:], delayResponses(50*time.Millisecond))

	require.Equal(t, client.StateSaved, n.getStatus(reference).State)
}

func TestAttestationsOfRetiredValidatorsDoNotCount(t *testing.T) {
	n := startNetwork(t)
	reference := n.expireTransfer()
	n.replaceValidators(3)
	n.publishBlocks()

	require.Equal(t, client.StateUnknown, n.getStatus(reference).State)
}

func TestPrunedTransferIsNeverReportedAsNotIncluded(t *testing.T) {
	n := startVersion3Network(t)
	reference := n.commitTransfer(7)
	n.Osprey.CommitEmptyBlocks(1)
	n.Kestrel.CommitEmptyBlocks(int(reference.ValidUntilHeight))
	pruneHistory(n.kestrel.validators[:3], 1)
	n.publishBlocks()
	archive := n.kestrel.validators[3:]

	injectFault(archive, delayResponses(100*time.Millisecond))
	require.Equal(t, client.StateSaved, n.getStatus(reference).State, "the slowest validator retains the block")

	injectFault(archive, failWithCode(connect.CodeUnavailable))
	require.Equal(t, client.StateUnknown, n.getStatus(reference).State)
	require.NoError(t, n.kestrel.sdk.QueryWait(n.ctx, reference), "a wait outlasts the outage")

	hideTransaction := replaceResponses(&proofrelayv1.GetTransactionResponse{FirstHeight: 2, LastHeight: n.Kestrel.Height()})
	injectFault(archive, func(ctx context.Context, response proto.Message) error {
		return cmp.Or(hideTransaction(ctx, response), hideBlocks(1)(ctx, response))
	})
	status, err := n.kestrel.sdk.Wait(n.ctx, reference, client.WaitOptions{})
	require.ErrorIs(t, err, client.ErrHistoryPruned)
	require.Equal(t, &client.Status{ID: reference.ID, State: client.StateUnknown, HistoryIncomplete: true, Cause: err}, status)
}

func TestOneByzantineValidatorCannotClaimThatHistoryIsPruned(t *testing.T) {
	n := startNetwork(t)
	reference := n.expireTransfer()
	n.publishBlocks()
	injectFault(n.kestrel.validators[:1], editResponses(func(response *proofrelayv1.GetTransactionResponse) { response.FirstHeight = 100 }))
	injectFault(n.kestrel.validators[2:], failWithCode(connect.CodeResourceExhausted))

	require.Equal(t, &client.Status{ID: reference.ID, State: client.StateUnknown}, n.getStatus(reference))
}

func TestNotIncludedNeverRestsOnATypedLedgerOrHeight(t *testing.T) {
	n := startNetwork(t)
	expired := n.expireTransfer()
	executed := n.Osprey.SignOperation(0, n.Osprey.BuildTransfer(7))
	n.Osprey.CommitTransactions(executed)
	n.publishBlocks()

	shortened := n.newReference(n.signTransfer(7))
	shortened.ValidUntilHeight = 20
	relabeled := expired
	relabeled.ID = executed.ID()
	typed := client.Reference{ID: executed.ID(), ValidUntilHeight: 20}
	for _, reference := range []client.Reference{typed, shortened, relabeled} {
		require.Equal(t, client.StateUnknown, n.getStatus(reference).State)
	}
	_, err := n.kestrel.sdk.Wait(n.ctx, typed, client.WaitOptions{})
	require.ErrorIs(t, err, client.ErrIncompleteReference)

	other := ledgertest.NewPair(t, ledgertest.Options{GenesisDelay: time.Second}).Kestrel
	_, err = n.kestrel.sdk.GetStatus(n.ctx, n.newReference(other.SignOperation(0, other.BuildTransfer(7))))
	require.Equal(t, protocol.CodeWrongNetwork, protocol.GetRejectionCode(err))

	parsed, err := client.ParseReference(expired.String() + "\r\n")
	require.NoError(t, err)
	require.Equal(t, client.StateNotIncluded, n.getStatus(parsed).State)
	_, err = client.ParseReference(strings.Replace(expired.String(), expired.ID.String(), executed.ID().String(), 1))
	require.ErrorContains(t, err, "does not match the transaction ID")
}

func FuzzParseReference(f *testing.F) {
	ledger := ledgertest.NewPair(f, ledgertest.Options{}).Kestrel
	seed, err := client.NewReference(ledger.SignOperation(0, ledger.BuildTransfer(7)))
	require.NoError(f, err)
	f.Add(seed.String())
	f.Add(seed.ID.String())
	f.Fuzz(func(t *testing.T, text string) {
		alloctest.RequireBounded(t, len(text), func() { _, _ = client.ParseReference(text) })
		if reference, err := client.ParseReference(text); err == nil && reference.LedgerID() != "" {
			require.Equal(t, seed, reference)
		}
	})
}

func TestDamagedCopyOfAPaidTransferIsNeverNotIncluded(t *testing.T) {
	n := startNetwork(t)
	signed := n.signTransfer(7, func(transfer *protocol.Transfer) { transfer.Memo = "order 7" })
	n.Kestrel.CommitTransactions(signed)
	n.Kestrel.CommitEmptyBlocks(int(n.Kestrel.Parameters.MaxValidityBlocks))
	n.publishBlocks()
	damaged := bytes.Replace(signed, []byte("order 7"), []byte("order 8"), 1)

	_, err := client.NewReference(damaged)
	require.Equal(t, protocol.CodeInvalidSignature, protocol.GetRejectionCode(err))
	status, err := n.kestrel.sdk.SubmitAndWait(n.ctx, damaged, client.WaitOptions{})
	require.Equal(t, protocol.CodeInvalidSignature, protocol.GetRejectionCode(err))
	require.NotEqual(t, client.StateNotIncluded, status.State)
}

func TestResubmissionOfAPrunedTransactionIsNotReportedAsRejected(t *testing.T) {
	n := startVersion3Network(t)
	signed := n.signTransfer(7)
	n.Kestrel.CommitTransactions(signed)
	n.Kestrel.CommitEmptyBlocks(2)
	pruneHistory(n.kestrel.validators, 2)
	n.publishBlocks()
	for _, code := range []protocol.Code{protocol.CodeWrongSequence, protocol.CodeObsoleteVersion} {
		injectFault(n.kestrel.validators, rejectSubmissions(code, "is used"))
		_, err := n.kestrel.sdk.SubmitAndWait(n.ctx, signed, client.WaitOptions{})
		require.ErrorIs(t, err, client.ErrHistoryPruned, code)
	}
}

func (n *testNetwork) signSequencedTransfer(sequence uint64) protocol.SignedTransaction {
	request := newTransferRequest()
	request.Sequence = &sequence
	signed, err := n.kestrel.sdk.SignTransfer(n.ctx, senderKey, request)
	require.NoError(n.t, err)
	return signed
}

func TestTransactionWhoseSequenceAnotherHasUsedIsNotIncluded(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	executed := n.signSequencedTransfer(0)
	replaced := n.newReference(n.signSequencedTransfer(0))
	next := n.newReference(n.signSequencedTransfer(1))
	require.Equal(t, client.StateUnknown, n.getStatus(replaced).State)

	n.commitTogether(executed)
	n.publishBlocks()
	require.Equal(t, client.StateNotIncluded, n.getStatus(replaced).State)
	require.Equal(t, client.StateUnknown, n.getStatus(next).State)

	// A used sequence does not show which transaction used it.
	injectFault(n.kestrel.validators, editResponses(func(response *proofrelayv1.GetTransactionResponse) { response.Block = nil }))
	require.Equal(t, client.StateUnknown, n.getStatus(n.newReference(executed)).State)
}

func TestRejectionOfAnUnusedSequenceSurvivesPruning(t *testing.T) {
	n := startVersion3Network(t)
	n.publishFirstBlocks()
	executed, premature := n.signSequencedTransfer(0), n.signSequencedTransfer(2)
	n.commitTogether(executed)
	n.Kestrel.CommitEmptyBlocks(10)
	pruneHistory(n.kestrel.validators, 10)
	n.publishBlocks()
	injectFault(n.kestrel.validators, rejectSubmissions(protocol.CodeWrongSequence, "the account's next is 1"))

	_, err := n.kestrel.sdk.SubmitAndWait(n.ctx, executed, client.WaitOptions{})
	require.ErrorIs(t, err, client.ErrHistoryPruned)
	_, err = n.kestrel.sdk.SubmitAndWait(n.ctx, premature, client.WaitOptions{})
	require.Equal(t, protocol.CodeWrongSequence, protocol.GetRejectionCode(err), err)
}

func TestRejectionOfAUsedSequenceWaitsForTheBlockThatUsedIt(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	executed := n.signSequencedTransfer(0)
	n.commitTogether(executed)
	// The endpoints pass on the rejection of validators that are a block ahead of them.
	rejection, isRejection := errors.AsType[*protocol.Rejection](n.Kestrel.CommitTransactions(executed).Skipped[0].Reason)
	require.True(t, isRejection)
	injectFault(n.kestrel.validators, rejectSubmissions(rejection.Code, rejection.Reason))

	options := client.WaitOptions{Until: client.StateSaved}
	ctx, cancel := context.WithTimeout(n.ctx, 3*time.Second)
	defer cancel()
	_, err := n.kestrel.sdk.SubmitAndWait(ctx, executed, options)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	n.publishBlocks()
	status, err := n.kestrel.sdk.SubmitAndWait(n.ctx, executed, options)
	require.NoError(t, err)
	require.Equal(t, client.StateSaved, status.State)
}
