package relaypool

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi/senders"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/protocol"
)

// uploadItem is one header or message on its way into the pool.
type uploadItem struct {
	encoded     protocol.BlockItem
	message     protocol.RelayMessage
	isRequested bool
	progress    uint64
	// relay is set once the item is verified.
	relay *ledger.Relay
	// outcome is nil as long as the item can still be admitted.
	outcome error
}

// verification takes one upload, from a relayer or a peer, through the pool's checks. It holds the
// pool's lock only for lookups and for the final admission.
type verification struct {
	pool              *Pool
	upload            Upload
	parameters        *ledger.Parameters
	wasRequested      func(protocol.RelayKey) bool
	headers, messages []*uploadItem
	// verifiedHeaders holds the upload's valid headers by height, pooled or not.
	verifiedHeaders map[uint64]*uploadItem
	// hasInvalidItem stops the verification of the remaining items.
	hasInvalidItem atomic.Bool
}

// processUpload requires a published state. It calls wasRequested once for each well-formed item.
func (p *Pool) processUpload(ctx context.Context, upload Upload, wasRequested func(protocol.RelayKey) bool) *verification {
	startTime := time.Now()
	run := &verification{
		pool:            p,
		upload:          upload,
		parameters:      p.options.Tip.Latest().State.Parameters(),
		wasRequested:    wasRequested,
		verifiedHeaders: make(map[uint64]*uploadItem),
	}
	run.lookUpMessages()
	for _, encoded := range upload.Headers {
		item := new(uploadItem)
		run.headers = append(run.headers, item)
		run.runTask(ctx, item, func() error { return run.verifyHeader(item, encoded) })
	}
	var group errgroup.Group
	group.SetLimit(senders.CountVerificationSlots())
	for _, item := range run.listPendingMessages() {
		group.Go(func() error {
			run.runTask(ctx, item, func() error { return run.verifyMessage(item) })
			return nil
		})
	}
	_ = group.Wait() // outcomes are in the items
	run.admitMessages()
	p.metrics.recordOutcomes(run, startTime)
	return run
}

func (v *verification) setOutcome(item *uploadItem, outcome error) {
	item.outcome = outcome
	if relayapi.GetStatus(outcome) == relayapi.StatusInvalid {
		v.hasInvalidItem.Store(true)
	}
}

// runTask runs task in the fair queue, and makes its result the outcome of item.
func (v *verification) runTask(ctx context.Context, item *uploadItem, task func() error) {
	item.outcome = relayapi.ErrNotVerified
	if v.hasInvalidItem.Load() {
		return
	}
	// If ctx ends first, the outcome stays relayapi.ErrNotVerified.
	_ = v.pool.queue.RunTask(ctx, v.upload.Sender, v.upload.Priority, func() { v.setOutcome(item, task()) })
}

func (v *verification) listPendingMessages() []*uploadItem {
	return slices.DeleteFunc(slices.Clone(v.messages), func(item *uploadItem) bool { return item.outcome != nil })
}

// lookUpMessages decodes the envelopes, and settles the outcome of every duplicate.
func (v *verification) lookUpMessages() {
	seenKeys := make(map[protocol.RelayKey]bool, len(v.upload.Messages))
	for _, encoded := range v.upload.Messages {
		blockItem, message, err := relayapi.DecodeMessage(encoded)
		item := &uploadItem{encoded: blockItem, message: message}
		if key := item.message.Key(); err == nil && seenKeys[key] {
			err = relayapi.ErrDuplicate
		} else if err == nil {
			seenKeys[key] = true
			item.isRequested = v.wasRequested(key)
			err = v.pool.checkEnvelope(item)
		}
		v.setOutcome(item, err)
		v.messages = append(v.messages, item)
	}
}

// verifyHeader pools a header that is useful alone, and defers one that a pending message needs.
func (v *verification) verifyHeader(item *uploadItem, encoded []byte) error {
	header, err := v.parameters.PrepareHeader(encoded)
	if err != nil {
		return err
	}
	item.isRequested = v.wasRequested(header.Key())
	trusted, err := v.lookUpHeader(header)
	if err != nil {
		return err
	}
	if err := header.VerifyHeaders(trusted); err != nil {
		return err
	}
	item.relay = header

	v.pool.lockAtTip()
	defer v.pool.mutex.Unlock()
	v.verifiedHeaders[header.Message.Height] = item
	if !v.pool.isStandaloneHeaderRequired(header) {
		return relayapi.ErrUnneededHeader
	}
	return v.pool.insertHeader(header)
}

// lookUpHeader returns the set that must have signed header, or the reason to skip it.
func (v *verification) lookUpHeader(header *ledger.Relay) (protocol.ValidatorSet, error) {
	height := header.Message.Height
	v.pool.lockAtTip()
	defer v.pool.mutex.Unlock()
	if pooled := v.pool.headers.findHeight(height); pooled != nil {
		// A block may evict it before this upload's messages are admitted.
		v.verifiedHeaders[height] = &uploadItem{relay: pooled}
	}
	if err := v.pool.checkKey(rankedKey{key: header.Key()}); err != nil {
		return nil, err
	}
	needsHeader := func(item *uploadItem) bool { return item.outcome == nil && item.message.Height == height }
	if !v.pool.isStandaloneHeaderRequired(header) && !slices.ContainsFunc(v.messages, needsHeader) {
		return nil, relayapi.ErrUnneededHeader
	}
	trusted, _ := v.pool.getTrustedSet(height)
	return trusted, nil
}

// messageContext is what the pool contributes to the verification of one message.
type messageContext struct {
	trusted protocol.ValidatorSet // for evidence
	root    protocol.Hash         // for every other kind
	// held is the message of lower rank that occupies the key, or nil.
	held *ledger.Relay
}

// lookUpContext repeats the key lookup, because another upload may have won while item was queued.
func (v *verification) lookUpContext(item *uploadItem) (found messageContext, err error) {
	if err := v.pool.checkEnvelope(item); err != nil {
		return found, err
	}
	v.pool.lockAtTip()
	defer v.pool.mutex.Unlock()
	height := item.message.Height
	if item.message.Kind == protocol.RelayEvidence {
		found.trusted, _ = v.pool.getTrustedSet(height)
		return found, nil
	}
	found.held, _ = v.pool.findByKey(item.message.Key())
	found.root, err = v.pool.findRoot(height)
	if header := v.verifiedHeaders[height]; header != nil && errors.Is(err, counterparty.ErrUnknownHeight) {
		found.root = header.relay.Header().Trailer.ProtocolRoot
		return found, nil
	}
	return found, err
}

func (v *verification) verifyMessage(item *uploadItem) error {
	found, err := v.lookUpContext(item)
	if err != nil {
		return err
	}
	if held := found.held; held != nil && held.Body != nil && bytes.Equal(held.Body.Encoded, item.encoded.Body) {
		// The envelope is copied so that it does not keep the second copy of the body in memory.
		item.relay, err = v.parameters.PrepareEnvelope(bytes.Clone(item.encoded.Envelope), held.Body)
	} else {
		item.relay, err = v.parameters.PrepareRelay(item.encoded.Envelope, item.encoded.Body)
	}
	switch {
	case err != nil:
		return err
	case item.message.Kind == protocol.RelayEvidence:
		return item.relay.VerifyHeaders(found.trusted)
	default:
		return item.relay.VerifyProof(found.root)
	}
}

// admitMessages pools the verified messages in block order, so that consecutive ordered batches
// never pass through the waiting section.
func (v *verification) admitMessages() {
	verified := v.listPendingMessages()
	slices.SortFunc(verified, func(left, right *uploadItem) int { return ledger.CompareRelays(left.relay, right.relay) })
	for _, item := range verified {
		header := v.verifiedHeaders[item.message.Height]
		if header == nil {
			header = new(uploadItem)
		}
		v.pool.lockAtTip()
		item.outcome = v.pool.admitMessage(item.relay, header.relay, item.isRequested)
		v.pool.mutex.Unlock()
		if item.outcome == nil && errors.Is(header.outcome, relayapi.ErrUnneededHeader) {
			header.outcome = nil
		}
		if item.outcome == nil && item.relay.Body != nil {
			v.pool.options.Bodies.AddBatchBody(item.relay.Body)
		}
	}
}
