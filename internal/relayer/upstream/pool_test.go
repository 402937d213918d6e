package upstream_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/relayer/relayertest"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
)

// fixedResponse answers every request with its bytes.
type fixedResponse []byte

func (r fixedResponse) RoundTrip(*http.Request) (*http.Response, error) {
	header := http.Header{"Content-Type": {"application/proto"}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(bytes.NewReader(r))}, nil
}

func TestListOfEmptyMessagesIsRefusedBeforeItIsDecoded(t *testing.T) {
	options := relayertest.NewNetwork(t).BuildOptions()
	for _, elementCount := range []int{4 << 20, 64 << 20} {
		const field2Tag = 0x12
		options.Transport = fixedResponse(bytes.Repeat([]byte{field2Tag, 0}, elementCount))
		networkClient, err := options.OpenClient()
		require.NoError(t, err)
		endpoint := upstream.NewPool(networkClient.Ledgers()[0], nil).Endpoints[0]
		alloctest.RequireAtMost(t, 80<<20, func() {
			_, err = endpoint.Relay.ListOutgoingBatches(t.Context(), connect.NewRequest(new(proofrelayv1.ListOutgoingBatchesRequest)))
		})
		require.Error(t, err)
	}
}
