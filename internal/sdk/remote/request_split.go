package remote

import (
	"errors"
	"net/http"

	"connectrpc.com/connect"
)

// minSplitSize keeps an endpoint that refuses every size from turning one request into thousands.
const minSplitSize = 8 << 10

var errRequestTooLarge = errors.New("HTTP status 413: a proxy refuses the size of the request")

// sizeRefusalClient turns HTTP status 413, for which Connect has no code, into errRequestTooLarge.
type sizeRefusalClient struct{ connect.HTTPClient }

func (c sizeRefusalClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.HTTPClient.Do(request)
	if err == nil && response.StatusCode == http.StatusRequestEntityTooLarge {
		_ = response.Body.Close()
		return nil, errRequestTooLarge
	}
	return response, err
}

// SendInParts calls send for consecutive ranges of itemCount items, in order. It halves a range whose request a proxy
// of endpoint refuses as too large, and remembers that size for later calls. getSize returns the bytes of one item.
func SendInParts(endpoint *Endpoint, itemCount int, getSize func(index int) int, send func(start, end int) error) error {
	for start := 0; start < itemCount; {
		sizeLimit := endpoint.requestSizeLimit.Load()
		end, size := start+1, getSize(start)
		for ; end < itemCount && (sizeLimit == 0 || int64(size+getSize(end)) <= sizeLimit); end++ {
			size += getSize(end)
		}
		switch err := send(start, end); {
		case err == nil:
			start = end
		case errors.Is(err, errRequestTooLarge) && end-start > 1 && size > minSplitSize:
			endpoint.requestSizeLimit.Store(int64(size / 2))
		default:
			return err
		}
	}
	return nil
}
