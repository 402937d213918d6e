package relayproxy_test

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bench/misbehavior"
	"github.com/proofrelay/proofrelay/internal/gateway/relayproxy"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/relayer/relayertest"
	"github.com/proofrelay/proofrelay/protocol"
)

const period = 12 * time.Second

var misbehavingReceiver = protocol.Address{0xba, 0xd}

// startGateway returns the options of a relayer behind a new gateway.
func startGateway(t *testing.T, network *relayertest.Network) relayer.Options {
	return network.AddGateway(func(options relayproxy.Options) http.Handler {
		proxy := relayproxy.New(t.Context(), options)
		network.StartRelayer(func(ctx context.Context, _ relayer.Options) error { return proxy.Run(ctx) })
		return proxy
	})
}

// startRelayers starts a gateway and, behind it, honestCount relayers and one of each of behaviors.
func startRelayers(t *testing.T, network *relayertest.Network, honestCount int, behaviors ...string) {
	options := startGateway(t, network)
	for index := range honestCount + len(behaviors) {
		connected := options
		connected.Transport = relayertest.Connection{Network: network, ID: uint64(1 + index)}
		network.StartRelayer(func(ctx context.Context, _ relayer.Options) error {
			if index < honestCount {
				return relayer.Run(ctx, connected)
			}
			connected.FeeReceivers = map[string]protocol.Address{"kestrel": misbehavingReceiver, "osprey": misbehavingReceiver}
			return misbehavior.Run(ctx, behaviors[index-honestCount], connected)
		})
	}
}

// countLateTransfers sends, in the last block before each Osprey slot, one transfer each way and one that
// expires. It requires that all settle, and returns how many missed their slot.
func countLateTransfers(t *testing.T, network *relayertest.Network, periodCount int) (lateCount int) {
	for sentCount := 1; sentCount <= periodCount; sentCount++ {
		ospreySlot := time.Duration(sentCount+1) * period
		network.RunUntil(ospreySlot - 4*time.Second)
		network.Kestrel.SubmitTransfers(0, relayertest.DistantHeight, uint64(sentCount+1))
		network.Osprey.SubmitTransfers(0, relayertest.DistantHeight)
		network.RunUntil(ospreySlot + 2*time.Second)
		lateCount += min(sentCount-network.Kestrel.CountCredited(), 1) + min(sentCount-network.Osprey.CountCredited(), 1)
	}
	network.RunUntil(time.Duration(periodCount+5) * period)
	require.Equal(t, periodCount, network.Kestrel.CountCredited())
	require.Equal(t, periodCount, network.Osprey.CountCredited())
	network.RequireDrained()
	return lateCount
}

// countValidatorRequests returns the RelayService requests that the given relayers cause.
func countValidatorRequests(t *testing.T, honestCount int, behaviors ...string) float64 {
	var requestCount atomic.Int64
	var rootQueries sync.Map
	synctest.Test(t, func(t *testing.T) {
		network := relayertest.NewNetwork(t)
		network.SetInterceptor(func(_ context.Context, response proto.Message) {
			// A query for the roots goes to all validators at once, and ends with a quorum's answers. How many of the others
			// respond before their cancellation depends only on the scheduler, so each query counts as a quorum.
			if roots, isRoots := response.(*proofrelayv1.ListVerifiedRootsResponse); isRoots {
				validatorCount := int64(len(network.Kestrel.Validators))
				counter, _ := rootQueries.LoadOrStore([2]int64{time.Now().UnixNano(), int64(roots.GetHeight())}, new(atomic.Int64))
				// More responses than validators are from simultaneous queries, and all of those count.
				if responseCount := counter.(*atomic.Int64).Add(1); responseCount == 1 {
					requestCount.Add(validatorCount/3 + 1)
				} else if responseCount > validatorCount {
					requestCount.Add(1)
				}
			} else if response.ProtoReflect().Descriptor().ParentFile() == proofrelayv1.File_proofrelay_v1_relay_proto {
				requestCount.Add(1)
			}
			upload, _ := response.(*proofrelayv1.SubmitRelayResponse)
			for _, result := range append(upload.GetHeaderResults(), upload.GetMessageResults()...) {
				assert.False(t, ledger.RelayReason(result.GetReason()).IsInvalid(), "forwarded: %s", result.GetDetail())
			}
		})
		startRelayers(t, network, honestCount, behaviors...)
		require.Zero(t, countLateTransfers(t, network, 3))
	})
	t.Logf("%d honest and %d misbehaving relayers: %d requests", honestCount, len(behaviors), requestCount.Load())
	return float64(requestCount.Load())
}

func TestValidatorRequestsDoNotGrowWithTheNumberOfRelayers(t *testing.T) {
	require.Less(t, countValidatorRequests(t, 50), 1.2*countValidatorRequests(t, 5))
}

func TestMisbehavingRelayersCostNoSlotAndGetNothingInvalidForwarded(t *testing.T) {
	countValidatorRequests(t, 1, "duplicate", "withhold", "selective", "partial_batch", "out_of_order", "corrupt_proof", "forged_header", "stale_header", "late_delivery", "early_timeout", "replay", "pruned_timeout")
}

func TestFaultyValidatorCostsNoSlot(t *testing.T) {
	for name, intercept := range map[string]relayertest.Interceptor{
		"paused":          func(ctx context.Context, _ proto.Message) { <-ctx.Done() },
		"empty responses": func(_ context.Context, response proto.Message) { proto.Reset(response) },
		"hides batches and discards uploads": func(_ context.Context, response proto.Message) {
			switch response := response.(type) {
			case *proofrelayv1.ListOutgoingBatchesResponse:
				response.Batches = nil
			case *proofrelayv1.OfferRelayResponse:
				for _, answer := range response.Answers {
					answer.Status = proofrelayv1.OfferStatus_OFFER_STATUS_KNOWN
				}
			}
		},
		"corrupts messages": func(_ context.Context, response proto.Message) {
			download, _ := response.(*proofrelayv1.GetRelayMessagesResponse)
			for _, message := range download.GetMessages() {
				clear(message[len(message)/2:])
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				network := relayertest.NewNetwork(t)
				network.Osprey.Validators[0].SetInterceptor(intercept)
				startRelayers(t, network, 2)
				require.Zero(t, countLateTransfers(t, network, 15))
			})
		})
	}
}

func TestUnrequestedUploadEarnsOnlyWithoutARequestedOne(t *testing.T) {
	for _, honestCount := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			network := relayertest.NewNetwork(t)
			// With a latency, every relayer waits for the same upstream download, and the uploads then race.
			network.SetInterceptor(func(ctx context.Context, _ proto.Message) { _ = poll.Sleep(ctx, 60*time.Millisecond) })
			startRelayers(t, network, honestCount, slices.Repeat([]string{"duplicate"}, 4)...)
			countLateTransfers(t, network, 3)
			income := network.Osprey.GetBalance(misbehavingReceiver, "kestrel/ukes")
			require.Equal(t, honestCount > 0, income == 0, "delivery fees are %d", income)
			income = network.Kestrel.GetBalance(misbehavingReceiver, "ukes")
			require.Equal(t, honestCount > 0, income == 0, "settlement fees are %d", income)
		})
	}
}

func TestSetChangesFromBeforeTheNetworkFileReachTheLightClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := relayertest.NewNetwork(t)
		kestrel := network.Kestrel
		for change := range 2 {
			update := kestrel.BuildGovernance(protocol.ActionUpdateValidators, kestrel.DeriveValidators(4+4*change, 4), 0)
			require.Empty(t, kestrel.CommitTransactions(kestrel.SignOperation(0, update)).Skipped)
			kestrel.CommitEmptyBlocks(2)
		}
		network.BuildOptions().Network.Ledgers[0].Validators = kestrel.State().Validators()
		kestrel.SubmitTransfers(0, relayertest.DistantHeight)
		startRelayers(t, network, 1)
		network.RunUntil(6 * period)
		require.Equal(t, 1, kestrel.CountCredited())
		network.RequireDrained()
	})
}
