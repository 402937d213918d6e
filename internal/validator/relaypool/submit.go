package relaypool

import (
	"context"
	"slices"

	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi/senders"
	"github.com/proofrelay/proofrelay/protocol"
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
// otherwise an error for relayapi.GetStatus and relayapi.GetReason.
type Results struct {
	Headers, Messages []error
	// Progress has, for each message, the result of ledger.State.CheckRelayMessage.
	Progress []uint64
}

// SubmitUpload verifies a relayer's upload, pools what is useful and announces it to the peers.
func (p *Pool) SubmitUpload(ctx context.Context, upload Upload) (Results, error) {
	if !p.hasState() {
		return Results{}, ErrNotReady
	}
	run := p.processUpload(ctx, upload, upload.Sender.ConsumeRequest)
	updateSender(upload, run)
	if p.gossip != nil {
		p.gossip.announceKeys(run.listAdmittedKeys())
	}
	results := Results{Headers: listOutcomes(run.headers), Messages: listOutcomes(run.messages)}
	for _, item := range run.messages {
		results.Progress = append(results.Progress, item.progress)
	}
	return results, nil
}

// updateSender rewards or penalizes the sender of a finished upload.
func updateSender(upload Upload, run *verification) {
	for _, item := range run.messages {
		switch status := relayapi.GetStatus(item.outcome); {
		case item.isRequested && status == relayapi.StatusAccepted:
			upload.Sender.RecordDelivery()
		case item.isRequested && status == relayapi.StatusRetry:
			upload.Sender.RecordRequest(item.message.Key())
		}
	}
	offerable := relayapi.SelectOfferable(run.headers, run.messages)
	switch {
	case run.hasInvalidItem.Load():
		upload.Sender.Penalize(senders.InvalidPenalty)
	case upload.Priority != senders.PriorityLow && slices.ContainsFunc(offerable, isRejectedUnsolicited):
		// An upload at PriorityLow has already been throttled.
		upload.Sender.Penalize(senders.UnsolicitedPenalty)
	}
}

func isRejectedUnsolicited(item *uploadItem) bool { return !item.isRequested && item.outcome != nil }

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
