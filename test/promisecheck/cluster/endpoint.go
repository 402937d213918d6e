package cluster

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// ErrNoAnswer marks a request that failed in a way that the documentation allows during faults.
var ErrNoAnswer = errors.New("no answer")

var (
	allowedErrorCodes = []string{"unavailable", "out_of_range", "resource_exhausted", "deadline_exceeded"}
	httpClient        = &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 16}}
)

// Endpoint is the process, disk and API of a validator, or of a gateway for one ledger.
type Endpoint struct {
	*Process
	Index                      int
	Key                        wire.Key
	APIAddress, metricsAddress string
	// ledgerPath precedes a gateway's LedgerService and RelayService in a URL.
	ledgerPath string
	// peerAddresses are the listeners that other validators dial, and blockedPeers is indexed by their Index.
	peerAddresses []string
	blockedPeers  []atomic.Bool
}

// Request is the JSON object of a request.
type Request map[string]any

// GetDataDirectory returns the directory with everything that the process writes.
func (e *Endpoint) GetDataDirectory() string { return e.cluster.getDataDirectory(e.name) }

func (c *Cluster) getDataDirectory(processName string) string {
	return c.getNetworkPath(processName + "-data")
}

func (e *Endpoint) getMethodURL(method string) string {
	if strings.HasPrefix(method, "GatewayService/") {
		return "http://" + e.APIAddress + "/proofrelay.v1." + method
	}
	return "http://" + e.APIAddress + e.ledgerPath + "/proofrelay.v1." + method
}

// CallMethod posts request to a method such as "LedgerService/GetStatus" and decodes the answer into response.
func (e *Endpoint) CallMethod(ctx context.Context, method string, request Request, response any) error {
	body, err := json.Marshal(request)
	if err == nil {
		body, err = fetchBody(ctx, http.MethodPost, e.getMethodURL(method), body)
	}
	if err == nil {
		err = json.Unmarshal(body, response)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", method, err)
	}
	return nil
}

// CallStream calls a server-streaming method in the Connect protocol, and passes each JSON message to handleMessage.
func (e *Endpoint) CallStream(ctx context.Context, method string, request Request, handleMessage func([]byte) error) error {
	const endOfStreamFlag = 2
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	body = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
	stream, err := sendRequest(ctx, http.MethodPost, e.getMethodURL(method), "application/connect+json", body)
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		var prefix [5]byte
		if _, err := io.ReadFull(stream, prefix[:]); err != nil {
			return errors.Join(ErrNoAnswer, err)
		}
		message := make([]byte, binary.BigEndian.Uint32(prefix[1:]))
		if _, err := io.ReadFull(stream, message); err != nil {
			return errors.Join(ErrNoAnswer, err)
		}
		if prefix[0] == endOfStreamFlag {
			var end struct{ Error json.RawMessage }
			if err := json.Unmarshal(message, &end); err != nil || end.Error == nil {
				return err
			}
			return convertFailure(end.Error)
		}
		if err := handleMessage(message); err != nil {
			return fmt.Errorf("%s: %w", method, err)
		}
	}
}

// GetMetrics returns a validator's metrics in the Prometheus text format.
func (e *Endpoint) GetMetrics(ctx context.Context) ([]byte, error) {
	return fetchBody(ctx, http.MethodGet, "http://"+e.metricsAddress+"/metrics", nil)
}

func fetchBody(ctx context.Context, method, url string, body []byte) ([]byte, error) {
	response, err := sendRequest(ctx, method, url, "application/json", body)
	if err != nil {
		return nil, err
	}
	return readBody(response)
}

func readBody(response io.ReadCloser) ([]byte, error) {
	defer response.Close()
	body, err := io.ReadAll(response)
	if err != nil {
		return nil, errors.Join(ErrNoAnswer, err)
	}
	return body, nil
}

// sendRequest returns the body of a successful response.
func sendRequest(ctx context.Context, method, url, contentType string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", contentType)
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, errors.Join(ErrNoAnswer, err)
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	if body, err = readBody(response.Body); err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("HTTP status %d: %w", response.StatusCode, convertFailure(body))
}

func convertFailure(body []byte) error {
	var failure struct{ Code string }
	if json.Unmarshal(body, &failure) == nil && slices.Contains(allowedErrorCodes, failure.Code) {
		return fmt.Errorf("%w: %s", ErrNoAnswer, body)
	}
	return errors.New(string(body))
}
