package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// ErrNoAnswer marks a request that failed in a way that the documentation allows during faults.
var ErrNoAnswer = errors.New("no answer")

var (
	allowedErrorCodes = []string{"unavailable", "out_of_range", "resource_exhausted", "deadline_exceeded"}
	httpClient        = &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 16}}
)

// Validator is a validator's process, disk and API.
type Validator struct {
	*Process
	Index                      int
	key                        wire.Key
	apiAddress, metricsAddress string
}

// Request is the JSON object of a request.
type Request map[string]any

// GetDataDirectory returns the directory with everything that the validator writes.
func (v *Validator) GetDataDirectory() string { return v.cluster.getNetworkPath(v.name + "-data") }

// CallMethod posts request to a method such as "LedgerService/GetStatus" and decodes the answer into response.
func (v *Validator) CallMethod(ctx context.Context, method string, request Request, response any) error {
	body, err := json.Marshal(request)
	if err == nil {
		body, err = sendRequest(ctx, http.MethodPost, "http://"+v.apiAddress+"/proofrelay.v1."+method, body)
	}
	if err == nil {
		err = json.Unmarshal(body, response)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", method, err)
	}
	return nil
}

// GetMetrics returns the validator's metrics in the Prometheus text format.
func (v *Validator) GetMetrics(ctx context.Context) ([]byte, error) {
	return sendRequest(ctx, http.MethodGet, "http://"+v.metricsAddress+"/metrics", nil)
}

func sendRequest(ctx context.Context, method, url string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, errors.Join(ErrNoAnswer, err)
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return nil, errors.Join(ErrNoAnswer, err)
	}
	if response.StatusCode == http.StatusOK {
		return body, nil
	}
	var failure struct{ Code string }
	if json.Unmarshal(body, &failure) == nil && slices.Contains(allowedErrorCodes, failure.Code) {
		return nil, fmt.Errorf("%w: %s", ErrNoAnswer, body)
	}
	return nil, fmt.Errorf("HTTP status %d: %s", response.StatusCode, body)
}
