package peersync

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// eventLeafSize is the size of an event's kind and body hash.
const eventLeafSize = 1 + protocol.HashSize

// maxHistoryRanges keeps an answer within the limit of peer.TypeHistoryRanges.
const maxHistoryRanges = 2048

func (s *Server) serveHistoryRanges(context.Context, peer.ID, []byte) ([]byte, error) {
	retained := s.Store.GetHistoryRanges()
	return encodeHistoryRanges(retained[max(len(retained)-maxHistoryRanges, 0):]), nil
}

func encodeHistoryRanges(retained eventlog.Ranges) []byte {
	encoded := protocol.AppendUvarint(nil, uint64(len(retained)))
	for _, heights := range retained {
		encoded = protocol.AppendUvarint(protocol.AppendUvarint(encoded, heights.First), heights.Last)
	}
	return encoded
}

func decodeHistoryRanges(encoded []byte) (eventlog.Ranges, error) {
	const minRangeSize = 2
	reader := protocol.NewReader(encoded)
	retained := make(eventlog.Ranges, reader.ReadListCount("ranges", maxHistoryRanges, minRangeSize))
	for index := range retained {
		heights := eventlog.HeightRange{First: reader.ReadUvarint("first_height"), Last: reader.ReadUvarint("last_height")}
		if heights.First == 0 || heights.IsEmpty() || (index > 0 && heights.First-1 <= retained[index-1].Last) {
			reader.Failf("ranges", "has heights %d to %d, expected ascending, separate ranges", heights.First, heights.Last)
			break
		}
		retained[index] = heights
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return retained, nil
}

// FetchHistoryRanges downloads the heights whose events the peer claims to have.
func (s Source) FetchHistoryRanges(ctx context.Context) (eventlog.Ranges, error) {
	response, err := s.sendRequest(ctx, peer.TypeHistoryRanges, chunkRequest{})
	if err != nil {
		return nil, err
	}
	return decodeHistoryRanges(response)
}

// serveEventList returns the signed header at the requested height, and its events without bodies.
func (s *Server) serveEventList(_ context.Context, _ peer.ID, payload []byte) ([]byte, error) {
	request, err := decodeChunkRequest(payload)
	if err != nil {
		return nil, err
	}
	events, err := s.Store.ListEvents(request.height)
	if err != nil {
		return nil, err
	}
	header, err := s.Store.GetSignedHeader(request.height)
	if err != nil {
		return nil, err
	}
	response := slices.Grow(protocol.AppendBytes(nil, header), eventLeafSize*len(events))
	for _, event := range events {
		response = append(append(response, byte(event.Kind)), event.BodyHash[:]...)
	}
	return response, nil
}

func decodeEventList(encoded []byte) (header []byte, events []protocol.EncodedEvent, err error) {
	reader := protocol.NewReader(encoded)
	header = reader.ReadBytes("header", len(encoded))
	events = make([]protocol.EncodedEvent, reader.Len()/eventLeafSize)
	for index := range events {
		events[index].Kind = protocol.EventKind(reader.ReadUint8("kind"))
		events[index].BodyHash = reader.ReadHash("body_hash")
	}
	return header, events, reader.Finish()
}

// FetchEventList downloads the encoded header at height, and its events without bodies.
func (s Source) FetchEventList(ctx context.Context, height uint64) (header []byte, events []protocol.EncodedEvent, err error) {
	response, err := s.sendRequest(ctx, peer.TypeEventList, chunkRequest{height: height})
	if err != nil {
		return nil, nil, err
	}
	return decodeEventList(response)
}

// serveEventBodies returns consecutive bodies from the requested event index, up to the one that passes chunkBytes.
func (s *Server) serveEventBodies(_ context.Context, _ peer.ID, payload []byte) ([]byte, error) {
	request, err := decodeChunkRequest(payload)
	if err != nil {
		return nil, err
	}
	events, err := s.Store.ListEvents(request.height)
	if err != nil {
		return nil, err
	}
	var eventIndexes []int
	byteCount := 0
	for index := int(request.index); index < len(events) && byteCount < chunkBytes; index++ {
		eventIndexes = append(eventIndexes, index)
		byteCount += eventLeafSize + int(events[index].BodySize)
	}
	bodies, err := s.Store.ReadEventBodies(request.height, eventIndexes)
	if err != nil {
		return nil, err
	}
	response := make([]byte, 0, byteCount)
	for _, body := range bodies {
		response = protocol.AppendBytes(response, body)
	}
	return response, nil
}

// FetchEventBodies downloads the missing bodies of events, which are those of the block at height with
// verified hashes. It checks each response before it requests the next, so a peer cannot make it
// accumulate unverified bytes. After an error, another peer can continue.
func (s Source) FetchEventBodies(ctx context.Context, height uint64, events []protocol.EncodedEvent) error {
	reader := protocol.NewReader(nil)
	for index := range events {
		if events[index].Body != nil {
			continue
		}
		if reader.Len() == 0 {
			response, err := s.sendRequest(ctx, peer.TypeEventBodies, chunkRequest{height, uint64(index)})
			if err != nil {
				return err
			}
			reader = protocol.NewReader(response)
		}
		body := reader.ReadBytes("body", reader.Len())
		if protocol.HashBytes(body) != events[index].BodyHash {
			return fmt.Errorf("body of event %d at height %d does not match its hash", index, height)
		}
		events[index].Body = bytes.Clone(body) // The response may have any amount of padding after it.
	}
	return nil
}
