package misbehavior

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/relayer/relayertest"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
)

const (
	batchCount      = 6
	packetsPerBatch = 3
)

// recordAnswers returns the set of "offer", "upload" and rejection reasons that validators answer.
func recordAnswers(network *relayertest.Network) *sync.Map {
	answers := new(sync.Map)
	network.SetInterceptor(func(_ context.Context, response proto.Message) {
		switch response := response.(type) {
		case *proofrelayv1.OfferRelayResponse:
			answers.Store("offer", true)
		case *proofrelayv1.SubmitRelayResponse:
			answers.Store("upload", true)
			for _, result := range append(response.GetHeaderResults(), response.GetMessageResults()...) {
				answers.Store(result.GetReason(), true)
			}
		}
	})
	return answers
}

func listKeys(set *sync.Map) (keys []string) {
	for key := range set.Range {
		keys = append(keys, key.(string))
	}
	return keys
}

// sendBatches sends one batch in each Kestrel block from 14 s to 24 s, all with timeout height 5.
func sendBatches(network *relayertest.Network) {
	for index := range batchCount {
		network.RunUntil(time.Duration(12+2*index) * time.Second)
		network.Kestrel.SubmitTransfers(0, 5, 5, 5)
	}
}

func TestEachBehaviorHasItsDocumentedEffect(t *testing.T) {
	for name, test := range map[string]struct {
		hasHonestRelayer bool
		expected         []string
		absent           string
		creditedBatches  int
	}{
		"duplicate":      {expected: []string{"duplicate"}, absent: "offer", creditedBatches: batchCount},
		"withhold":       {expected: []string{"offer"}, absent: "upload"},
		"selective":      {expected: []string{"upload"}, creditedBatches: 3},
		"partial_batch":  {expected: []string{"invalid_proof"}},
		"out_of_order":   {expected: []string{"upload"}, creditedBatches: 4},
		"corrupt_proof":  {expected: []string{"invalid_proof"}},
		"forged_header":  {expected: []string{"invalid_header"}},
		"stale_header":   {expected: []string{"unneeded_header"}, absent: "offer"},
		"late_delivery":  {expected: []string{"upload"}, creditedBatches: batchCount},
		"early_timeout":  {hasHonestRelayer: true, expected: []string{"nothing_to_settle"}, creditedBatches: batchCount},
		"replay":         {hasHonestRelayer: true, expected: []string{"already_received", "pruned", "not_in_flight"}, creditedBatches: batchCount},
		"pruned_timeout": {hasHonestRelayer: true, expected: []string{"not_in_flight"}, creditedBatches: batchCount},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				network := relayertest.NewNetwork(t)
				answers := recordAnswers(network)
				network.StartRelayer(func(ctx context.Context, options relayer.Options) error { return Run(ctx, name, options) })
				if test.hasHonestRelayer {
					network.StartRelayer(relayer.Run)
				}
				sendBatches(network)
				network.RunUntil(36 * time.Second)
				if name == "late_delivery" {
					require.Zero(t, network.Kestrel.CountCredited(), "height 4 is the last that can credit the packets")
				}
				network.RunUntil(58 * time.Second)
				require.Equal(t, test.creditedBatches*packetsPerBatch, network.Kestrel.CountCredited())
				require.Subset(t, listKeys(answers), test.expected)
				if test.absent != "" {
					require.NotContains(t, listKeys(answers), test.absent)
				}
			})
		})
	}
}

func TestSlowUploadSendsAFractionOfWhatItAnnounces(t *testing.T) {
	var announcedSize, receivedSize, attemptCount atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		size, _ := io.ReadAtLeast(request.Body, make([]byte, 1024), 1)
		announcedSize.Store(request.ContentLength)
		receivedSize.Store(int64(size))
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	slowActor := &actor{httpTransport: server.Client().Transport.(*http.Transport), countAttempt: func() { attemptCount.Add(1) }}
	slowActor.uploadSlowly(t.Context(), &upstream.Endpoint{Endpoint: &remote.Endpoint{URL: server.URL}})
	require.EqualValues(t, slowContentLength, announcedSize.Load())
	require.Positive(t, receivedSize.Load())
	require.Less(t, receivedSize.Load(), int64(1024))
	require.EqualValues(t, 1, attemptCount.Load())
}

func TestRecordedBatchesAreRefusedAfterPruning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := relayertest.NewNetwork(t)
		options := network.BuildOptions()
		networkClient, err := options.OpenClient()
		require.NoError(t, err)
		recorder := NewRecorder(networkClient.Ledgers())
		go recorder.Run(t.Context())
		network.StartRelayer(relayer.Run)
		sendBatches(network)
		network.RunUntil(62 * time.Second)

		report, err := recorder.Replay(t.Context())
		require.NoError(t, err)
		require.GreaterOrEqual(t, report.Deliveries, batchCount)
		require.GreaterOrEqual(t, report.Refunds, batchCount)
		require.Zero(t, report.Accepted)
	})
}

func TestUnknownBehaviorIsAnError(t *testing.T) {
	require.ErrorContains(t, Run(t.Context(), "honest", relayer.Options{}), `behavior is "honest"`)
}
