package peer

import "fmt"

// MessageType selects the handler, the lane and the size limits of a message. The values are part
// of the wire format.
type MessageType uint8

const (
	// TypeBundle is a one-way message that carries a bundle of user transactions.
	TypeBundle MessageType = iota + 1
	// TypeBodyFetch requests a block item's body by digest.
	TypeBodyFetch
	// TypeRelayAnnouncement is a one-way message that lists relay pool keys.
	TypeRelayAnnouncement
	// TypeRelayFetch requests announced relay messages.
	TypeRelayFetch
	// TypeTipQuery requests a validator's latest finalized height.
	TypeTipQuery
	// TypeHeaderFetch requests signed headers.
	TypeHeaderFetch
	// TypeBlockChunk requests a byte range of a committed block.
	TypeBlockChunk
	// TypeSnapshotChunk requests a byte range of a snapshot.
	TypeSnapshotChunk
	// TypeProposalPreview is a one-way message that lists the items of the sender's next proposal.
	TypeProposalPreview
)

// lane identifies one of the connections between two peers. Separate TCP connections keep a small
// message from waiting behind bulk data, in the send queue and in the kernel's buffers alike.
type lane uint8

const (
	laneControl lane = iota // small messages
	laneBundles             // the continuous stream of bundles
	laneFetch               // large responses
	laneCount
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20
)

// typeSpec holds the fixed properties of a MessageType.
type typeSpec struct {
	name string
	lane lane
	// maxBytes limits a one-way message or a request.
	maxBytes int
	// maxResponseBytes is 0 for a one-way type.
	maxResponseBytes int
}

var typeSpecs = map[MessageType]typeSpec{
	TypeBundle:            {"bundle", laneBundles, 8 * mebibyte, 0},
	TypeBodyFetch:         {"body_fetch", laneFetch, 64 * kibibyte, 16 * mebibyte},
	TypeRelayAnnouncement: {"relay_announcement", laneControl, mebibyte, 0},
	TypeRelayFetch:        {"relay_fetch", laneFetch, mebibyte, 16 * mebibyte},
	TypeTipQuery:          {"tip_query", laneControl, 64 * kibibyte, mebibyte},
	TypeHeaderFetch:       {"header_fetch", laneFetch, 64 * kibibyte, 16 * mebibyte},
	TypeBlockChunk:        {"block_chunk", laneFetch, 64 * kibibyte, 16 * mebibyte},
	TypeProposalPreview:   {"proposal_preview", laneFetch, 16 * mebibyte, 0},
	TypeSnapshotChunk:     {"snapshot_chunk", laneFetch, 64 * kibibyte, 16 * mebibyte},
}

// String returns the name used in logs and metric labels.
func (t MessageType) String() string {
	if spec, ok := typeSpecs[t]; ok {
		return spec.name
	}
	return fmt.Sprintf("unknown(%d)", uint8(t))
}
