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
	"sync"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/events"
	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	// A replica has at most workerCount times requestsPerWorker requests in flight.
	workerCount       = 2
	requestsPerWorker = 32
	tasksPerClaim     = 512
	// No request of a claim starts after claimDuration, so all of them end within taskLease.
	requestTimeout      = 15 * time.Second
	claimDuration       = 5 * time.Second
	targetClaimDuration = time.Second
	taskLease           = 30 * time.Second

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
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: workerCount * requestsPerWorker, IdleConnTimeout: time.Minute}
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
	for range workerCount {
		group.Go(func() error {
			for claimSize := requestsPerWorker; ; {
				tasks, hasWork, err := s.Queue.ClaimTasks(ctx, claimSize)
				if err != nil {
					return err
				}
				startTime := time.Now()
				pause := s.postTasks(ctx, tasks)
				claimSize = resizeClaim(claimSize, time.Since(startTime))
				if !hasWork {
					pause = events.PollInterval
				}
				if err := errors.Join(s.Queue.ReleaseTasks(ctx, tasks), poll.Sleep(ctx, pause)); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

// resizeClaim returns the size of a worker's next claim, after one of size has taken duration. A slow receiver gets small claims, so
// that no worker holds tasks which another could post, and a failure is released soon.
func resizeClaim(size int, duration time.Duration) int {
	return min(max(int(time.Duration(size)*targetClaimDuration/max(duration, time.Millisecond)), requestsPerWorker), tasksPerClaim)
}

// postTasks sets the RetryDelay of the tasks that it does not deliver. It returns a pause if it has delivered none, which bounds
// the load on a receiver that is down.
func (s *Sender) postTasks(ctx context.Context, tasks []*events.Task) (pause time.Duration) {
	var group errgroup.Group
	group.SetLimit(requestsPerWorker)
	var mutex sync.Mutex
	var failures []error
	startTime, startedCount := time.Now(), 0
	for _, task := range tasks {
		if time.Since(startTime) > claimDuration {
			task.IsSkipped = true
			continue
		}
		startedCount++
		group.Go(func() error {
			if requestedDelay, err := s.postEvent(ctx, task.Event); err != nil {
				task.RetryDelay = max(computeRetryDelay(task.ClaimCount), requestedDelay)
				mutex.Lock()
				defer mutex.Unlock()
				failures = append(failures, fmt.Errorf("event %s: %w", task.ID, err))
			}
			return nil
		})
	}
	if _ = group.Wait(); len(failures) == 0 || ctx.Err() != nil {
		return 0
	}
	s.logger.Warn("webhooks failed, and will be retried", "count", len(failures), "first_cause", failures[0])
	if len(failures) < startedCount {
		return 0
	}
	return minRetryDelay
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
