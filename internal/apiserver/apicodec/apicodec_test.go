package apicodec

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/protocol"
)

func encodeRepeatedEvent(t testing.TB, event *proofrelayv1.Event, count int) []byte {
	block := &proofrelayv1.BlockEvents{Events: slices.Repeat([]*proofrelayv1.Event{event}, count)}
	encoded, err := proto.Marshal(&proofrelayv1.GetBlockEventsResponse{Blocks: []*proofrelayv1.BlockEvents{block}})
	require.NoError(t, err)
	return encoded
}

func TestListsOfEmptyElementsAreRefusedBeforeAllocation(t *testing.T) {
	for message, encoded := range map[proto.Message][]byte{
		new(proofrelayv1.GetBlockEventsResponse): encodeRepeatedEvent(t, &proofrelayv1.Event{}, 100_000),
		new(proofrelayv1.GetEventBodiesResponse): bytes.Repeat([]byte{0x0a, 0}, 1<<20),
	} {
		alloctest.RequireAtMost(t, alloctest.DefaultFixedBytes, func() {
			require.ErrorContains(t, Unmarshal(encoded, message), "bytes of memory")
		})
	}
}

func TestWideBlockOfTheSmallestEventsDecodes(t *testing.T) {
	smallest := protocol.EncodeEvent(&protocol.BatchReceived{})
	for _, event := range []*proofrelayv1.Event{{Kind: 1, Body: smallest.Body}, {Kind: 1, BodyHash: smallest.BodyHash[:]}} {
		require.NoError(t, Unmarshal(encodeRepeatedEvent(t, event, 300_000), new(proofrelayv1.GetBlockEventsResponse)))
	}
}

func FuzzUnmarshal(f *testing.F) {
	f.Add(encodeRepeatedEvent(f, &proofrelayv1.Event{}, 10), uint16(60_000))
	f.Add(encodeRepeatedEvent(f, &proofrelayv1.Event{Kind: 1, Body: []byte("body")}, 2), uint16(3))
	f.Fuzz(func(t *testing.T, field []byte, repeatCount uint16) {
		encoded := bytes.Repeat(field[:min(len(field), 64)], int(repeatCount))
		// Slices grow by a quarter, so the bytes ever allocated are up to 5 times the bytes retained.
		alloctest.RequireAtMost(t, 6*(FixedOverheadBytes+OverheadPerWireByte*len(encoded)), func() {
			_ = Unmarshal(encoded, new(proofrelayv1.GetBlockEventsResponse))
		})
	})
}

func TestPackedValuesAreCountedWhateverTheirWidth(t *testing.T) {
	decodePage := func(timeoutHeight uint64, batchCount int) error {
		batch := &proofrelayv1.OutgoingBatch{
			TimeoutHeights:    slices.Repeat([]uint64{timeoutHeight}, protocol.MaxBatchPackets),
			TimeoutRunLengths: slices.Repeat([]uint32{1}, protocol.MaxBatchPackets),
		}
		page := &proofrelayv1.ListOutgoingBatchesResponse{Batches: slices.Repeat([]*proofrelayv1.OutgoingBatch{batch}, batchCount)}
		encoded, err := proto.Marshal(page)
		require.NoError(t, err)
		return Unmarshal(encoded, new(proofrelayv1.ListOutgoingBatchesResponse))
	}
	require.NoError(t, decodePage(math.MaxUint64, 129), "a validator's page has at most this many timeouts")
	require.ErrorContains(t, decodePage(1, 1024), "bytes of memory")
}

func TestUncheckedInputCannotExceedTheFixedOverhead(t *testing.T) {
	messageCount := 0
	protoregistry.GlobalFiles.RangeFilesByPackage("proofrelay.v1", func(file protoreflect.FileDescriptor) bool {
		for index := range file.Messages().Len() {
			var empty sizeEstimate
			descriptor := file.Messages().Get(index)
			require.NoError(t, empty.addMessage(nil, descriptor, 0))
			require.LessOrEqual(t, maxUncheckedBytes/2*(empty.byteCount+scalarBytes), FixedOverheadBytes, descriptor.Name())
			messageCount++
		}
		return true
	})
	require.Positive(t, messageCount)
}
