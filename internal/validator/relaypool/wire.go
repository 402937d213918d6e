package relaypool

import (
	"bytes"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	maxAnnouncedKeys = 8192
	// maxFetchCost keeps a fetch response under the mesh's 16 MiB: a unit of cost is at most 28 KiB,
	// and all headers together are at most 3 MiB.
	maxFetchCost = 384
	maxItemSize  = protocol.MaxEnvelopeSize + protocol.MaxBatchBodySize + 16
)

func getFetchCost(kind protocol.RelayKind) int {
	if kind == protocol.RelayReceiveBatch || kind == protocol.RelayEvidence {
		return maxItemSize/(28<<10) + 1
	}
	return 1
}

// announcement is the payload of peer.TypeRelayAnnouncement.
type announcement struct {
	// height is the announcer's finalized height.
	height uint64
	keys   []rankedKey
}

func appendKey(buffer []byte, key protocol.RelayKey) []byte {
	return protocol.AppendUvarint(protocol.AppendUvarint(append(buffer, byte(key.Kind)), key.StreamID), key.Index)
}

func readKey(reader *protocol.Reader) protocol.RelayKey {
	return protocol.RelayKey{
		Kind:     protocol.RelayKind(reader.ReadUint8("kind")),
		StreamID: reader.ReadUvarint("stream_id"),
		Index:    reader.ReadUvarint("index"),
	}
}

func (a announcement) encode() []byte {
	buffer := protocol.AppendUvarint(protocol.AppendUvarint(nil, a.height), uint64(len(a.keys)))
	for _, announced := range a.keys {
		buffer = protocol.AppendUvarint(appendKey(buffer, announced.key), announced.rank.progress)
		buffer = protocol.AppendUvarint(protocol.AppendBool(buffer, announced.rank.isRequested), announced.sourceHeight)
	}
	return buffer
}

func decodeAnnouncement(encoded []byte) (announcement, error) {
	reader := protocol.NewReader(encoded)
	decoded := announcement{height: reader.ReadUvarint("height")}
	const minKeySize = 6
	for range reader.ReadListCount("keys", maxAnnouncedKeys, minKeySize) {
		decoded.keys = append(decoded.keys, rankedKey{
			key:          readKey(reader),
			rank:         rank{progress: reader.ReadUvarint("progress"), isRequested: reader.ReadBool("requested")},
			sourceHeight: reader.ReadUvarint("source_height"),
		})
	}
	return decoded, reader.Finish()
}

// fetchRequest is the payload of peer.TypeRelayFetch.
type fetchRequest struct {
	keys []protocol.RelayKey
	// knownHeights lists the headers that the requester has pooled. The response carries the other
	// pooled headers that its messages need.
	knownHeights []uint64
}

func (r fetchRequest) encode() []byte {
	buffer := protocol.AppendUvarint(nil, uint64(len(r.keys)))
	for _, key := range r.keys {
		buffer = appendKey(buffer, key)
	}
	buffer = protocol.AppendUvarint(buffer, uint64(len(r.knownHeights)))
	for _, height := range r.knownHeights {
		buffer = protocol.AppendUvarint(buffer, height)
	}
	return buffer
}

func decodeFetchRequest(encoded []byte) (decoded fetchRequest, err error) {
	reader := protocol.NewReader(encoded)
	cost := 0
	for range reader.ReadCount("keys", maxFetchCost) {
		key := readKey(reader)
		decoded.keys = append(decoded.keys, key)
		cost += getFetchCost(key.Kind)
	}
	if cost > maxFetchCost {
		reader.Failf("keys", "cost %d exceeds the limit of %d", cost, maxFetchCost)
	}
	for range reader.ReadCount("known_heights", ledger.MaxBlockHeaders) {
		decoded.knownHeights = append(decoded.knownHeights, reader.ReadUvarint("known_heights"))
	}
	return decoded, reader.Finish()
}

// encodeFetchResponse writes the headers and the messages as two lists in the form of an Upload.
func encodeFetchResponse(headers, messages []*ledger.Relay) []byte {
	size := 16 + len(headers)*protocol.MaxHeaderSize
	for _, message := range messages {
		size += message.Size() + 8
	}
	buffer := protocol.AppendUvarint(make([]byte, 0, size), uint64(len(headers)))
	for _, header := range headers {
		buffer = protocol.AppendBytes(buffer, header.Message.Header)
	}
	buffer = protocol.AppendUvarint(buffer, uint64(len(messages)))
	for _, message := range messages {
		item := message.BuildItem()
		buffer = protocol.AppendBytes(buffer, item.Encode())
	}
	return buffer
}

// decodeFetchResponse copies each element, so that one pooled message does not keep the whole
// response in memory.
func decodeFetchResponse(encoded []byte) (decoded Upload, err error) {
	reader := protocol.NewReader(encoded)
	for range reader.ReadCount("headers", ledger.MaxBlockHeaders) {
		decoded.Headers = append(decoded.Headers, bytes.Clone(reader.ReadBytes("headers", protocol.MaxHeaderSize)))
	}
	for range reader.ReadCount("messages", maxFetchCost) {
		decoded.Messages = append(decoded.Messages, bytes.Clone(reader.ReadBytes("messages", maxItemSize)))
	}
	return decoded, reader.Finish()
}
