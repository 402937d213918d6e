package protocol_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/protocol"
)

// fuzzEncoding requires that each of examples survives a round trip, that decode accepts only the bytes that
// encode produces, and that it allocates in proportion to its input. It also checks each example cut short, and with one
// byte replaced by the count 1,024, so a plain test run tries a large length in every field.
func fuzzEncoding[V any](f *testing.F, encode func(V) []byte, decode func([]byte) (V, error), examples ...V) {
	check := func(t testing.TB, encoded []byte) {
		var value V
		var err error
		alloctest.RequireBounded(t, len(encoded), func() { value, err = decode(encoded) })
		if err == nil {
			require.Equal(t, string(encoded), string(encode(value)))
		}
	}
	for _, example := range examples {
		encoded := encode(example)
		decoded, err := decode(encoded)
		require.NoError(f, err)
		require.Equal(f, example, decoded)
		f.Add(encoded)
		for index := range encoded {
			check(f, encoded[:index])
			check(f, append(protocol.AppendUvarint(bytes.Clone(encoded[:index]), 1024), encoded[index+1:]...))
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) { check(t, encoded) })
}

func encodeWith[V any](appendValue func([]byte, V) []byte) func(V) []byte {
	return func(value V) []byte { return appendValue(nil, value) }
}

func decodeWith[V any](readValue func(*protocol.Reader) V) func([]byte) (V, error) {
	return func(encoded []byte) (V, error) {
		reader := protocol.NewReader(encoded)
		value := readValue(reader)
		return value, reader.Finish()
	}
}

func FuzzDecodeTransaction(f *testing.F) {
	type decodedTransaction struct {
		protocol.Transaction
		signatures []byte
	}
	var examples []decodedTransaction
	for transaction, signed := range signExamples(f) {
		examples = append(examples, decodedTransaction{*transaction, signed[len(signed.SignedBytes()):]})
	}
	encode := func(value decodedTransaction) []byte {
		return append(value.AppendSignedBytes(nil), value.signatures...)
	}
	fuzzEncoding(f, encode, func(encoded []byte) (value decodedTransaction, err error) {
		if value.Transaction, err = protocol.DecodeTransaction(encoded); err == nil {
			signed := protocol.SignedTransaction(encoded)
			signed.GetSignature(signed.SignatureCount() - 1) // It panics if the decoder left an index out of range.
			value.signatures = encoded[len(signed.SignedBytes()):]
		}
		return value, err
	}, examples...)
}

func FuzzSplitBundle(f *testing.F) {
	f.Add(make([]byte, protocol.MaxBundleTransactions))
	fuzzEncoding(f, protocol.EncodeBundle[protocol.SignedTransaction], protocol.SplitBundle, []protocol.SignedTransaction{{1}, make([]byte, 200)})
}

func FuzzReadPacket(f *testing.F) {
	shared := examplePacket
	shared.InSharedStream = true
	shared.ChannelID = 300
	shared.Sequence = 400
	encode := func(packet protocol.Packet) []byte { return protocol.AppendPacket(nil, &packet) }
	fuzzEncoding(f, encode, decodeWith((*protocol.Reader).ReadPacket), examplePacket, shared, protocol.NewCloseMarker(1, 2))
}

func FuzzDecodeRelayMessage(f *testing.F) {
	encode := func(message protocol.RelayMessage) []byte { return message.Encode() }
	fuzzEncoding(f, encode, protocol.DecodeRelayMessage, exampleMessages...)
}

var exampleTrailer = protocol.Trailer{
	ProtocolRoot: protocol.Hash{1}, BalancesRoot: protocol.Hash{2}, EventsRoot: protocol.Hash{3}, NetworkID: protocol.Hash{4},
	EntriesRoot: protocol.Hash{5}, SetChainHash: protocol.Hash{6}, RecoveryID: protocol.Hash{7},
	ActivationHeight: 8, MaxTransactionsPerSecond: 9,
}

func FuzzReadTrailer(f *testing.F) {
	fuzzEncoding(f, protocol.Trailer.Encode, decodeWith((*protocol.Reader).ReadTrailer), protocol.Trailer{EventsRoot: protocol.Hash{1}}, exampleTrailer)
}

func FuzzDecodeBlockItem(f *testing.F) {
	reference := protocol.NewBodyReference([]byte{1})
	fuzzEncoding(f, func(item protocol.BlockItem) []byte { return item.Encode() }, protocol.DecodeBlockItem, []protocol.BlockItem{
		{Kind: protocol.ItemBundle, Body: []byte{1}},
		{Kind: protocol.ItemBundle, Reference: reference},
		{Kind: protocol.ItemKind(protocol.RelayHeader), Envelope: exampleMessages[0].Encode()},
		{Kind: protocol.ItemKind(protocol.RelayReceiveBatch), Envelope: exampleMessages[2].Encode(), Reference: reference},
		{Kind: protocol.ItemTrailer, Envelope: protocol.Trailer{EventsRoot: protocol.Hash{1}}.Encode()},
		{Kind: protocol.ItemTrailer, Envelope: exampleTrailer.Encode()},
	}...)
}

func FuzzDecodeEvent(f *testing.F) {
	encode := func(event protocol.Event) []byte {
		return append([]byte{byte(event.Kind())}, protocol.EncodeEvent(event).Body...)
	}
	fuzzEncoding(f, encode, func(encoded []byte) (protocol.Event, error) {
		reader := protocol.NewReader(encoded)
		return protocol.DecodeEvent(protocol.EventKind(reader.ReadUint8("kind")), reader.ReadFixed("body", reader.Len()))
	}, exampleEvents...)
}

func FuzzReadEntryProof(f *testing.F) {
	decode := decodeWith(func(reader *protocol.Reader) protocol.EntryProof { return reader.ReadEntryProof("proof") })
	fuzzEncoding(f, encodeWith(protocol.AppendEntryProof), decode, proveExampleEntry(0, 0))
}

func FuzzDecodeLedgerParameters(f *testing.F) {
	example := &protocol.LedgerParameters{Limits: protocol.NewDefaultLimits(), Denoms: []protocol.DenomParameters{exampleDenom, {Name: "a/b"}}}
	fuzzEncoding(f, (*protocol.LedgerParameters).Encode, protocol.DecodeLedgerParameters, example)
}

func FuzzDecodeReceipt(f *testing.F) {
	fuzzEncoding(f,
		func(receipt protocol.Receipt) []byte { return receipt.Encode(sharedBatchID.StreamID) },
		func(encoded []byte) (protocol.Receipt, error) {
			return protocol.DecodeReceipt(sharedBatchID.StreamID, encoded)
		},
		protocol.Receipt{Commitment: protocol.Hash{1}, Credited: protocol.Bitmap{0, 2}})
}

func FuzzDecodeSendState(f *testing.F) {
	fuzzEncoding(f, protocol.SendState.Encode, protocol.DecodeSendState, exampleMessages[5].SendState)
}

func FuzzDecodeReceiveState(f *testing.F) {
	fuzzEncoding(f, protocol.ReceiveState.Encode, protocol.DecodeReceiveState, protocol.ReceiveState{PrunedBelow: 1, NextSequence: 200})
}

func FuzzDecodeChannelState(f *testing.F) {
	fuzzEncoding(f, protocol.ChannelState.Encode, protocol.DecodeChannelState, protocol.ChannelState{NextSequence: 1, ClosedAt: protocol.NeverClosed})
}

func FuzzDecodeChannelEnd(f *testing.F) {
	fuzzEncoding(f, protocol.ChannelEnd.Encode, protocol.DecodeChannelEnd, protocol.ChannelEnd{StreamID: sharedBatchID.StreamID, NextSequence: 1})
}
