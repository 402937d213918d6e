package relayer

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/internal/relayer/transport"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// retryGranularity rounds a validator's retry delays up, so that the tasks of one chunk are
	// offered again together.
	retryGranularity = 50 * time.Millisecond
	// failureRetryDelay applies when every validator of the host has failed.
	failureRetryDelay = 500 * time.Millisecond
)

// chunkSender sends chunks of tasks to one host ledger. It is safe for concurrent use.
type chunkSender struct {
	host       *upstream.Pool
	downloader *transport.Downloader
	metrics    *metrics
	logger     *slog.Logger
	// blocked is set only for Options.Once.
	blocked *blockedDeliveries

	offerLatency, uploadLatency endpoints.Latency
}

// sendChunk offers the tasks of started, preferably to target, then downloads and uploads the missing ones.
func (c *chunkSender) sendChunk(ctx context.Context, view observer.View, target *upstream.Endpoint, started *chunk) outcomes {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks := started.tasks
	var prefetch *transport.Prefetch
	if started.needsPrefetch {
		prefetch = transport.StartPrefetch(ctx, view.Counterparty, tasks)
	}
	results := make(outcomes, len(tasks))
	answers, target, err := upstream.Call(ctx, c.host, upstream.Request[[]*proofrelayv1.OfferAnswer]{
		Preferred: target,
		Timing:    endpoints.Timing{Latency: &c.offerLatency},
		Send: func(ctx context.Context, endpoint *upstream.Endpoint) ([]*proofrelayv1.OfferAnswer, error) {
			return transport.Offer(ctx, endpoint, tasks)
		},
	})
	if err != nil {
		c.recordFailure(results, tasks, err)
		return results
	}
	for _, missing := range transport.SplitTasks(c.recordAnswers(results, tasks, answers)) {
		payload, err := c.downloader.FinishDownload(ctx, view, missing, prefetch)
		if err != nil {
			// Only a new snapshot of the counterparty can help, and that starts the next round.
			c.logger.Debug("download failed", "error", err)
			break
		}
		uploaded, err := c.uploadPayload(ctx, target, missing, payload)
		if err != nil {
			c.recordFailure(results, missing, err)
		}
		maps.Copy(results, uploaded)
	}
	return results
}

func (c *chunkSender) recordFailure(results outcomes, tasks []plan.Task, err error) {
	c.logger.Debug("offer or upload failed", "task_count", len(tasks), "error", err)
	for _, task := range tasks {
		results[task.Key] = outcome{retryDelay: failureRetryDelay}
	}
}

// recordAnswers stores the outcomes that an offer decides, and returns the missing tasks.
func (c *chunkSender) recordAnswers(results outcomes, tasks []plan.Task, answers []*proofrelayv1.OfferAnswer) (missing []plan.Task) {
	for index, task := range tasks {
		switch answer := answers[index]; answer.GetStatus() {
		case proofrelayv1.OfferStatus_OFFER_STATUS_MISSING:
			missing = append(missing, task)
		case proofrelayv1.OfferStatus_OFFER_STATUS_KNOWN:
			results[task.Key] = outcome{isPooled: true}
		default:
			result := newRetryOutcome(answer.GetRetryAfterMs())
			result.isPoolFull = result.retryDelay >= relayapi.FullPoolRetryDelay
			results[task.Key] = result
		}
	}
	c.metrics.offers.WithLabelValues(c.host.Ledger.ID()).Add(float64(len(tasks)))
	return missing
}

func newRetryOutcome(delayMilliseconds uint32) outcome {
	delay := time.Duration(max(delayMilliseconds, 1)) * time.Millisecond
	return outcome{retryDelay: (delay + retryGranularity - 1).Truncate(retryGranularity)}
}

// uploadPayload uploads to target, which has reported tasks missing. If it must continue on another
// validator, it offers tasks there first.
func (c *chunkSender) uploadPayload(ctx context.Context, target *upstream.Endpoint, tasks []plan.Task, payload transport.Payload) (outcomes, error) {
	results, _, err := upstream.Call(ctx, c.host, upstream.Request[outcomes]{
		Preferred: target,
		Timing:    endpoints.Timing{Latency: &c.uploadLatency, Size: transport.EstimateSize(tasks...)},
		Send: func(ctx context.Context, endpoint *upstream.Endpoint) (outcomes, error) {
			results := make(outcomes, len(tasks))
			missing := tasks
			if endpoint != target {
				answers, err := transport.Offer(ctx, endpoint, tasks)
				if err != nil {
					return nil, err
				}
				missing = c.recordAnswers(results, tasks, answers)
			}
			return results, c.uploadMissing(ctx, endpoint, results, missing, payload)
		},
	})
	return results, err
}

// uploadMissing uploads the part of payload that belongs to missing, and stores the outcomes.
func (c *chunkSender) uploadMissing(ctx context.Context, endpoint *upstream.Endpoint, results outcomes, missing []plan.Task, payload transport.Payload) error {
	if len(missing) == 0 {
		return nil
	}
	isMissing := make(map[protocol.RelayKey]bool, len(missing))
	for _, task := range missing {
		isMissing[task.Key] = true
	}
	payload.Messages = slices.DeleteFunc(slices.Clone(payload.Messages), func(message transport.Message) bool { return !isMissing[message.Key()] })
	response, err := transport.Upload(ctx, endpoint, payload.BuildRequest())
	if err != nil {
		return err
	}
	for index, result := range response.GetMessageResults() {
		key := payload.Messages[index].Key()
		c.recordResult(results, key, result)
		c.blocked.recordResult(endpoint, key, result)
	}
	for _, task := range missing {
		if task.Key.Kind == protocol.RelayHeader {
			c.recordResult(results, task.Key, response.GetHeaderResults()[len(payload.Headers)-1])
		}
	}
	return nil
}

func (c *chunkSender) recordResult(results outcomes, key protocol.RelayKey, result *proofrelayv1.RelayResult) {
	var label string
	switch result.GetStatus() {
	case proofrelayv1.RelayStatus_RELAY_STATUS_ACCEPTED:
		label = "accepted"
		results[key] = outcome{isPooled: true, isAccepted: true}
	case proofrelayv1.RelayStatus_RELAY_STATUS_KNOWN:
		label = "known"
		results[key] = outcome{isPooled: true}
	case proofrelayv1.RelayStatus_RELAY_STATUS_RETRY_AFTER:
		label = "retry_after"
		results[key] = newRetryOutcome(result.GetRetryAfterMs())
	default:
		label = "rejected"
		c.logger.Debug("message rejected", "kind", key.Kind.String(), "stream_id", key.StreamID, "index", key.Index,
			"reason", result.GetReason(), "detail", result.GetDetail())
	}
	c.metrics.uploads.WithLabelValues(c.host.Ledger.ID(), key.Kind.String(), label).Inc()
}
