package tracker

import (
	"fmt"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/protocol"
)

type packetState uint8

const (
	// stateUntracked is a packet of another client.
	stateUntracked packetState = iota
	stateSaved
	stateCredited
	stateAcknowledged
	stateRefunded
)

func (s packetState) String() string {
	return [...]string{"untracked", "saved", "credited", "acknowledged", "refunded"}[s]
}

type packet struct {
	Record
	id            protocol.Hash
	timeoutHeight uint64
	state         packetState
}

// batch holds the tracked packets of one batch until all of them are settled.
type batch struct {
	// packets is indexed like the batch, and ends with the last tracked packet.
	packets        []packet
	unsettledCount int
	savedAt        time.Time
	history        *History
	// bodyDigest covers the packets as the source committed them.
	bodyDigest uint64
}

func (b *batch) hasSavedPacket() bool {
	return slices.ContainsFunc(b.packets, func(entry packet) bool { return entry.state == stateSaved })
}

func (d *direction) addPacket(included *protocol.IncludedTransaction, record Record, savedAt time.Time, saved Step) {
	tracked := d.batches[included.BatchID]
	if tracked == nil {
		tracked = &batch{savedAt: savedAt, history: &History{Saved: saved}}
		d.batches[included.BatchID] = tracked
	}
	if missingCount := included.PacketIndex + 1 - len(tracked.packets); missingCount > 0 {
		tracked.packets = append(tracked.packets, make([]packet, missingCount)...)
	}
	tracked.packets[included.PacketIndex] = packet{Record: record, id: included.ID, state: stateSaved}
	tracked.unsettledCount++
}

func (d *direction) describeBatch(id protocol.BatchID) string {
	return fmt.Sprintf("%s stream %d batch %d", d.getSourceID(), id.StreamID, id.BatchIndex)
}

// applySent checks that each committed packet is the one that its sender signed.
func (t *Tracker) applySent(source *direction, block *follower.ObservedBlock, event *protocol.BatchSent) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	id := event.Batch.BatchID
	var packets []packet
	if tracked := source.batches[id]; tracked != nil {
		tracked.bodyDigest = digestBody(event.Packets)
		packets = tracked.packets
	} else if !t.isOnlySender {
		return
	}
	err := event.Batch.ScanPackets(event.Packets, func(index int, sent protocol.Packet, encoded []byte) {
		switch isTracked := index < len(packets) && packets[index].state != stateUntracked; {
		case isTracked && packets[index].PacketDigest != DigestPacket(sent):
			t.violations.Addf("P1", "%s packet %d, saved at height %d as %x, differs from the signed transfer",
				source.describeBatch(id), index, block.Height(), encoded)
		case isTracked:
			packets[index].timeoutHeight = sent.TimeoutHeight
		case !t.isOnlySender:
		case sent.IsCloseMarker() || slices.Contains(t.otherSenders, sent.Sender):
			source.mixedBatches[id] = true
		default:
			t.violations.Addf("P2", "%s packet %d, saved at height %d as %x, was never signed, or was already saved or finally rejected",
				source.describeBatch(id), index, block.Height(), encoded)
		}
	})
	if err != nil {
		t.violations.Addf("P1", "%s, saved at height %d, is malformed: %v", source.describeBatch(id), block.Height(), err)
	}
}

// transition is a change of state that an event applies to the packets of a bitmap.
type transition struct {
	batchID  protocol.BatchID
	packets  protocol.Bitmap
	from, to packetState
}

// applyTransition calls visit for each tracked packet that makes change legally.
func (t *Tracker) applyTransition(source *direction, block *follower.ObservedBlock, change transition, visit func(*packet, *GroupResult)) {
	tracked := source.batches[change.batchID]
	for index := range tracked.packets {
		entry := &tracked.packets[index]
		switch {
		case entry.state == stateUntracked || !change.packets.IsSet(index):
		case entry.state != change.from:
			t.violations.Addf("P2", "%s packet %d was %s at height %d, but its state was %s, expected %s",
				source.describeBatch(change.batchID), index, change.to, block.Height(), entry.state, change.from)
		default:
			entry.state = change.to
			visit(entry, t.getGroup(source.sourceIndex, &entry.Record))
		}
	}
}

// findSentBatch returns the tracked batch that block has credited or settled, as action says, or nil.
func (t *Tracker) findSentBatch(source *direction, block *follower.ObservedBlock, id protocol.BatchID, action string) *batch {
	tracked := source.batches[id]
	if tracked == nil && t.isOnlySender && !source.mixedBatches[id] {
		t.violations.Addf("P2", "%s was %s at height %d, but was never sent or is already settled", source.describeBatch(id), action, block.Height())
	}
	return tracked
}

func (t *Tracker) applyReceived(source *direction, block *follower.ObservedBlock, event *protocol.BatchReceived) {
	if event.Credited.Count() == 0 {
		return // An ordered stream takes a batch also after all of its packets are refunded.
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	id := event.Batch.BatchID
	tracked := t.findSentBatch(source, block, id, "credited")
	if tracked == nil {
		return
	}
	if digestBody(event.Packets) != tracked.bodyDigest {
		t.violations.Addf("P5", "%s was credited at height %d with packets that differ from the signed transfers", source.describeBatch(id), block.Height())
	}
	seenOffset := block.SeenAt.Sub(t.start)
	tracked.history.Credited = t.describeStep(block)
	t.applyTransition(source, block, transition{id, event.Credited, stateSaved, stateCredited}, func(entry *packet, group *GroupResult) {
		record := &entry.Record
		if record.walletID == 0 {
			t.recordCredit(group, record, seenOffset)
			t.rankCredit(Credit{
				ID: entry.id, SourceIndex: source.sourceIndex, ScheduledOffset: record.Offset, VerifiedOffset: seenOffset, History: tracked.history,
			})
		} else if sender := t.wallets[record.walletID]; sender != nil {
			sender.history = tracked.history
		}
		t.recordOutcome(record, Outcome{Kind: OutcomeCredited, Height: block.Height()})
		t.recordRecovery(tracked, block.SeenAt)
		if record.Voucher.Amount > 0 {
			t.listener.HandleCredit(source.sourceIndex, record.Voucher)
		}
	})
}

func (t *Tracker) applySettled(source *direction, block *follower.ObservedBlock, event *protocol.BatchSettled) {
	if event.Acknowledged.Count()+event.Refunded.Count() == 0 {
		return // This is the proof of an empty receipt.
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	id := event.Batch.BatchID
	tracked := t.findSentBatch(source, block, id, "settled")
	if tracked == nil {
		return
	}
	if event.Acknowledged.Count() > 0 {
		tracked.history.Acknowledged = t.describeStep(block)
	}
	t.applyTransition(source, block, transition{id, event.Acknowledged, stateCredited, stateAcknowledged}, func(_ *packet, group *GroupResult) {
		group.Credited++
		tracked.unsettledCount--
	})
	t.applyTransition(source, block, transition{id, event.Refunded, stateSaved, stateRefunded}, func(entry *packet, group *GroupResult) {
		if timeoutTime, hasTimedOut := t.directions[1-source.sourceIndex].commitTimes[entry.timeoutHeight]; hasTimedOut {
			if entry.walletID == 0 {
				group.RefundLatency.Record(block.SeenAt.Sub(timeoutTime))
			} else if sender := t.wallets[entry.walletID]; sender != nil {
				sender.timeoutTime = timeoutTime
			}
		}
		t.recordOutcome(&entry.Record, Outcome{Kind: OutcomeRefunded, Height: block.Height()})
		group.Refunded++
		tracked.unsettledCount--
		t.recordRecovery(tracked, block.SeenAt)
	})

	if tracked.unsettledCount == 0 {
		delete(source.batches, id)
	}
}

// recordCredit notes that the sender of record verified its credit at creditOffset.
func (t *Tracker) recordCredit(group *GroupResult, record *Record, creditOffset time.Duration) {
	latency := creditOffset - record.Offset
	group.CreditLatency.Record(latency)
	if latency > slowCreditLatency {
		t.slowCreditOffsets[creditOffset.Round(slowCreditResolution)] = struct{}{}
	}
}

// recordRecovery notes that a packet of tracked had no outcome until outcomeTime.
func (t *Tracker) recordRecovery(tracked *batch, outcomeTime time.Time) {
	if tracked.savedAt.Before(t.faultsEnd) {
		t.recovery = max(t.recovery, outcomeTime.Sub(t.faultsEnd))
	}
}
