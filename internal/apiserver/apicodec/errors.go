package apicodec

import (
	"net/http"

	"connectrpc.com/connect"
)

const maxErrorBytes = 64 << 10

// LimitErrors returns a client that truncates the body of a failed response. Connect decodes that as JSON,
// without the codec, and each empty error detail takes many times its encoded size.
func LimitErrors(httpClient connect.HTTPClient) connect.HTTPClient { return errorLimiter{httpClient} }

type errorLimiter struct{ connect.HTTPClient }

func (l errorLimiter) Do(request *http.Request) (*http.Response, error) {
	response, err := l.HTTPClient.Do(request)
	if err == nil && response.StatusCode != http.StatusOK {
		response.Body = http.MaxBytesReader(nil, response.Body, maxErrorBytes)
	}
	return response, err
}
