// Package webhooks posts each event of the log to one URL, as the Standard Webhooks specification describes.
//
// Each event is a task of an events.Queue, and is repeated until the receiver answers with a status of 2xx. Events are
// posted concurrently and retried independently, so they arrive in no particular order, and one that the receiver keeps
// refusing does not hold up the others.
package webhooks

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/events"
	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	// The workers of a replica share maxRequestCount slots for requests. One claims tasks while the other starts its own.
	workerCount      = 2
	maxRequestCount  = 64
	minTasksPerClaim = 16
	tasksPerClaim    = 512
	// No request of a claim starts after claimDuration, so all of them end within taskLease.
	requestTimeout      = 15 * time.Second
	claimDuration       = 5 * time.Second
	targetClaimDuration = time.Second
	taskLease           = 30 * time.Second
	releaseInterval     = 250 * time.Millisecond

	minRetryDelay = time.Second
	maxRetryDelay = 10 * time.Minute
	// maxResponseSize bounds what is read to keep a connection open.
	maxResponseSize = 64 << 10

	secretPrefix = "whsec_"
	// minSecretLength is the length in base64 of the 24 bytes that the specification requires.
	minSecretLength = 32
)

// Sender posts the events of one database.
type Sender struct {
	// Queue has the events that are not delivered yet.
	Queue events.Queue

	url     string
	signers []*standardwebhooks.Webhook
	client  *http.Client
	logger  *slog.Logger
}

// NewSender returns a sender that signs with each of secrets, so that the receiver can change from one to another. No
// error quotes a secret or receiverURL, which may have a token.
func NewSender(db *database.DB, receiverURL string, secrets []string, logger *slog.Logger) (*Sender, error) {
	if parsed, err := url.Parse(receiverURL); err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
		return nil, errors.New("webhook.url is invalid, expected an http or https URL")
	}
	if len(secrets) == 0 {
		return nil, errors.New("webhook.secret_file has no secret")
	}
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: maxRequestCount, IdleConnTimeout: time.Minute}
	s := &Sender{
		Queue: events.Queue{DB: db, Name: "webhook", Lease: taskLease}, url: receiverURL, logger: logger,
		client: &http.Client{
			Transport: transport, Timeout: requestTimeout,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}
	for index, secret := range secrets {
		signer, err := standardwebhooks.NewWebhook(secret)
		if err != nil || !strings.HasPrefix(secret, secretPrefix) || len(secret) < len(secretPrefix)+minSecretLength {
			return nil, fmt.Errorf("secret %d of webhook.secret_file is invalid, expected %s and at least 24 bytes in base64", index+1, secretPrefix)
		}
		s.signers = append(s.signers, signer)
	}
	return s, nil
}

// SendEvents returns when ctx ends or the database fails.
func (s *Sender) SendEvents(ctx context.Context) error {
	defer s.client.CloseIdleConnections()
	group, ctx := errgroup.WithContext(ctx)
	slots := semaphore.NewWeighted(maxRequestCount)
	for range workerCount {
		group.Go(func() error { return s.runWorker(ctx, group, slots) })
	}
	return group.Wait()
}

// attempt is the result of one task of a claim. Both other fields are zero for a task that is skipped.
type attempt struct {
	task    *events.Task
	latency time.Duration
	err     error
}

// worker has what the releases of a worker's claims tell its next claim.
type worker struct {
	claimSize atomic.Int64
	// hasFailed means that a claim has delivered nothing. The pause after that bounds the load on a receiver that is down.
	hasFailed atomic.Bool
}

// runWorker claims again once it has started a claim's last request, so a slow request occupies only its own slot. Requests and
// releases run in group.
func (s *Sender) runWorker(ctx context.Context, group *errgroup.Group, slots *semaphore.Weighted) error {
	var w worker
	for w.claimSize.Store(minTasksPerClaim); ; {
		tasks, hasWork, err := s.Queue.ClaimTasks(ctx, int(w.claimSize.Load()))
		if err != nil {
			return err
		}
		attempts := make(chan attempt, len(tasks))
		group.Go(func() error { return s.releaseClaim(ctx, &w, attempts, len(tasks)) })
		startCtx, cancel := context.WithTimeout(ctx, claimDuration)
		for _, task := range tasks {
			if task.IsSkipped = slots.Acquire(startCtx, 1) != nil; task.IsSkipped {
				attempts <- attempt{task: task}
				continue
			}
			group.Go(func() error {
				defer slots.Release(1)
				attempts <- s.postTask(ctx, task)
				return nil
			})
		}
		cancel()
		var pause time.Duration
		if w.hasFailed.Swap(false) {
			pause = minRetryDelay
		} else if !hasWork {
			pause = events.PollInterval
		}
		if err := poll.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// postTask sets the RetryDelay of task unless it is delivered.
func (s *Sender) postTask(ctx context.Context, task *events.Task) attempt {
	startTime := time.Now()
	requestedDelay, err := s.postEvent(ctx, task.Event)
	if err != nil {
		task.RetryDelay, err = max(computeRetryDelay(task.ClaimCount), requestedDelay), fmt.Errorf("event %s: %w", task.ID, err)
	}
	return attempt{task, time.Since(startTime), err}
}

// releaseClaim releases the taskCount tasks of one claim, each within releaseInterval of its attempt, and then updates w.
func (s *Sender) releaseClaim(ctx context.Context, w *worker, attempts <-chan attempt, taskCount int) error {
	ticker := time.NewTicker(releaseInterval)
	defer ticker.Stop()
	var finished []*events.Task
	var failures []error
	var totalLatency time.Duration
	for postCount := taskCount; taskCount > 0; {
		select {
		case a := <-attempts:
			finished, totalLatency = append(finished, a.task), totalLatency+a.latency
			if a.task.IsSkipped {
				postCount--
			} else if a.err != nil {
				failures = append(failures, a.err)
			}
			if taskCount--; taskCount > 0 {
				continue
			}
			w.recordClaim(postCount, len(failures), totalLatency)
		case <-ticker.C:
		}
		if err := s.Queue.ReleaseTasks(ctx, finished); err != nil {
			return err
		}
		finished = nil
	}
	if len(failures) > 0 {
		s.logger.Warn("webhooks failed, and will be retried", "count", len(failures), "first_cause", failures[0])
	}
	return nil
}

// recordClaim sizes the next claim so that the worker's share of the slots posts it in targetClaimDuration. A retry then waits behind few tasks.
func (w *worker) recordClaim(postCount, failureCount int, totalLatency time.Duration) {
	size := time.Duration(postCount*maxRequestCount/workerCount) * targetClaimDuration / max(totalLatency, 1)
	w.claimSize.Store(min(max(int64(size), minTasksPerClaim), tasksPerClaim))
	if failureCount > 0 && failureCount == postCount {
		w.hasFailed.Store(true)
	}
}

// computeRetryDelay doubles with each attempt, and has a jitter of up to a quarter.
func computeRetryDelay(attemptCount int) time.Duration {
	delay := min(minRetryDelay<<min(attemptCount-1, 10), maxRetryDelay)
	return (delay + rand.N(delay/4)).Truncate(100 * time.Millisecond)
}

// postEvent returns, with a failure, the delay that the receiver's Retry-After asks for.
func (s *Sender) postEvent(ctx context.Context, event events.Event) (requestedDelay time.Duration, _ error) {
	body, err := json.Marshal(event)
	if err != nil {
		return 0, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	// An event's ID may have a full stop, which the specification forbids, and characters that a header cannot carry.
	digest, now := sha256.Sum256([]byte(event.ID)), time.Now()
	messageID := "msg_" + hex.EncodeToString(digest[:])
	signatures := make([]string, len(s.signers))
	for index, signer := range s.signers {
		if signatures[index], err = signer.Sign(messageID, now, body); err != nil {
			return 0, err
		}
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, messageID)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	response, err := s.client.Do(request)
	if err != nil {
		return 0, errors.Unwrap(err) // The *url.Error itself quotes the URL.
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, io.LimitReader(response.Body, maxResponseSize)) // Only the status matters.
	if response.StatusCode/100 == 2 {
		return 0, nil
	}
	return parseRetryAfter(response.Header.Get("Retry-After"), time.Now()), fmt.Errorf("the receiver answered with status %d", response.StatusCode)
}

// parseRetryAfter takes a number of seconds or an HTTP date. It returns 0 for any other value, and at most maxRetryDelay.
func parseRetryAfter(value string, now time.Time) time.Duration {
	seconds, _ := strconv.ParseUint(value, 10, 16) // A number that is out of range gives the highest one.
	delay := time.Duration(seconds) * time.Second
	if retryTime, err := http.ParseTime(value); err == nil {
		delay = retryTime.Sub(now)
	}
	return min(max(delay, 0), maxRetryDelay)
}
