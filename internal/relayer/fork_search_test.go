package relayer_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/relayer/relayertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// deliverForkedBatch makes Kestrel credit a batch of an Osprey block that the real chain does not have.
func deliverForkedBatch(network *relayertest.Network) {
	osprey := network.Osprey
	osprey.CommitTransactions(osprey.SignOperation(1, osprey.BuildTransfer(1)))
	network.Kestrel.CommitRelays(network.Kestrel.ListPendingRelays()...)
	osprey.Rewind(0)
}

func TestForkIsFoundLongAfterItsBlock(t *testing.T) {
	for name, newerHeaderCount := range map[string]int{"by its root": 0, "by its receipt": 256} {
		t.Run(name, func(t *testing.T) {
			simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
				if newerHeaderCount == 0 {
					acceptForgedHeader(network)
				} else {
					deliverForkedBatch(network)
					network.Osprey.CommitEmptyBlocks(1)
				}
				for range newerHeaderCount {
					network.Osprey.CommitEmptyBlocks(1)
					network.Kestrel.CommitLatestHeader()
				}
				network.RunUntil(240 * time.Second)
				result := startOnce(t, network)
				network.RunUntil(248 * time.Second)
				require.True(t, network.Kestrel.State().Client().IsFrozen())
				require.Error(t, <-result)
			})
		})
	}
}

func TestDisplacedForgedHeaderWithoutAReceiptIsFound(t *testing.T) {
	const retainedRootCount = 256
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		acceptForgedHeader(network)
		for range retainedRootCount {
			network.Osprey.CommitEmptyBlocks(1)
			network.Kestrel.CommitLatestHeader()
		}
		network.RunUntil(240 * time.Second)
		alarms := startCountingRelayer(network, "fork detected")
		network.RunUntil(360 * time.Second)
		require.True(t, network.Kestrel.State().Client().IsFrozen())
		require.Positive(t, alarms.Load())
	})
}

// prunedTransport makes Osprey's validators refuse the headers up to lastPrunedHeight. Validator 0 never answers.
type prunedTransport struct {
	network          *relayertest.Network
	lastPrunedHeight uint64
	// unansweredHeights has a key for each pruned height that was requested from validator 0.
	unansweredHeights sync.Map
}

func (p *prunedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	query := new(proofrelayv1.GetHeaderRequest)
	if strings.HasPrefix(request.URL.Host, "osprey-") && path.Base(request.URL.Path) == "GetHeader" {
		body, _ := io.ReadAll(request.Body) // The client has just encoded it in memory.
		_ = proto.Unmarshal(body, query)
		request.Body = io.NopCloser(bytes.NewReader(body))
	}
	isPruned := query.GetHeight() > 0 && query.GetHeight() <= p.lastPrunedHeight
	switch {
	case request.URL.Host == "osprey-0.invalid":
		if isPruned {
			p.unansweredHeights.Store(query.GetHeight(), true)
		}
		<-request.Context().Done()
		return nil, request.Context().Err()
	case isPruned:
		recorder := httptest.NewRecorder()
		err := connect.NewErrorWriter().Write(recorder, request, connect.NewError(connect.CodeOutOfRange, nil))
		return recorder.Result(), err
	default:
		return p.network.RoundTrip(request)
	}
}

func TestOnceAwaitsASilentValidatorForAllPrunedRootsConcurrently(t *testing.T) {
	const rootCount = 256
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		for range rootCount {
			network.Osprey.CommitEmptyBlocks(1)
			network.Kestrel.CommitLatestHeader()
		}
		transport := &prunedTransport{network: network, lastPrunedHeight: network.Osprey.Height()}
		network.RunUntil(240 * time.Second)
		options := network.BuildOptions()
		options.Once, options.Transport = true, transport
		result := make(chan error, 1)
		go func() { result <- relayer.Run(t.Context(), options) }()
		network.RunUntil(360 * time.Second)
		require.Len(t, result, 1, "one 30 s timeout per 16 roots takes 480 s")
		require.NoError(t, <-result)
		for index := range uint64(rootCount) {
			_, wasRequested := transport.unansweredHeights.Load(transport.lastPrunedHeight - index)
			require.True(t, wasRequested, "only validator 0 may have header %d", transport.lastPrunedHeight-index)
		}
	})
}

func TestTransfersOfBothEpochsSettleAfterARecovery(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		kestrel := network.Kestrel
		deliverForkedBatch(network)
		network.Osprey.SubmitTransfers(0, 30) // It has the index of the forked batch, and so the wrong receipt.
		kestrel.SubmitOperations(kestrel.Approve(&protocol.Governance{Action: protocol.ActionFreezeClient}))
		network.RunUntil(12 * time.Second)
		kestrel.SubmitOperations(kestrel.BuildGovernance(protocol.ActionRecoverClient, kestrel.State().Client().Validators(), 1))
		network.RunUntil(14 * time.Second)
		forks := startCountingRelayer(network, "forked")
		network.RunUntil(36 * time.Second)
		network.Osprey.SubmitTransfers(0, distantHeight)
		network.RunUntil(96 * time.Second)
		require.Equal(t, 2, network.Osprey.CountCredited(), "the forked transfer and that of the new epoch")
		network.RequireDrained()
		require.Zero(t, forks.Load())
	})
}

func TestInventedRootsAndReceiptsRaiseNoAlarm(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		for _, validator := range network.Kestrel.Validators[:2] {
			validator.SetInterceptor(func(ctx context.Context, response proto.Message) {
				inventReceipts(ctx, response)
				listing, _ := response.(*proofrelayv1.ListVerifiedRootsResponse)
				for _, root := range listing.GetRoots() {
					root.ProtocolRoot[0] ^= 1
				}
			})
		}
		forks := startCountingRelayer(network, "forked")
		network.RunUntil(240 * time.Second)
		require.Zero(t, forks.Load())
	})
}

func TestEndpointOfAnotherNetworkIsRefusedAndNamed(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		otherID := protocol.Hash{7}.String()
		network.Kestrel.Validators[3].SetInterceptor(func(_ context.Context, response proto.Message) {
			switch response := response.(type) {
			case *proofrelayv1.GetStatusResponse:
				response.NetworkId = otherID
			case *proofrelayv1.OfferRelayResponse, *proofrelayv1.GetRelayMessagesResponse:
				t.Errorf("the endpoint was asked for a %T", response)
			}
		})
		warnings := startCountingRelayer(network, "kestrel-3.invalid", "another network", otherID)
		network.RunUntil(60 * time.Second)
		require.EqualValues(t, 1, warnings.Load())
	})
}

// lineCounter is a log destination that counts the lines that have all of its phrases.
type lineCounter struct {
	atomic.Int64
	phrases []string
}

func (c *lineCounter) Write(line []byte) (int, error) {
	if !slices.ContainsFunc(c.phrases, func(phrase string) bool { return !bytes.Contains(line, []byte(phrase)) }) {
		c.Add(1)
	}
	return len(line), nil
}

func startCountingRelayer(network *relayertest.Network, phrases ...string) *lineCounter {
	counter := &lineCounter{phrases: phrases}
	network.StartRelayer(func(ctx context.Context, options relayer.Options) error {
		options.Logger = slog.New(slog.NewTextHandler(counter, nil))
		return relayer.Run(ctx, options)
	})
	return counter
}
