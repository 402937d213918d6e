package client_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

var searchedIDs = []protocol.PaymentID{protocol.DerivePaymentID("paid"), protocol.DerivePaymentID("unused")}

// commitPayments uses the first of searchedIDs at height 3. Other senders use both at height 2, and
// ahead of it in the same event.
func (n *testNetwork) commitPayments() protocol.SignedTransaction {
	n.publishFirstBlocks()
	signBoth := func(accountIndex int) []protocol.SignedTransaction {
		return []protocol.SignedTransaction{
			n.Kestrel.SignPayment(accountIndex, "paid", n.Kestrel.BuildPayment(1)),
			n.Kestrel.SignPayment(accountIndex, "unused", n.Kestrel.BuildPayment(2)),
		}
	}
	n.Kestrel.CommitTransactions(signBoth(2)...)
	paid := n.Kestrel.SignPayment(0, "paid", n.Kestrel.BuildPayment(7))
	require.Empty(n.t, n.Kestrel.CommitTransactions(append(signBoth(3), paid)...).Skipped)
	n.publishBlocks()
	return paid
}

// forgeLookups makes v sign its lookups of searchedIDs after edit has changed them.
func (n *testNetwork) forgeLookups(v *testValidator, edit func(lookup *proofrelayv1.PaymentLookup)) {
	injectFault([]*testValidator{v}, editResponses(func(response *proofrelayv1.GetPaymentsResponse) {
		lookup := response.GetLookups()[0]
		edit(lookup)
		signature := v.key.Sign(protocol.PaymentAttestation{
			NetworkID: n.config.NetworkID, LedgerID: "kestrel", Sender: senderKey.Address(), Height: lookup.GetHeight(),
			PaymentIDs: searchedIDs, IsUsed: []bool{lookup.GetUses()[0].GetUsed(), lookup.GetUses()[1].GetUsed()},
		}.GetSignedBytes())
		lookup.Signature = signature[:]
		// A repeated lookup must not count twice.
		response.Lookups = append(response.Lookups, lookup, lookup)
	}))
}

func claimUses(isUsed bool, height uint64) func(*proofrelayv1.PaymentLookup) {
	return func(lookup *proofrelayv1.PaymentLookup) {
		lookup.Uses = []*proofrelayv1.PaymentUse{{Used: isUsed, Height: height}, {Used: isUsed, Height: height}}
	}
}

func TestOneLyingValidatorDecidesNoPaymentID(t *testing.T) {
	for name, edit := range map[string]func(*proofrelayv1.PaymentLookup){
		"unused":                     claimUses(false, 0),
		"used at an empty block":     claimUses(true, 1),
		"used at another's entry":    claimUses(true, 2),
		"used at a future block":     claimUses(true, 1000),
		"used in the genesis":        claimUses(true, 0),
		"used at the payment's hint": claimUses(true, 3),
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t)
			paid := n.commitPayments()
			n.forgeLookups(n.kestrel.validators[0], edit)
			// The liar answers first.
			injectFault(n.kestrel.validators[1:], delayResponses(20*time.Millisecond))
			statuses, err := n.kestrel.sdk.FindPayments(n.ctx, senderKey.Address(), searchedIDs)
			require.NoError(t, err)
			require.Equal(t, paid.ID(), statuses[0].ID)
			require.Equal(t, protocol.NewAmount(7), statuses[0].Packet.Amount)
			require.Equal(t, &client.Status{State: client.StateUnknown, PaymentID: searchedIDs[1], UnusedHeight: 3}, statuses[1])
		})
	}
}

func TestReplayedAttestationsDoNotShowAnIDUnused(t *testing.T) {
	n := startNetwork(t)
	n.commitPayments()
	for _, v := range n.kestrel.validators {
		// Each validator truthfully signed this before the payment.
		n.forgeLookups(v, func(lookup *proofrelayv1.PaymentLookup) {
			claimUses(false, 0)(lookup)
			lookup.Height = 2
		})
	}
	statuses, err := n.kestrel.sdk.FindPayments(n.ctx, senderKey.Address(), searchedIDs)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.Equal(t, []*client.Status{nil, nil}, statuses)
}

func TestUsedIDWithoutAProofIsRetryableAndHidesNoOther(t *testing.T) {
	n := startNetwork(t)
	n.commitPayments()
	n.Kestrel.CommitEmptyBlocks(2)
	n.publishBlocks()
	injectFault(n.kestrel.validators, replaceResponses(new(proofrelayv1.GetPaymentEventsResponse)))
	statuses, err := n.kestrel.sdk.FindPayments(n.ctx, senderKey.Address(), searchedIDs)
	require.ErrorIs(t, err, client.ErrPaymentUnproven)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.Nil(t, statuses[0])
	require.Equal(t, client.StateUnknown, statuses[1].State)

	request := newTransferRequest()
	request.ID = "paid"
	status, err := n.kestrel.sdk.Pay(n.ctx, senderKey.Signer(), request, client.WaitOptions{})
	require.ErrorIs(t, err, client.ErrPaymentUnproven)
	require.Equal(t, &client.Status{State: client.StateUnknown, PaymentID: searchedIDs[0], Cause: err}, status)
}

func TestSearchWaitsForTheEventsOfTheLatestBlock(t *testing.T) {
	n := startNetwork(t)
	paid := n.commitPayments()
	var requestCount atomic.Int64
	injectFault(n.kestrel.validators, editResponses(func(response *proofrelayv1.GetPaymentEventsResponse) {
		if requestCount.Add(1) <= int64(len(n.kestrel.validators)) {
			response.Blocks = nil
		}
	}))
	status, err := n.kestrel.sdk.FindPayment(n.ctx, senderKey.Address(), "paid")
	require.NoError(t, err)
	require.Equal(t, paid.ID(), status.ID)
}

func TestIDOfTheGenesisIsAFinalError(t *testing.T) {
	n := startNetwork(t)
	n.commitPayments()
	for _, v := range n.kestrel.validators {
		n.forgeLookups(v, claimUses(true, 0))
	}
	_, err := n.kestrel.sdk.FindPayments(n.ctx, senderKey.Address(), searchedIDs)
	require.ErrorIs(t, err, client.ErrUsedInGenesis)
	require.NotErrorIs(t, err, client.ErrUnavailable)
}

func TestExpiredTransactionIsNotIncludedOnlyWhileItsIDIsUnused(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	var references []client.Reference
	for _, amount := range []uint64{7, 8} {
		loser := n.Kestrel.BuildTransaction(n.Kestrel.BuildPayment(amount))
		loser.PaymentID, loser.ValidUntilHeight = protocol.DerivePaymentID("paid"), 2
		references = append(references, n.newReference(loser.Sign(senderKey)))
	}
	require.Equal(t, client.StateUnknown, n.getStatus(references[0]).State)
	n.Kestrel.CommitEmptyBlocks(1)
	n.publishBlocks()
	require.Equal(t, client.StateNotIncluded, n.getStatus(references[0]).State)

	paid := n.Kestrel.SignPayment(0, "paid", n.Kestrel.BuildPayment(7))
	n.Kestrel.CommitTransactions(paid)
	n.publishBlocks()
	require.Equal(t, paid.ID(), n.getStatus(references[0]).ID)
	conflict := n.getStatus(references[1])
	require.Equal(t, client.StateConflict, conflict.State)
	require.Equal(t, paid.ID(), conflict.Winner.ID)

	injectFault(n.kestrel.validators, replaceResponses(new(proofrelayv1.GetPaymentsResponse)))
	_, err := n.kestrel.sdk.GetStatus(n.ctx, references[0])
	require.ErrorIs(t, err, client.ErrUnavailable)
}

// startPayment runs Pay until StateSaved for the transfer of newTransferRequest.
func (n *testNetwork) startPayment(validity time.Duration) (waitForResult func() *client.Status) {
	request := newTransferRequest()
	request.ID, request.Validity = "paid", validity
	var status *client.Status
	failures := make(chan error, 1)
	go func() {
		var err error
		status, err = n.kestrel.sdk.Pay(n.ctx, senderKey.Signer(), request, client.WaitOptions{Until: client.StateSaved})
		failures <- err
	}()
	return func() *client.Status {
		require.NoError(n.t, <-failures)
		return status
	}
}

// waitForPooled returns a transaction that one of validators holds and that is valid above the ledger's height.
func (n *testNetwork) waitForPooled(validators []*testValidator) (valid protocol.SignedTransaction) {
	height := n.Kestrel.Height()
	require.Eventually(n.t, func() bool {
		for _, signed := range listPooled(validators...) {
			if transaction, err := protocol.DecodeTransaction(signed); err == nil && transaction.ValidUntilHeight > height {
				valid = signed
			}
		}
		return valid != nil
	}, testTimeout, 10*time.Millisecond)
	return valid
}

func TestFalseClaimAboutAnIDDoesNotStopThePayment(t *testing.T) {
	for _, code := range []protocol.Code{protocol.CodePaymentIDUsed, protocol.CodePaymentIDPending} {
		t.Run(string(code), func(t *testing.T) {
			n := startNetwork(t)
			n.publishFirstBlocks()
			injectFault(n.kestrel.validators[:1], editResponses(func(response *proofrelayv1.SubmitTransactionsResponse) {
				response.Results[0].Rejection = &proofrelayv1.Rejection{Code: string(code)}
			}))
			waitForResult := n.startPayment(0)
			signed := n.waitForPooled(n.kestrel.validators[1:])
			n.Kestrel.CommitTransactions(signed)
			n.publishBlocks()
			require.Equal(t, signed.ID(), waitForResult().ID)
		})
	}
}

func TestPaySignsAgainAfterAnExpiry(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	waitForResult := n.startPayment(time.Second)
	first := n.waitForPooled(n.kestrel.validators)
	n.Kestrel.CommitEmptyBlocks(1)
	n.publishBlocks()
	second := n.waitForPooled(n.kestrel.validators)
	require.NotEqual(t, first.ID(), second.ID())
	require.Empty(t, n.Kestrel.CommitTransactions(second).Skipped)
	n.publishBlocks()
	require.Equal(t, second.ID(), waitForResult().ID)
}

func TestUncontestedPaymentNeedsNoLookup(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	injectFault(n.kestrel.validators, func(_ context.Context, response proto.Message) error {
		if _, isLookup := response.(*proofrelayv1.GetPaymentsResponse); isLookup {
			t.Error("the client looked up its payment ID")
		}
		return nil
	})
	waitForResult := n.startPayment(0)
	n.Kestrel.CommitTransactions(n.waitForPooled(n.kestrel.validators))
	n.publishBlocks()
	require.Equal(t, client.StateSaved, waitForResult().State)
}

func TestNothingIsSignedWithAnIDBeforeTheLedgerAcceptsIt(t *testing.T) {
	t.Parallel()
	n := startNetworkWith(t, ledgertest.Options{Version: protocol.Version3})
	n.publishFirstBlocks()
	request := newTransferRequest()
	request.ID = "early"
	requireRefusal := func(expected string) {
		_, signErr := n.kestrel.sdk.SignTransfer(n.ctx, senderKey, request)
		_, payErr := n.kestrel.sdk.Pay(n.ctx, senderKey.Signer(), request, client.WaitOptions{})
		_, findErr := n.kestrel.sdk.FindPayment(n.ctx, senderKey.Address(), request.ID)
		for _, err := range []error{signErr, payErr, findErr} {
			require.ErrorIs(t, err, client.ErrUnavailable)
			require.ErrorContains(t, err, expected)
		}
	}
	requireRefusal("has not activated protocol version 4")

	n.Kestrel.Upgrade()
	firstHeight := n.Kestrel.Height() + n.Kestrel.Parameters.MaxValidityBlocks
	n.Kestrel.CommitEmptyBlocks(int(firstHeight - 2 - n.Kestrel.Height()))
	n.publishBlocks()
	requireRefusal(fmt.Sprint("accepts payment IDs from height ", firstHeight))

	n.Kestrel.CommitEmptyBlocks(1)
	n.publishBlocks()
	n.openClient()
	signed, err := n.kestrel.sdk.SignTransfer(n.ctx, senderKey, request)
	require.NoError(t, err)
	require.Empty(t, n.Kestrel.CommitTransactions(signed).Skipped)
}

func TestOperationDoesNotSilentlyDropAnID(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	request := newTransferRequest()
	request.ID = "order-1"
	_, err := n.kestrel.sdk.BuildTransfer(n.ctx, request)
	require.ErrorContains(t, err, "use BuildPayment")

	account, err := protocol.NewMultisigAccount(2, []protocol.PublicKey{senderKey.PublicKey(), ledgertest.DeriveAccountKey(1).PublicKey()})
	require.NoError(t, err)
	transfer := n.Kestrel.BuildTransfer(1)
	transaction, err := n.kestrel.sdk.BuildMultisigTransaction(n.ctx, account, transfer, client.MultisigOptions{ID: request.ID})
	require.NoError(t, err)
	require.Equal(t, protocol.DerivePaymentID(request.ID), transaction.PaymentID)
	require.Equal(t, protocol.NewAmount(3*ledgertest.MinimumFee), transfer.Fee)
}

func TestPaymentProofBindsTheIDToItsTransaction(t *testing.T) {
	n := startNetwork(t)
	n.commitPayments()
	getProof := func(id protocol.PaymentID) *client.Proof {
		proof, err := n.kestrel.sdk.GetPaymentProof(n.ctx, ledgertest.DeriveAccountKey(2).Address(), id)
		require.NoError(t, err)
		proof, err = client.DecodeProof(proof.Encode())
		require.NoError(t, err)
		return proof
	}
	proof := getProof(searchedIDs[0])
	verified, err := proof.Verify(n.config)
	require.NoError(t, err)
	require.Equal(t, searchedIDs[0], verified.Status.PaymentID)

	proof.Record = getProof(searchedIDs[1]).Record
	_, err = proof.Verify(n.config)
	require.ErrorContains(t, err, "record is not the payment")
}
