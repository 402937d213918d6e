package protocol_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

var (
	exampleKey     = protocol.NewPrivateKey([protocol.SeedSize]byte{1})
	examplePayment = protocol.Payment{
		Receiver: protocol.Address{2}, Denom: "uusd", Amount: protocol.NewAmount(300), Fee: protocol.NewAmount(4), Memo: "naïve",
	}
	examplePacket = protocol.Packet{Sender: protocol.Address{5}, Payment: examplePayment, TimeoutHeight: 600}
	exampleBatch  = protocol.BatchHeader{
		BatchID: protocol.BatchID{StreamID: 7, BatchIndex: 800}, Ordered: true,
		SourceHeight: 9, FirstSequence: 10, PacketCount: 1, PacketsRoot: protocol.Hash{11},
	}
	sharedBatchID = protocol.BatchID{StreamID: protocol.BuildStreamID(12, true), BatchIndex: 13}
	exampleDenom  = protocol.DenomParameters{
		Name: "ueur", MinimumFee: protocol.NewAmount(1), Symbol: "EUR", Decimals: 6, Paused: true,
		FlowLimit: protocol.FlowLimit{WindowSeconds: 2, MaxOutflow: protocol.NewAmount(3), MaxInflow: protocol.NewAmount(4)},
	}
	exampleOperations = []protocol.Operation{
		&protocol.Transfer{Payment: examplePayment, ChannelID: 1, TimeoutHeight: 200},
		&protocol.Send{Payment: examplePayment},
		&protocol.OpenChannel{Ordered: true, FeeDenom: "ukes", Fee: protocol.NewAmount(3)},
		&protocol.Governance{
			Sequence: 1, Action: protocol.ActionRecoverClient, Height: 2,
			Validators: protocol.ValidatorSet{{PublicKey: exampleKey.PublicKey(), Power: 4}},
			Approvals:  []protocol.Approval{{PublicKey: protocol.PublicKey{5}, Signature: protocol.Signature{6}}},
		},
		&protocol.CloseChannel{ChannelID: 300, FeeDenom: "ukes", Fee: protocol.NewAmount(3)},
		&protocol.Governance{Action: protocol.ActionUpgrade, Version: protocol.Version2, Height: 3, UpgradeNetworkID: protocol.Hash{4}},
		&protocol.Governance{Action: protocol.ActionListDenom, Denom: exampleDenom, Supply: protocol.NewAmount(5), SupplyReceiver: protocol.Address{6}},
		&protocol.Governance{Action: protocol.ActionUpdateDenom, Denom: exampleDenom},
		&protocol.Governance{Action: protocol.ActionUpdateLimits, Limits: protocol.NewDefaultLimits()},
		&protocol.Governance{Action: protocol.ActionFreezeClient},
	}
	exampleMessages = []protocol.RelayMessage{
		{Kind: protocol.RelayHeader, Height: 1, Header: []byte{2}},
		{Kind: protocol.RelayEvidence, Height: 1, Header: []byte{2}, ConflictingHeader: []byte{3}},
		{Kind: protocol.RelayReceiveBatch, Height: 1, Batch: exampleBatch, FeeReceiver: protocol.Address{2}, Proof: []byte{3}},
		{Kind: protocol.RelayAcknowledgeBatch, Batch: protocol.BatchHeader{BatchID: exampleBatch.BatchID}, Receipt: protocol.Bitmap{1}, Proof: []byte{2}},
		{Kind: protocol.RelayTimeoutBatch, Batch: protocol.BatchHeader{BatchID: exampleBatch.BatchID}, FeeReceiver: protocol.Address{1}, Proof: []byte{2}},
		{Kind: protocol.RelayPruneReceipts, SendState: protocol.SendState{NextSequence: 3, NextBatchIndex: 2, SettledBelow: 1, ClosedAt: protocol.NeverClosed}},
		{
			Kind: protocol.RelayAcknowledgeBatch, Batch: protocol.BatchHeader{BatchID: sharedBatchID},
			Receipt: protocol.Bitmap{1}, ReceiptCommitment: protocol.Hash{2}, Proof: []byte{3},
		},
	}
	exampleEvents = []protocol.Event{
		&protocol.TransactionsIncluded{Transactions: []protocol.IncludedTransaction{
			{ID: protocol.Hash{1}, Kind: protocol.OperationTransfer, BatchID: exampleBatch.BatchID, PacketIndex: 1023},
		}},
		&protocol.BatchSent{Batch: exampleBatch, Packets: []byte{1}},
		&protocol.BatchReceived{Batch: exampleBatch, ProofHeight: 2, FeeReceiver: protocol.Address{3}, Credited: protocol.Bitmap{1}, Packets: []byte{4}},
		&protocol.BatchSettled{Batch: exampleBatch, ProofHeight: 2, FeeReceiver: protocol.Address{3}, Acknowledged: protocol.Bitmap{0}, Refunded: protocol.Bitmap{1}},
		&protocol.ReceiptsPruned{StreamID: 1, PrunedBelow: 2},
		&protocol.SendsExecuted{Sends: []protocol.ExecutedSend{{ID: protocol.Hash{1}, Sender: protocol.Address{2}, Payment: examplePayment}}},
		&protocol.TransactionsIncluded{Detailed: true, Transactions: []protocol.IncludedTransaction{
			{ID: protocol.Hash{1}, Kind: protocol.OperationTransfer, BatchID: sharedBatchID, PacketIndex: 1023, Fee: protocol.NewAmount(4)},
			{ID: protocol.Hash{2}, Kind: protocol.OperationCloseChannel, ChannelID: 300},
			{ID: protocol.Hash{3}, Kind: protocol.OperationSend},
		}},
		&protocol.ChannelsChanged{Changes: []protocol.ChannelChange{{
			Kind: protocol.ChannelOpened, ChannelID: 1, TransactionID: protocol.Hash{2}, Ordered: true, Opener: protocol.Address{3},
			ClosedAt: protocol.NeverClosed, Denom: "ukes", Fee: protocol.NewAmount(4), Deposit: protocol.NewAmount(5),
		}}},
		&protocol.ValidatorFeesPaid{Payments: []protocol.FeePayment{
			{Receiver: protocol.Address{1}, Coin: protocol.Coin{Denom: "ukes", Amount: protocol.NewAmount(2)}},
		}},
		&protocol.DenomListed{TransactionID: protocol.Hash{1}, Denom: "ueur", Supply: protocol.NewAmount(2), Receiver: protocol.Address{3}},
		&protocol.PaymentsRecorded{Payments: []protocol.RecordedPayment{
			{Sender: protocol.Address{1}, PaymentID: examplePaymentID, TransactionID: protocol.Hash{2}, Kind: protocol.OperationSend},
			{PaymentID: examplePaymentID, Kind: protocol.OperationCancelPayment, Cancel: protocol.CancelPayment{FeeDenom: "ukes", Fee: protocol.NewAmount(6)}},
		}},
		&protocol.BlockSummary{
			Proposer: protocol.Address{1}, ClientHeight: 2, ClientFrozen: true, ClientValidatorsHash: protocol.Hash{3}, GovernanceSequence: 4,
			Supplies: []protocol.DenomSupply{{Denom: "ukes", Total: protocol.NewAmount(7), Escrowed: protocol.NewAmount(6), HeldFees: protocol.NewAmount(1)}},
		},
	}
)

func buildTransaction(operation protocol.Operation) *protocol.Transaction {
	return &protocol.Transaction{LedgerID: "kestrel", Nonce: protocol.Nonce{1}, ValidUntilHeight: 100, Operation: operation}
}

// signExamples returns every operation in every transaction format.
func signExamples(t testing.TB) map[*protocol.Transaction]protocol.SignedTransaction {
	examples := signPaymentExamples(t)
	for _, operation := range exampleOperations {
		version1 := buildTransaction(operation)
		examples[version1] = version1.Sign(exampleKey)
		if governance, ok := operation.(*protocol.Governance); ok {
			bound := *governance
			bound.NetworkID = exampleNetworkID
			operation = &bound
		}
		version2 := buildTransaction(operation)
		version2.NetworkID = exampleNetworkID
		examples[version2] = version2.Sign(exampleKey)
		for _, sequence := range []*protocol.AccountSequence{nil, {Number: 300, ValidFromHeight: 7}} {
			multisig, approvals := buildMultisigTransaction(t, operation, sequence)
			signed, err := multisig.CombineSignatures(approvals[1:])
			require.NoError(t, err)
			examples[multisig] = signed
		}
	}
	return examples
}

func TestChangingAnyByteOfATransactionInvalidatesIt(t *testing.T) {
	for transaction, signed := range signExamples(t) {
		if transaction.Operation.Kind() != protocol.OperationTransfer {
			continue
		}
		for index := range signed {
			altered := protocol.SignedTransaction(bytes.Clone(signed))
			altered[index] ^= 1
			_, err := protocol.DecodeTransaction(altered)
			require.True(t, err != nil || !altered.VerifySignatures(), "byte %d of %x", index, []byte(signed))
		}
	}
}

func TestTransactionsRoundTrip(t *testing.T) {
	for transaction, signed := range signExamples(t) {
		decoded, err := protocol.DecodeTransaction(signed)
		require.NoError(t, err)
		require.Equal(t, *transaction, decoded)
		require.NoError(t, decoded.Operation.Validate())
		require.True(t, signed.VerifySignatures())
		unsigned, err := protocol.DecodeUnsignedTransaction(signed.SignedBytes())
		require.NoError(t, err)
		require.Equal(t, decoded, unsigned)
		if kind := decoded.Operation.Kind(); kind == protocol.OperationTransfer || kind == protocol.OperationSend {
			receiver, memo := signed.GetReceiverAndMemo()
			require.Equal(t, examplePayment.Receiver, receiver)
			require.Equal(t, examplePayment.Memo, string(memo))
		}
	}
}

func TestRelayMessagesRoundTrip(t *testing.T) {
	for _, message := range exampleMessages {
		decoded, err := protocol.DecodeRelayMessage(message.Encode())
		require.NoError(t, err)
		require.Equal(t, message, decoded)
	}
}

func TestEventsRoundTrip(t *testing.T) {
	for _, event := range exampleEvents {
		decoded, err := protocol.DecodeEvent(event.Kind(), protocol.EncodeEvent(event).Body)
		require.NoError(t, err)
		require.Equal(t, event, decoded)
	}
}

func TestASA2025004NonCanonicalTransactionIsRejected(t *testing.T) {
	signed := buildTransaction(exampleOperations[2]).Sign(exampleKey)
	for _, testCase := range []struct{ field, canonical, equivalent string }{
		{"ledger_id", "\x07kestrel", "\x87\x00kestrel"},
		{"valid_until_height", "\x00\x64\x03", "\x00\xe4\x00\x03"},
		{"ordered", "\x01\x00\x04ukes", "\x02\x00\x04ukes"},
		{"fee", "ukes\x01\x03", "ukes\x02\x00\x03"},
		{"encoding", string(signed), string(signed) + "\x00"},
	} {
		_, err := protocol.DecodeTransaction(bytes.Replace(signed, []byte(testCase.canonical), []byte(testCase.equivalent), 1))
		var rejection *protocol.Rejection
		require.ErrorAs(t, err, &rejection, testCase.field)
		require.Equal(t, testCase.field, rejection.Field)
	}
}

func TestASA2025004SignatureDoesNotChangeID(t *testing.T) {
	signed := buildTransaction(exampleOperations[0]).Sign(exampleKey)
	altered := protocol.SignedTransaction(bytes.Clone(signed))
	altered[len(altered)-protocol.SignatureSize] ^= 1
	require.Equal(t, signed.ID(), altered.ID())
	require.False(t, altered.VerifySignatures())
}

func TestBundleLimits(t *testing.T) {
	transactions, err := protocol.SplitBundle(bytes.Repeat([]byte{1, 0}, protocol.MaxBundleTransactions))
	require.NoError(t, err)
	require.Len(t, transactions, protocol.MaxBundleTransactions)
	for expectedError, body := range map[string][]byte{
		"has 0 bytes":                 nil,
		"has 3145729 bytes":           make([]byte, protocol.MaxBundleSize+1),
		"more than 4096 transactions": bytes.Repeat([]byte{1, 0}, protocol.MaxBundleTransactions+1),
		"exceeds the limit of 20480":  protocol.AppendBytes(nil, make([]byte, protocol.MaxTransactionSize+1)),
	} {
		_, err := protocol.SplitBundle(body)
		require.ErrorContains(t, err, expectedError)
	}
}
