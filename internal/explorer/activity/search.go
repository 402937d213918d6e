package activity

import (
	"bytes"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// Payment is a transfer or a send. Ledger, Height, Time and the denom are those of its source.
type Payment struct {
	ID protocol.Hash `json:"id"`
	// State is the latest state that the added blocks show.
	State    client.State `json:"state"`
	Ledger   string       `json:"ledger"`
	Height   uint64       `json:"height"`
	Time     time.Time    `json:"time"`
	Sender   string       `json:"sender"`
	Receiver string       `json:"receiver"`
	protocol.Coin
	Memo string `json:"memo"`
}

// Coverage is the range of a ledger's heights in the index. It is empty if FirstHeight exceeds
// LastHeight.
type Coverage struct {
	Ledger      string `json:"ledger"`
	FirstHeight uint64 `json:"first_height"`
	LastHeight  uint64 `json:"last_height"`
}

// Timeline is the result of a search.
type Timeline struct {
	// Payments is sorted newest first.
	Payments []Payment `json:"payments"`
	// Truncated is set if older payments within Coverage match too.
	Truncated bool        `json:"truncated"`
	Coverage  [2]Coverage `json:"coverage"`
}

// account selects the payments of one address on one ledger. A nil *account selects all payments.
type account struct {
	ledgerID string
	address  protocol.Address
}

func (a *account) matchesSegment(candidate *segment) bool {
	return a == nil || bytes.Contains(candidate.packets, a.address[:])
}

func (a *account) matchesPacket(route protocol.Route, packet *protocol.Packet) bool {
	return a == nil || *a == account{route.SourceID, packet.Sender} || *a == account{route.DestinationID, packet.Receiver}
}

// ListLatest returns the newest limit payments.
func (x *Index) ListLatest(limit int) (Timeline, error) { return x.buildTimeline(nil, limit) }

// SearchAddress returns the newest limit payments from or to address on the ledger ledgerID,
// including transfers to it that are not credited.
func (x *Index) SearchAddress(ledgerID string, address protocol.Address, limit int) (Timeline, error) {
	return x.buildTimeline(&account{ledgerID, address}, limit)
}

func (x *Index) buildTimeline(filter *account, limit int) (Timeline, error) {
	timeline := Timeline{Payments: []Payment{}}
	for ledgerIndex, searched := range x.sources {
		payments, coverage, err := x.searchSource(searched, filter, limit+1)
		if err != nil {
			return Timeline{}, err
		}
		timeline.Payments, timeline.Coverage[ledgerIndex] = append(timeline.Payments, payments...), coverage
	}
	slices.SortStableFunc(timeline.Payments, func(left, right Payment) int { return right.Time.Compare(left.Time) })
	if len(timeline.Payments) > limit {
		timeline.Payments, timeline.Truncated = timeline.Payments[:limit], true
	}
	return timeline, nil
}

// searchSource scans without the mutex, so that a search does not delay AddBlock.
func (x *Index) searchSource(searched *source, filter *account, limit int) (payments []Payment, coverage Coverage, err error) {
	x.mutex.RLock()
	segments := slices.Clone(searched.segments)
	coverage = Coverage{Ledger: searched.route.SourceID, FirstHeight: searched.firstHeight, LastHeight: searched.lastHeight}
	x.mutex.RUnlock()
	for _, candidate := range slices.Backward(segments) {
		if !filter.matchesSegment(candidate) {
			continue
		}
		header := protocol.BatchHeader{BatchID: candidate.batchID, PacketCount: len(candidate.transactionIDs)}
		packets, err := header.DecodePackets(candidate.packets)
		if err != nil {
			return nil, coverage, err
		}
		route := searched.route
		if candidate.kind == protocol.OperationSend {
			route.DestinationID = route.SourceID
		}
		for packetIndex := range slices.Backward(packets) {
			if filter.matchesPacket(route, &packets[packetIndex]) {
				payments = append(payments, x.newPayment(route, candidate, packetIndex, &packets[packetIndex]))
			}
			if len(payments) == limit {
				return payments, coverage, nil
			}
		}
	}
	return payments, coverage, nil
}

func (x *Index) newPayment(route protocol.Route, parent *segment, packetIndex int, packet *protocol.Packet) Payment {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return Payment{
		ID: parent.transactionIDs[packetIndex], State: parent.getState(packetIndex),
		Ledger: route.SourceID, Height: parent.height, Time: parent.time,
		Sender:   protocol.FormatAddress(route.SourceID, packet.Sender),
		Receiver: protocol.FormatAddress(route.DestinationID, packet.Receiver),
		Coin:     protocol.Coin{Denom: packet.Denom, Amount: packet.Amount}, Memo: packet.Memo,
	}
}
