package client

import (
	"context"
	"io"
	"net/http"
	"time"
)

const (
	// largeResponseSize is how much of a response is read before it needs the download slot.
	largeResponseSize = 1 << 20
	// maxDownloadSlotWait bounds the delay that a validator can cause by stalling a large response.
	maxDownloadSlotWait = 3 * time.Second
)

type downloadSlotKey struct{}

// withDownloadSlot makes the requests of one hedged query download large responses one at a time.
// Otherwise a block that is late because it is large arrives from several validators at once, and
// each copy slows the others (journal/large-blocks.md).
func withDownloadSlot(ctx context.Context) context.Context {
	return context.WithValue(ctx, downloadSlotKey{}, make(chan struct{}, 1))
}

// downloadSlotClient applies the download slot in a request's context to its response.
type downloadSlotClient struct {
	httpClient *http.Client
}

// Do implements connect.HTTPClient.
func (c downloadSlotClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.httpClient.Do(request)
	if slot, ok := request.Context().Value(downloadSlotKey{}).(chan struct{}); ok && err == nil {
		response.Body = &downloadSlotBody{ReadCloser: response.Body, slot: slot, canceled: request.Context().Done()}
	}
	return response, err
}

type downloadSlotBody struct {
	io.ReadCloser
	slot      chan struct{}
	canceled  <-chan struct{}
	readBytes int
}

func (b *downloadSlotBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	wasSmall := b.readBytes < largeResponseSize
	if b.readBytes += count; wasSmall && b.readBytes >= largeResponseSize {
		// The slot is never released: once its holder's answer is verified, the query cancels the rest.
		select {
		case b.slot <- struct{}{}:
		case <-b.canceled:
		case <-time.After(maxDownloadSlotWait):
		}
	}
	return count, err
}
