package relaypool

import (
	"cmp"
	"errors"

	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/protocol"
)

// rank orders the messages of one key.
type rank struct {
	// progress is defined by ledger.State.CheckRelay.
	progress uint64
	// isRequested means that the relayer offered the key and was asked for it. It breaks ties, so a
	// relayer that skips the offer to be first loses the fee to one that follows the protocol.
	isRequested bool
}

// newRank ignores isRequested for the kinds that pay no fee, where a replacement gains nothing.
func newRank(kind protocol.RelayKind, progress uint64, isRequested bool) rank {
	switch kind {
	case protocol.RelayReceiveBatch:
		return rank{isRequested: isRequested}
	case protocol.RelayAcknowledgeBatch, protocol.RelayTimeoutBatch:
		return rank{progress: progress, isRequested: isRequested}
	case protocol.RelayPruneReceipts:
		return rank{progress: progress}
	default:
		return rank{}
	}
}

func (r rank) isAbove(other rank) bool {
	return r.progress > other.progress || (r.progress == other.progress && r.isRequested && !other.isRequested)
}

// rankedKey is what a relayer or a peer claims about a message before it is verified.
type rankedKey struct {
	key  protocol.RelayKey
	rank rank
	// sourceHeight is the source height of a delivery's batch, and otherwise ignored.
	sourceHeight uint64
}

func describeMessage(message *protocol.RelayMessage, messageRank rank) rankedKey {
	return rankedKey{key: message.Key(), rank: messageRank, sourceHeight: message.Batch.SourceHeight}
}

// checkKey fails unless a valid message that matches claimed would be admitted. It costs a few
// lookups.
func (p *Pool) checkKey(claimed rankedKey) error {
	key := claimed.key
	held, heldRank := p.findByKey(key)
	if held != nil && !claimed.rank.isAbove(heldRank) {
		return relayapi.ErrDuplicate
	}
	if err := p.state.CheckRelayKey(key, claimed.rank.progress); err != nil {
		return err
	}
	switch key.Kind {
	case protocol.RelayHeader:
		return p.checkFreshness(key.Index)
	case protocol.RelayReceiveBatch:
		if reason, found := p.undeliverable.Get(key); found {
			return reason
		}
	case protocol.RelayTimeoutBatch:
		// An acknowledgement is proven at a later height than any timeout of its batch.
		acknowledgementKey := protocol.RelayKey{Kind: protocol.RelayAcknowledgeBatch, StreamID: key.StreamID, Index: key.Index}
		if p.messages.entries[acknowledgementKey] != nil {
			return relayapi.ErrDuplicate
		}
	}
	if held == nil && p.isFull(getSection(key.Kind), claimed.sourceHeight) {
		return relayapi.ErrPoolFull
	}
	return nil
}

// isFull reports whether target has no capacity for another message. A delivery with a recent
// sourceHeight may use the reserve.
func (p *Pool) isFull(target section, sourceHeight uint64) bool {
	var reserve usage
	if target == deliverySection && p.isRecent(sourceHeight) {
		reserve = p.messages.recentReserve
	}
	return p.messages.isFull(target, reserve)
}

func (p *Pool) isRecent(sourceHeight uint64) bool {
	return p.state.Parameters().IsRecent(sourceHeight, p.getNewestHeight())
}

// checkEnvelope is checkKey for an uploaded message, before its body or proof is parsed. It sets
// item.progress. That reads every packet of a settlement's batch, so it takes the lock only afterwards.
func (p *Pool) checkEnvelope(item *uploadItem) (err error) {
	message := &item.message
	if item.progress, err = p.options.Tip.Latest().State.CheckRelayMessage(message); err != nil {
		return err
	}
	p.lockAtTip()
	defer p.mutex.Unlock()
	err = p.checkKey(describeMessage(message, newRank(message.Kind, item.progress, item.isRequested)))
	if err == nil && message.Kind != protocol.RelayEvidence {
		err = p.checkFreshness(message.Height)
	}
	return err
}

// evaluateMessage returns the progress and the section of a message that has an effect.
func (p *Pool) evaluateMessage(relay *ledger.Relay) (progress uint64, target section, err error) {
	progress, err = p.state.CheckRelay(relay)
	switch {
	case !errors.Is(err, channel.ErrAwaitsPredecessor):
		return progress, getSection(relay.Message.Kind), err
	case p.messages.hasDeliverablePredecessor(relay.Key()):
		return 0, deliverySection, nil
	default:
		return 0, waitingSection, nil
	}
}

// admitMessage pools a verified message. header is the verified header of its proof height if the
// upload carried one. Verification runs without the lock, so every check is repeated here.
func (p *Pool) admitMessage(relay, header *ledger.Relay, isRequested bool) error {
	key := relay.Key()
	progress, target, err := p.evaluateMessage(relay)
	if errors.Is(err, channel.ErrExpired) || errors.Is(err, channel.ErrChannelStopped) {
		p.undeliverable.Add(key, err)
	}
	added := &entry{relay: relay, rank: newRank(key.Kind, progress, isRequested), section: target, admittedHeight: p.state.Height()}
	if err := cmp.Or(err, p.checkKey(describeMessage(&relay.Message, added.rank))); err != nil {
		return err
	}
	if p.messages.entries[key] == nil && p.isFull(target, relay.Message.Batch.SourceHeight) {
		return relayapi.ErrPoolFull
	}
	if err = p.checkTrust(relay); header != nil && errors.Is(err, counterparty.ErrUnknownHeight) {
		err = p.insertHeader(header)
	}
	if err != nil {
		return err
	}
	p.messages.putEntry(added)
	if target == deliverySection && p.messages.promoteSuccessors(key) > 0 {
		p.freeRecentReserve()
	}
	return nil
}
