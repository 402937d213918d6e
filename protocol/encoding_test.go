package protocol_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

// Each fuzz target checks that its decoder accepts only the bytes that the encoder produces.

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
	exampleOperations = []protocol.Operation{
		&protocol.Transfer{Payment: examplePayment, ChannelID: 1, TimeoutHeight: 200},
		&protocol.Send{Payment: examplePayment},
		&protocol.OpenChannel{Ordered: true, FeeDenom: "ukes", Fee: protocol.NewAmount(3)},
		&protocol.Governance{
			Sequence: 1, Action: protocol.ActionRecoverClient, Height: 2,
			Validators: protocol.ValidatorSet{{PublicKey: protocol.PublicKey{3}, Power: 4}},
			Approvals:  []protocol.Approval{{PublicKey: protocol.PublicKey{5}, Signature: protocol.Signature{6}}},
		},
	}
	exampleMessages = []protocol.RelayMessage{
		{Kind: protocol.RelayHeader, Height: 1, Header: []byte{2}},
		{Kind: protocol.RelayEvidence, Height: 1, Header: []byte{2}, ConflictingHeader: []byte{3}},
		{Kind: protocol.RelayReceiveBatch, Height: 1, Batch: exampleBatch, FeeReceiver: protocol.Address{2}, Proof: []byte{3}},
		{Kind: protocol.RelayAcknowledgeBatch, Batch: protocol.BatchHeader{BatchID: exampleBatch.BatchID}, Receipt: protocol.Bitmap{1}, Proof: []byte{2}},
		{Kind: protocol.RelayTimeoutBatch, Batch: protocol.BatchHeader{BatchID: exampleBatch.BatchID}, FeeReceiver: protocol.Address{1}, Proof: []byte{2}},
		{Kind: protocol.RelayPruneReceipts, SendState: protocol.SendState{NextSequence: 3, NextBatchIndex: 2, SettledBelow: 1, ClosedAt: protocol.NeverClosed}},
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
		&protocol.BlockSummary{
			Proposer: protocol.Address{1}, ClientHeight: 2, ClientFrozen: true, ClientValidatorsHash: protocol.Hash{3}, GovernanceSequence: 4,
			Supplies: []protocol.DenomSupply{{Denom: "ukes", Total: protocol.NewAmount(7), Escrowed: protocol.NewAmount(6), HeldFees: protocol.NewAmount(1)}},
		},
	}
)

func buildTransaction(operation protocol.Operation) *protocol.Transaction {
	return &protocol.Transaction{LedgerID: "kestrel", Nonce: protocol.Nonce{1}, ValidUntilHeight: 100, Operation: operation}
}

func TestTransactionsRoundTrip(t *testing.T) {
	for _, operation := range exampleOperations {
		transaction := buildTransaction(operation)
		signed := transaction.Sign(exampleKey)
		decoded, err := protocol.DecodeTransaction(signed)
		require.NoError(t, err)
		require.Equal(t, *transaction, decoded)
		require.NoError(t, decoded.Operation.Validate())
		require.True(t, signed.VerifySignatures())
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

func FuzzDecodeTransaction(f *testing.F) {
	for _, operation := range exampleOperations {
		f.Add([]byte(buildTransaction(operation).Sign(exampleKey)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if transaction, err := protocol.DecodeTransaction(encoded); err == nil {
			require.Equal(t, protocol.SignedTransaction(encoded).SignedBytes(), transaction.AppendSignedBytes(nil))
			if signer, _ := protocol.SignedTransaction(encoded).GetSignature(0); transaction.Multisig == nil {
				require.Equal(t, transaction.Signer, *signer)
			}
		}
	})
}

func FuzzSplitBundle(f *testing.F) {
	f.Add(protocol.EncodeBundle([][]byte{{1}, make([]byte, 200)}))
	f.Fuzz(func(t *testing.T, body []byte) {
		if transactions, err := protocol.SplitBundle(body); err == nil {
			require.Equal(t, body, protocol.EncodeBundle(transactions))
		}
	})
}

func FuzzDecodePackets(f *testing.F) {
	f.Add(bytes.Repeat(protocol.AppendPacket(nil, &examplePacket), 3), uint8(3))
	f.Fuzz(func(t *testing.T, body []byte, packetCount uint8) {
		packets, err := (&protocol.BatchHeader{PacketCount: int(packetCount)}).DecodePackets(body)
		if err != nil {
			return
		}
		var reencoded []byte
		for index := range packets {
			reencoded = protocol.AppendPacket(reencoded, &packets[index])
		}
		require.Equal(t, string(body), string(reencoded))
	})
}

func FuzzDecodeRelayMessage(f *testing.F) {
	for _, message := range exampleMessages {
		f.Add(message.Encode())
	}
	f.Fuzz(func(t *testing.T, envelope []byte) {
		if message, err := protocol.DecodeRelayMessage(envelope); err == nil {
			require.Equal(t, envelope, message.Encode())
		}
	})
}

func FuzzDecodeBlockItem(f *testing.F) {
	reference := protocol.NewBodyReference([]byte{1})
	for _, item := range []protocol.BlockItem{
		{Kind: protocol.ItemBundle, Body: []byte{1}},
		{Kind: protocol.ItemBundle, Reference: reference},
		{Kind: protocol.ItemKind(protocol.RelayHeader), Envelope: exampleMessages[0].Encode()},
		{Kind: protocol.ItemKind(protocol.RelayReceiveBatch), Envelope: exampleMessages[2].Encode(), Reference: reference},
		{Kind: protocol.ItemTrailer, Envelope: protocol.Trailer{EventsRoot: protocol.Hash{1}}.Encode()},
	} {
		decoded, err := protocol.DecodeBlockItem(item.Encode())
		require.NoError(f, err)
		require.Equal(f, item, decoded)
		f.Add(item.Encode())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if item, err := protocol.DecodeBlockItem(encoded); err == nil {
			require.Equal(t, encoded, item.Encode())
		}
	})
}

func FuzzDecodeEvent(f *testing.F) {
	for _, event := range exampleEvents {
		f.Add(uint8(event.Kind()), protocol.EncodeEvent(event).Body)
	}
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		if event, err := protocol.DecodeEvent(protocol.EventKind(kind), body); err == nil {
			require.Equal(t, body, protocol.EncodeEvent(event).Body)
		}
	})
}

func FuzzDecodeChannelStates(f *testing.F) {
	f.Add(exampleMessages[5].SendState.Encode())
	f.Add(protocol.ReceiveState{PrunedBelow: 1, NextSequence: 200}.Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if state, err := protocol.DecodeSendState(encoded); err == nil {
			require.Equal(t, encoded, state.Encode())
		}
		if state, err := protocol.DecodeReceiveState(encoded); err == nil {
			require.Equal(t, encoded, state.Encode())
		}
	})
}
