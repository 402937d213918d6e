package relaypool

import (
	"context"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/validator/relaypool/senders"
	"github.com/proofrelay/proofrelay/protocol"
)

// How long a connection keeps senders.PriorityLow.
const (
	invalidPenalty     = time.Minute
	unrequestedPenalty = 5 * time.Second
)

// Upload is one request's worth of relay data.
type Upload struct {
	Sender   *senders.Sender
	Priority senders.Priority
	// Headers are encoded lightclient.Header values, by ascending height.
	Headers [][]byte
	// Messages are encoded protocol.BlockItem values with inline bodies. The pool keeps the slices,
	// so each should have its own allocation.
	Messages [][]byte
}

// Results holds the outcome of each header and message of an Upload: nil if it was pooled, and
// otherwise an error for GetStatus and GetReason.
type Results struct {
	Headers, Messages []error
}

// SubmitUpload verifies a relayer's upload, pools what is useful and announces it to the peers.
func (p *Pool) SubmitUpload(ctx context.Context, upload Upload) (Results, error) {
	if p.options.Tip.Latest() == nil {
		return Results{}, ErrNotReady
	}
	run := p.processUpload(ctx, upload, upload.Sender.ConsumeRequest)
	updateSender(upload, run)
	if p.gossip != nil {
		p.gossip.announceKeys(run.listAdmittedKeys())
	}
	return Results{Headers: listOutcomes(run.headers), Messages: listOutcomes(run.messages)}, nil
}

// updateSender rewards or penalizes the sender of a finished upload.
func updateSender(upload Upload, run *verification) {
	for _, item := range run.messages {
		switch status := GetStatus(item.outcome); {
		case item.isRequested && status == StatusAccepted:
			upload.Sender.RecordDelivery()
		case item.isRequested && status == StatusRetry:
			upload.Sender.RecordRequest(item.message.Key())
		}
	}
	// Headers need no offer of their own when they accompany messages.
	offerable := run.messages
	if len(offerable) == 0 {
		offerable = run.headers
	}
	switch {
	case run.hasInvalidItem.Load():
		upload.Sender.Penalize(invalidPenalty)
	case upload.Priority != senders.PriorityLow && slices.ContainsFunc(offerable, isUnrequestedWaste):
		// An upload at PriorityLow has already been throttled.
		upload.Sender.Penalize(unrequestedPenalty)
	}
}

func isUnrequestedWaste(item *uploadItem) bool { return !item.isRequested && item.outcome != nil }

func listOutcomes(items []*uploadItem) []error {
	outcomes := make([]error, len(items))
	for index, item := range items {
		outcomes[index] = item.outcome
	}
	return outcomes
}

func (v *verification) listAdmittedKeys() (keys []protocol.RelayKey) {
	for _, item := range slices.Concat(v.headers, v.messages) {
		if item.outcome == nil {
			keys = append(keys, item.relay.Key())
		}
	}
	return keys
}
