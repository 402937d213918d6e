package mempool

import (
	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/protocol"
)

// A peer.TypeBundle message is a length-prefixed field that is ignored, and the bundle's body. Validators of
// release 0.3.0 send and require that field.

func encodeBundleMessage(body []byte) []byte { return append(protocol.AppendBytes(nil, ""), body...) }

// decodeBundleMessage returns a slice of message, which is empty if message is malformed.
func decodeBundleMessage(message []byte) (body []byte) {
	reader := protocol.NewReader(message)
	reader.ReadBytes("request_boundaries", protocol.MaxBundleTransactions/8)
	if reader.Err() != nil {
		return nil
	}
	return message[len(message)-reader.Len():]
}

const (
	// maxInventoryBundles bounds the memory that a peer's announcements occupy.
	maxInventoryBundles = 32_768
	maxCoreCount        = 4096
)

// inventoryMessage is the payload of a peer.TypeInventory message.
type inventoryMessage struct {
	height uint64
	// coreCount determines how many bytes of bundles that it lacks the sender accepts in a proposal.
	coreCount int
	// isComplete means that references replaces the earlier announcements instead of adding to them.
	isComplete bool
	references []protocol.BodyReference
}

func (m inventoryMessage) encode() []byte {
	buffer := protocol.AppendUvarint(nil, m.height)
	buffer = protocol.AppendUvarint(buffer, uint64(m.coreCount))
	return bodies.AppendBundleReferences(protocol.AppendBool(buffer, m.isComplete), m.references)
}

func decodeInventoryMessage(payload []byte) (inventoryMessage, error) {
	reader := protocol.NewReader(payload)
	message := inventoryMessage{
		height:     reader.ReadUvarint("height"),
		coreCount:  int(min(reader.ReadUvarint("core_count"), maxCoreCount)),
		isComplete: reader.ReadBool("is_complete"),
		references: bodies.ReadBundleReferences(reader, maxInventoryBundles),
	}
	return message, reader.Finish()
}
