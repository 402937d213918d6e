package layout

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/protocol"
)

func buildEvent(kind protocol.EventKind, body []byte) protocol.EncodedEvent {
	return protocol.EncodedEvent{Kind: kind, BodyHash: protocol.HashBytes(body), Body: body}
}

func TestKindIsCompressedOnlyWhileItsBodiesHalve(t *testing.T) {
	repeated := bytes.Repeat([]byte("memo"), 1000)
	random := make([]byte, len(repeated))
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	events := []protocol.EncodedEvent{
		buildEvent(protocol.EventSendsExecuted, repeated), buildEvent(protocol.EventSendsExecuted, random),
		buildEvent(protocol.EventSendsExecuted, repeated), buildEvent(protocol.EventPaymentsRecorded, repeated),
	}
	record, err := EncodeRecord(5, []byte("header"), events, nil)
	require.NoError(t, err)
	extent := Extent{Offset: -int64(len(record.Head)), HeadSize: int64(len(record.Head)), BodiesSize: int64(len(record.Bodies))}
	head, err := DecodeHead(record.Head, 5, extent)
	require.NoError(t, err)
	for index, isCompressed := range []bool{true, false, false, true} {
		offset, size := head.LocateBody(extent, index)
		require.Equal(t, isCompressed, size < int64(len(repeated)), "event %d", index)
		body, err := DecodeBody(record.Bodies[offset:][:size], head.Events[index])
		require.NoError(t, err)
		require.Equal(t, events[index].Body, body)
	}
}

// The expected bytes follow docs/archive-format.md. Changing them needs a new format version.
func TestEncodingOfVersion1IsFixed(t *testing.T) {
	event := buildEvent(protocol.EventBlockSummary, []byte("body"))
	entriesHash := protocol.Hash{7}
	record, err := EncodeRecord(129, []byte("header"), []protocol.EncodedEvent{event}, []protocol.Hash{entriesHash})
	require.NoError(t, err)
	content := "\x81\x01\x06header\x01\x07" + string(event.BodyHash[:]) + string(entriesHash[:]) + "\x04\x04\x00\x00"
	require.Equal(t, Record{Head: appendChecksum([]byte(content)), Bodies: []byte("body")}, record)

	table := Table{FirstHeight: 129, Extents: [SegmentBlocks]Extent{{Offset: TableSize, HeadSize: 2, BodiesSize: 3}}}
	require.Equal(t, "PRA1\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x00\x81"+"\x00\x00\x00\x00\x00\x00\x08\x10\x00\x00\x00\x02\x00\x00\x00\x03", string(table.Encode()[:32]))
	require.Equal(t, "segments/000002/000002000001.segment", Blocks.FormatSegmentName(2_000_100, SealedSuffix))
	name, offset := AccumulatorTree.LocateNode(6, 16385)
	require.Equal(t, "accumulator/6/000001.hashes", name)
	require.EqualValues(t, protocol.HashSize, offset)
}

func appendChecksum(content []byte) []byte {
	return binary.BigEndian.AppendUint32(bytes.Clone(content), crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli)))
}

func FuzzDecodeHead(f *testing.F) {
	record, err := EncodeRecord(5, []byte("header"), []protocol.EncodedEvent{buildEvent(protocol.EventBlockSummary, []byte("body"))}, nil)
	require.NoError(f, err)
	f.Add(record.Head[:len(record.Head)-crc32.Size], uint32(len(record.Bodies)))
	f.Fuzz(func(t *testing.T, content []byte, bodiesSize uint32) {
		encoded := appendChecksum(content)
		extent := Extent{HeadSize: int64(len(encoded)), BodiesSize: int64(bodiesSize)}
		alloctest.RequireBounded(t, len(encoded), func() { _, _ = DecodeHead(encoded, 5, extent) })
		head, err := DecodeHead(encoded, 5, extent)
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		for index, event := range head.Events {
			offset, size := head.LocateBody(extent, index)
			require.True(t, offset >= extent.HeadSize && size > 0 && offset+size <= extent.GetEnd() && event.BodySize <= MaxBodySize)
		}
	})
}
