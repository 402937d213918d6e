package rpc

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestGetPaymentsAttestsTheLargestLookup(t *testing.T) {
	kestrel := ledgertest.NewPair(t, ledgertest.Options{Version: protocol.Version4}).Kestrel
	node := startNode(t, kestrel)
	kestrel.CommitTransactions(kestrel.SignPayment(0, "paid", kestrel.BuildPayment(5)), kestrel.SignPayment(1, "other sender", kestrel.BuildPayment(5)))
	useHeight := kestrel.Height()
	kestrel.CommitEmptyBlocks(1)
	node.publishBlocks()

	expected := protocol.PaymentAttestation{
		NetworkID: kestrel.Parameters.Identity().NetworkID, LedgerID: kestrel.ID, Sender: ledgertest.DeriveAccountKey(0).Address(),
		Height: kestrel.Height(), PaymentIDs: make([]protocol.PaymentID, protocol.MaxPaymentLookups), IsUsed: make([]bool, protocol.MaxPaymentLookups),
	}
	expected.PaymentIDs[0] = protocol.DerivePaymentID("other sender")
	expected.PaymentIDs[1] = protocol.DerivePaymentID("paid")
	expected.IsUsed[1] = true
	request := &proofrelayv1.GetPaymentsRequest{Sender: expected.Sender[:], MinHeight: kestrel.Height() + 1, WaitMs: 1}
	for index := range expected.PaymentIDs {
		request.PaymentIds = append(request.PaymentIds, expected.PaymentIDs[index][:])
	}
	lookup := callMethod(t, node.service.GetPayments, request).GetLookups()[0]
	require.Equal(t, expected.Height, lookup.GetHeight())
	require.Len(t, lookup.GetUses(), protocol.MaxPaymentLookups)
	require.False(t, lookup.GetUses()[0].GetUsed())
	require.True(t, lookup.GetUses()[1].GetUsed())
	require.Equal(t, useHeight, lookup.GetUses()[1].GetHeight())
	require.Equal(t, node.PrivateKey.PublicKey().String(), lookup.GetPublicKey())
	signature := node.PrivateKey.Sign(expected.GetSignedBytes())
	require.Equal(t, signature[:], lookup.GetSignature())

	for message, invalid := range map[string]*proofrelayv1.GetPaymentsRequest{
		"sender":            {PaymentIds: request.GetPaymentIds()},
		"has 0 elements":    {Sender: request.GetSender()},
		"has 4097 elements": {Sender: request.GetSender(), PaymentIds: append(request.GetPaymentIds(), nil)},
		"has 3 bytes":       {Sender: request.GetSender(), PaymentIds: [][]byte{{1, 2, 3}}},
	} {
		requireFailure(t, node.service.GetPayments, invalid, connect.CodeInvalidArgument, message)
	}
}
