package relayproxy

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi/senders"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/internal/relayer/transport"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/protocol"
)

// unknownProgress is the claim for a settlement, whose progress only a validator can compute. It makes
// the validator ask for the message, and then report the true value.
const unknownProgress = math.MaxUint64

// headerChain is the verified headers of one upload.
type headerChain struct {
	encoded [][]byte
	digest  protocol.Hash
	size    int
}

// verifiedItem is a header or message that the gateway forwards. It is immutable.
type verifiedItem struct {
	key          protocol.RelayKey
	proofHeight  uint64
	sourceHeight uint64
	// encoded is nil for a header, which is the last of headers.
	encoded []byte
	headers *headerChain
}

// validatorAnswer is the result of one attempt to forward an item.
type validatorAnswer struct {
	// result is nil until the first answer.
	result *proofrelayv1.RelayResult
	// isConclusive means that no other upload with the item's key and progress would have achieved more: the validator
	// has such a message, needs none, or has no capacity for one.
	isConclusive bool
}

// forwardedItem is an item with the latest validator's answer. The table's mutex guards its own fields.
type forwardedItem struct {
	verifiedItem
	validatorAnswer
	progress    uint64
	receiveTime time.Time
	// followsInconclusive means that the item replaced one without a conclusive answer.
	followsInconclusive bool
	// sendTime is the start of the latest attempt.
	sendTime   time.Time
	isInFlight bool
}

// forwardedTable holds the best verified item of each key, so that the gateway can offer it to another
// validator without another upload.
type forwardedTable struct {
	mutex    sync.Mutex
	items    *boundedTable[protocol.RelayKey, *forwardedItem]
	requests senders.RequestSchedule
	// A validator's pool holds a larger backlog than items does. If the gateway asked for an evicted delivery at once, its
	// upload would evict the next one, without end. pooledUntil therefore has the time until which it counts as pooled.
	pooledUntil *boundedTable[protocol.RelayKey, time.Time]
}

// newForwardedTable returns the table of a ledger with blockInterval. A validator that falsely accepts a delivery which is
// then evicted delays it by that much.
func newForwardedTable(blockInterval time.Duration) *forwardedTable {
	table := &forwardedTable{
		items:       newBoundedTable[protocol.RelayKey, *forwardedItem](),
		requests:    senders.NewRequestSchedule(),
		pooledUntil: newBoundedTable[protocol.RelayKey, time.Time](),
	}
	table.items.onOverflow = func(item *forwardedItem) {
		if item.key.Kind == protocol.RelayReceiveBatch && isPooled(item.result) {
			table.pooledUntil.storeValue(item.key, time.Now().Add(blockInterval), 0)
		}
	}
	return table
}

// beginAttempt returns the offer for item. It requires the table's mutex.
func (f *forwardedItem) beginAttempt(now time.Time) plan.Task {
	f.sendTime = now
	f.isInFlight = true
	return plan.Task{Key: f.key, Progress: f.progress, Batch: &plan.Batch{SourceHeight: f.sourceHeight, BodySize: len(f.encoded)}}
}

// forwardItems offers items to the next validator and uploads those that it lacks. tasks are the results of
// beginAttempt. It stores and returns the validator's answers.
func (p *Proxy) forwardItems(items []*forwardedItem, tasks []plan.Task) []validatorAnswer {
	results, err := callUpstream(p, upstream.Request[[]validatorAnswer]{
		Timing:    endpoints.Timing{Latency: &p.uploadLatency, Size: transport.EstimateSize(tasks...)},
		Preferred: p.targets.selectNext("uploads"),
		Send: func(ctx context.Context, endpoint *upstream.Endpoint) ([]validatorAnswer, error) {
			return sendItems(ctx, endpoint, items, tasks)
		},
	})
	if err != nil {
		results = slices.Repeat([]validatorAnswer{{result: relayapi.ConvertOutcome(relayapi.ErrNotVerified)}}, len(items))
	}
	p.forwarded.mutex.Lock()
	defer p.forwarded.mutex.Unlock()
	for index, item := range items {
		item.validatorAnswer = results[index]
		item.isInFlight = false
		if progress := item.result.GetProgress(); progress > 0 {
			item.progress = progress
		}
	}
	return results
}

func sendItems(ctx context.Context, endpoint *upstream.Endpoint, items []*forwardedItem, tasks []plan.Task) ([]validatorAnswer, error) {
	var answers []*proofrelayv1.OfferAnswer
	// With its header, an upload can have one item more than an offer.
	for chunk := range slices.Chunk(tasks, apilimits.MaxRelayListLength) {
		chunkAnswers, err := transport.Offer(ctx, endpoint, chunk)
		if err != nil {
			return nil, err
		}
		answers = append(answers, chunkAnswers...)
	}
	results := make([]validatorAnswer, len(items))
	// The items of one chain arrived in one upload, so they fit one.
	missingIndexes := make(map[*headerChain][]int)
	for index, answer := range answers {
		switch answer.GetStatus() {
		case proofrelayv1.OfferStatus_OFFER_STATUS_MISSING:
			missingIndexes[items[index].headers] = append(missingIndexes[items[index].headers], index)
		case proofrelayv1.OfferStatus_OFFER_STATUS_KNOWN:
			results[index] = newUploadAnswer(relayapi.ConvertOutcome(relayapi.ErrDuplicate))
		default:
			// A shorter delay means that the validator has just asked another sender.
			isPoolFull := time.Duration(answer.GetRetryAfterMs())*time.Millisecond > senders.MaxOfferDelay
			results[index] = validatorAnswer{result: relayapi.ConvertOutcome(relayapi.ErrPoolFull), isConclusive: isPoolFull}
		}
	}
	for headers, indexes := range missingIndexes {
		request := &proofrelayv1.SubmitRelayRequest{Headers: headers.encoded}
		for _, index := range indexes {
			if encoded := items[index].encoded; encoded != nil {
				request.Messages = append(request.Messages, encoded)
			}
		}
		response, err := transport.Upload(ctx, endpoint, request)
		if err != nil {
			return nil, err
		}
		messageResults := response.GetMessageResults()
		for _, index := range indexes {
			if items[index].encoded == nil {
				results[index] = newUploadAnswer(response.GetHeaderResults()[len(request.Headers)-1])
				continue
			}
			results[index] = newUploadAnswer(messageResults[0])
			messageResults = messageResults[1:]
		}
	}
	return results, nil
}

func isPooled(result *proofrelayv1.RelayResult) bool {
	status := result.GetStatus()
	return status == proofrelayv1.RelayStatus_RELAY_STATUS_ACCEPTED || status == proofrelayv1.RelayStatus_RELAY_STATUS_KNOWN
}

func newUploadAnswer(result *proofrelayv1.RelayResult) validatorAnswer {
	// A later pruning with the same progress can still delete a retained receipt.
	return validatorAnswer{result: result, isConclusive: isPooled(result) && result.GetReason() != string(ledger.ReasonPruned)}
}

func newForwardedItem(source *uploadItem, headers *headerChain) *forwardedItem {
	message := &source.message
	item := &forwardedItem{progress: message.SendState.GetReceivedBelow(message.Batch.StreamID), receiveTime: time.Now(), verifiedItem: verifiedItem{
		key: message.Key(), proofHeight: message.Height, sourceHeight: message.Batch.SourceHeight, encoded: source.encoded, headers: headers,
	}}
	if message.Kind == protocol.RelayAcknowledgeBatch || message.Kind == protocol.RelayTimeoutBatch {
		item.progress = unknownProgress
	}
	return item
}
