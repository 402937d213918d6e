package webhooks

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/custody/custodytest"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/events"
)

var testSecrets = []string{secretPrefix + strings.Repeat("A", minSecretLength), secretPrefix + strings.Repeat("B", minSecretLength)}

func TestEachEventIsSignedAndRetriedUntilItIsAccepted(t *testing.T) {
	custodytest.RunOnEachDatabase(t, func(t *testing.T, location string) {
		const eventCount, refusedID = 600, "refused"
		db := custodytest.OpenDatabase(t, location, events.Schema)
		var batch database.Batch
		events.Append(&batch, events.Event{ID: refusedID, Type: "test"})
		for index := range eventCount {
			events.Append(&batch, events.Event{ID: fmt.Sprint("withdrawal/ü.", index), Type: "test", Data: index})
		}
		require.NoError(t, db.Write(t.Context(), &batch))

		var mutex sync.Mutex
		messageIDs, isAccepted := make(map[string]string), make(map[string]bool)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, err := io.ReadAll(request.Body)
			if err != nil || !assert.Equal(t, "/hook", request.URL.Path, "a redirect was followed") {
				return
			}
			for _, secret := range testSecrets {
				verifier, err := standardwebhooks.NewWebhook(secret)
				assert.NoError(t, err)
				assert.NoError(t, verifier.Verify(body, request.Header))
			}
			var event events.Event
			assert.NoError(t, json.Unmarshal(body, &event))
			messageID := request.Header.Get(standardwebhooks.HeaderWebhookID)
			mutex.Lock()
			defer mutex.Unlock()
			earlierID, isRepeated := messageIDs[event.ID]
			switch messageIDs[event.ID] = messageID; {
			case event.ID == refusedID:
				writer.WriteHeader(http.StatusBadRequest)
			case isRepeated:
				assert.Equal(t, earlierID, messageID)
				isAccepted[messageID] = true
			case strings.HasSuffix(event.ID, "0"):
				http.Redirect(writer, request, "/other", http.StatusTemporaryRedirect)
			case strings.HasSuffix(event.ID, "1"):
				panic(http.ErrAbortHandler)
			default:
				isAccepted[messageID] = true
			}
		}))
		defer server.Close()

		ctx, cancel := context.WithCancel(t.Context())
		var replicas sync.WaitGroup
		defer replicas.Wait()
		defer cancel()
		for range 2 {
			sender, err := NewSender(db, server.URL+"/hook", testSecrets, slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			replicas.Go(func() { assert.ErrorIs(t, sender.SendEvents(ctx), context.Canceled) })
		}
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			var taskCount int
			assert.NoError(t, db.Query(ctx, database.ScanInto(&taskCount), `SELECT COUNT(*) FROM event_tasks`))
			assert.Equal(t, 1, taskCount)
			mutex.Lock()
			defer mutex.Unlock()
			assert.Len(t, isAccepted, eventCount)
		}, time.Minute, 50*time.Millisecond)
	})
}

// slowReceiver refuses the first attempt of every hundredth event.
type slowReceiver struct {
	getLatency func(index int) time.Duration
	mutex      sync.Mutex
	// requestCount is the number of requests in flight, and acceptCount that of accepted events.
	requestCount, maxRequestCount, acceptCount int
	refuseTimes                                map[string]time.Time
	retryDelays                                []time.Duration
}

func (r *slowReceiver) RoundTrip(request *http.Request) (*http.Response, error) {
	var event struct {
		ID   string
		Data int
	}
	err := json.NewDecoder(request.Body).Decode(&event)
	arrivalTime := time.Now()
	r.mutex.Lock()
	r.requestCount++
	r.maxRequestCount = max(r.maxRequestCount, r.requestCount)
	r.mutex.Unlock()
	time.Sleep(r.getLatency(event.Data))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requestCount--
	response := &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}
	if refuseTime, isRetry := r.refuseTimes[event.ID]; isRetry {
		r.retryDelays = append(r.retryDelays, arrivalTime.Sub(refuseTime))
	} else if strings.HasSuffix(event.ID, "99") {
		r.refuseTimes[event.ID], response.StatusCode = time.Now(), http.StatusServiceUnavailable
	}
	if response.StatusCode == http.StatusOK {
		r.acceptCount++
	}
	return response, err
}

const backlogLength = 2000

// sendBacklog runs a sender for duration, in a synctest bubble.
func sendBacklog(t *testing.T, duration time.Duration, getLatency func(index int) time.Duration) *slowReceiver {
	db := custodytest.OpenDatabase(t, filepath.Join(t.TempDir(), "custody.db"), events.Schema)
	var batch database.Batch
	for index := range backlogLength {
		events.Append(&batch, events.Event{ID: fmt.Sprint(index), Type: "test", Data: index})
	}
	require.NoError(t, db.Write(t.Context(), &batch))
	sender, err := NewSender(db, "http://localhost/hook", testSecrets, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	receiver := &slowReceiver{getLatency: getLatency, refuseTimes: make(map[string]time.Time)}
	sender.client.Transport = receiver
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	require.ErrorIs(t, sender.SendEvents(ctx), context.DeadlineExceeded)
	require.Equal(t, maxRequestCount, receiver.maxRequestCount)
	return receiver
}

func TestFirstRetryIsPromptBehindABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		receiver := sendBacklog(t, 2*time.Minute, func(int) time.Duration { return 2 * time.Second })
		require.Len(t, receiver.retryDelays, backlogLength/100)
		require.LessOrEqual(t, slices.Max(receiver.retryDelays), 4*time.Second, "the delay of 1 s, and the requests that are then in flight")
	})
}

// The mean latency is about 0.3 s, so 64 concurrent requests need 10 s for the backlog.
func TestSlowRequestsLeaveNoSlotIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		receiver := sendBacklog(t, 20*time.Second, func(index int) time.Duration {
			if index%16 == 0 {
				return 2 * time.Second
			}
			return 200 * time.Millisecond
		})
		require.Equal(t, backlogLength, receiver.acceptCount)
	})
}

func TestInvalidSettingsAreRefusedAndNotQuoted(t *testing.T) {
	for _, settings := range [][]string{
		{"ftp://secret@localhost", testSecrets[0]}, {"secret", testSecrets[0]}, {"http://localhost"},
		{"http://localhost", secretPrefix + "c2VjcmV0"}, {"http://localhost", strings.Repeat("A", 64)}, {"http://localhost", testSecrets[0] + "!"},
	} {
		_, err := NewSender(nil, settings[0], settings[1:], nil)
		require.Error(t, err, settings)
		require.NotRegexp(t, `AAAA|c2Vj|secret@`, err.Error())
	}
}

func TestRetryAfterIsSecondsOrADate(t *testing.T) {
	now := time.Date(2030, time.January, 31, 12, 0, 0, 0, time.UTC)
	for value, expected := range map[string]time.Duration{
		"": 0, "soon": 0, "10": 10 * time.Second, "9999999": maxRetryDelay,
		"Thu, 31 Jan 2030 12:00:10 GMT": 10 * time.Second, "Thu, 31 Jan 2030 11:00:00 GMT": 0, "Fri, 01 Feb 2030 12:00:00 GMT": maxRetryDelay,
	} {
		require.Equal(t, expected, parseRetryAfter(value, now), value)
	}
}
