package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/internal/endpoints"
)

// MaxDownloadDuration bounds how long an endpoint can hold a request by sending its response slowly. That matters
// only while every other endpoint fails, because those are still asked after the hedge delay.
const MaxDownloadDuration = 10 * time.Minute

var errDownloadIdle = fmt.Errorf("the endpoint sends no data: %w", context.DeadlineExceeded)

// DownloadInTurn is QueryInTurn for large responses, whose duration depends on the link and on the requests that share
// it. The timeout of an attempt counts from the latest bytes that its endpoint has sent for any download.
func DownloadInTurn[T any](
	ctx context.Context, g *Group, query endpoints.Request[*Endpoint, T],
) endpoints.Response[*Endpoint, T] {
	send := query.Send
	idleTimeout := query.PollDuration + query.Timeout
	query.Timeout = MaxDownloadDuration
	query.Send = func(ctx context.Context, endpoint *Endpoint) (T, error) {
		attemptCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			endpoint.waitUntilIdle(attemptCtx, idleTimeout)
			cancel()
		}()
		value, err := send(attemptCtx, endpoint)
		if err != nil && attemptCtx.Err() != nil && ctx.Err() == nil {
			err = errDownloadIdle
		}
		return value, err
	}
	return queryWithConcurrentRetries(ctx, g, query)
}

// queryWithConcurrentRetries is QueryInTurn, but asks the endpoints that have failed again after each RequestTimeout
// for which another one holds the query, once the delay that they asked for has passed. It ends when an attempt succeeds, or the first query fails.
func queryWithConcurrentRetries[T any](
	ctx context.Context, g *Group, query endpoints.Request[*Endpoint, T],
) endpoints.Response[*Endpoint, T] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// failed has the earliest time of each retry. It has no endpoint with a running attempt, so a slow one holds at most one retry.
	var failed sync.Map
	first, retry := query, query
	first.Send = func(ctx context.Context, endpoint *Endpoint) (T, error) {
		failed.Delete(endpoint)
		value, err := query.Send(ctx, endpoint)
		if err != nil {
			failed.Store(endpoint, getRetryTime(err))
		}
		return value, err
	}
	retry.Send = func(ctx context.Context, endpoint *Endpoint) (value T, _ error) {
		if retryTime, hasFailed := failed.Load(endpoint); !hasFailed ||
			time.Now().Before(retryTime.(time.Time)) || !failed.CompareAndDelete(endpoint, retryTime) {
			return value, endpoints.ErrSkipped
		}
		return first.Send(ctx, endpoint)
	}
	firstAnswer := make(chan endpoints.Response[*Endpoint, T], 1)
	go func() { firstAnswer <- QueryInTurn(ctx, g, first) }()
	retryAnswers := make(chan endpoints.Response[*Endpoint, T])
	ticker := time.NewTicker(RequestTimeout)
	defer ticker.Stop()
	for {
		select {
		case answer := <-firstAnswer:
			return answer
		case answer := <-retryAnswers:
			if answer.Err == nil {
				return answer
			}
		case <-ticker.C:
			go func() {
				select {
				case retryAnswers <- QueryInTurn(ctx, g, retry):
				case <-ctx.Done():
				}
			}()
		}
	}
}

// getRetryTime returns when the endpoint that has just failed with err accepts a retry, by its RetryDelay and Retry-After.
func getRetryTime(err error) time.Time {
	delay, _ := GetRetryDelay(err)
	if connectErr, ok := errors.AsType[*connect.Error](err); ok {
		header := connectErr.Meta().Get("Retry-After")
		if seconds, err := strconv.ParseUint(header, 10, 32); err == nil {
			delay = max(delay, time.Duration(seconds)*time.Second)
		} else if date, err := http.ParseTime(header); err == nil {
			delay = max(delay, time.Until(date))
		}
	}
	return time.Now().Add(delay)
}

// waitUntilIdle returns when ctx ends, or once idleTimeout has passed since both the call and lastDownloadTime.
func (e *Endpoint) waitUntilIdle(ctx context.Context, idleTimeout time.Duration) {
	for delay := idleTimeout; delay > 0 && SleepFor(ctx, delay) == nil; {
		lastDownloadTime := e.lastDownloadTime.Load()
		if lastDownloadTime == nil {
			return
		}
		delay = idleTimeout - time.Since(*lastDownloadTime)
	}
}

// downloadClient updates the lastDownloadTime of endpoint.
type downloadClient struct {
	connect.HTTPClient
	endpoint *Endpoint
}

func (c downloadClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.HTTPClient.Do(request)
	if err == nil && response.StatusCode == http.StatusOK {
		response.Body = downloadBody{ReadCloser: response.Body, endpoint: c.endpoint}
	}
	return response, err
}

type downloadBody struct {
	io.ReadCloser
	endpoint *Endpoint
}

func (b downloadBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	if byteCount > 0 {
		b.endpoint.lastDownloadTime.Store(new(time.Now()))
	}
	return byteCount, err
}
