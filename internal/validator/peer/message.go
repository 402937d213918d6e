package peer

import (
	"fmt"

	"github.com/proofrelay/proofrelay/protocol"
)

// MessageType selects the handler, the traffic class and the size limits of a message. The values are part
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
	// TypeBundleOrder is a one-way message that lists further bundles of the sender's next proposal.
	TypeBundleOrder
)

// Requests for the history of finalized blocks.
const (
	// TypeEventList requests a block's signed header and the hashes of its events.
	TypeEventList MessageType = iota + 20
	// TypeEventBodies requests consecutive event bodies of a block.
	TypeEventBodies
	// TypeHistoryRanges requests the heights whose events a validator has.
	TypeHistoryRanges
)

// TypePadding is a one-way message that measures the bandwidth. Its receiver discards it. The value 31 is reserved.
const TypePadding MessageType = 30

// The exchange of pooled bundles.
const (
	// TypeInventory is a one-way message that lists bundles of the sender's pool.
	TypeInventory MessageType = iota + 40
	// TypeBundleFetch requests pooled bundles by digest. Unlike TypeBodyFetch, no vote waits for it.
	TypeBundleFetch
)

// TypeGenesisLease has no handler. Validators of release 0.3.0 request it during a rolling upgrade, and accept an error.
const TypeGenesisLease MessageType = 50

// TypePaymentChunk requests consecutive records of the payment log.
const TypePaymentChunk MessageType = 60

// TypeDiskSpace is a one-way message that says whether the sender's free disk space is below its reserve.
const TypeDiskSpace MessageType = 70

// trafficClass identifies one of the connections between two peers. Separate TCP connections keep a small
// message from waiting behind bulk data, in the send queue and in the kernel's buffers alike.
type trafficClass uint8

const (
	classControl trafficClass = iota // small messages
	classBundles                     // the continuous stream of bundles
	classFetch                       // large responses
	classCount
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20
)

// typeSpec holds the fixed properties of a MessageType.
type typeSpec struct {
	name  string
	class trafficClass
	// maxBytes limits a one-way message or a request.
	maxBytes int
	// maxResponseBytes is 0 for a one-way type.
	maxResponseBytes int
}

var typeSpecs = map[MessageType]typeSpec{
	TypeBundle:            {"bundle", classBundles, 8 * mebibyte, 0},
	TypePadding:           {"padding", classFetch, maxPaddingBytes, 0},
	TypeInventory:         {"inventory", classControl, 2 * mebibyte, 0},
	TypeBundleFetch:       {"bundle_fetch", classControl, 16 * kibibyte, kibibyte},
	TypeBodyFetch:         {"body_fetch", classFetch, 64 * kibibyte, 16 * mebibyte},
	TypeRelayAnnouncement: {"relay_announcement", classControl, mebibyte, 0},
	TypeRelayFetch:        {"relay_fetch", classFetch, mebibyte, 16 * mebibyte},
	TypeTipQuery:          {"tip_query", classControl, 64 * kibibyte, mebibyte},
	TypeHeaderFetch:       {"header_fetch", classFetch, 64 * kibibyte, 16 * mebibyte},
	TypeBlockChunk:        {"block_chunk", classFetch, 64 * kibibyte, 16 * mebibyte},
	TypeProposalPreview:   {"proposal_preview", classFetch, 16 * mebibyte, 0},
	TypeEventList:         {"event_list", classFetch, kibibyte, 16 * mebibyte},
	TypeEventBodies:       {"event_bodies", classFetch, kibibyte, 16 * mebibyte},
	TypeHistoryRanges:     {"history_ranges", classFetch, kibibyte, 64 * kibibyte},
	TypeGenesisLease:      {"genesis_lease", classFetch, kibibyte, kibibyte},
	TypeDiskSpace:         {"disk_space", classControl, kibibyte, 0},
	TypeBundleOrder:       {"bundle_order", classBundles, 2 * mebibyte, 0},
	TypePaymentChunk:      {"payment_chunk", classFetch, kibibyte, 4 * mebibyte},
	TypeSnapshotChunk:     {"snapshot_chunk", classFetch, 64 * kibibyte, 16 * mebibyte},
}

// String returns the name used in logs and metric labels.
func (t MessageType) String() string {
	if spec, ok := typeSpecs[t]; ok {
		return spec.name
	}
	return fmt.Sprintf("unknown(%d)", uint8(t))
}

// getMinVersion returns the handshake version of the first supported release that knows the type. An older
// release would close the connection on it.
func (t MessageType) getMinVersion() protocol.Version {
	if t > TypeGenesisLease {
		return protocol.Version4
	}
	return protocol.Version3
}
