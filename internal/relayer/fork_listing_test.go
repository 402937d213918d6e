package relayer_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/gateway/relayproxy"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/relayer/relayertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// simulateVersion3Network has light clients without a state proof.
func simulateVersion3Network(t *testing.T, test func(t *testing.T, network *relayertest.Network)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, relayertest.NewNetworkWith(t, ledgertest.Options{Version: protocol.Version3}))
	})
}

func TestFaultyMinorityRaisesNoForkAlarmBehindAGateway(t *testing.T) {
	alterRoots := func(_ context.Context, response proto.Message) {
		listing, _ := response.(*proofrelayv1.ListVerifiedRootsResponse)
		for _, root := range listing.GetRoots() {
			root.ProtocolRoot[0] ^= 1
		}
	}
	for name, intercept := range map[string]relayertest.Interceptor{"altered roots": alterRoots, "invented receipts": inventReceipts} {
		t.Run(name, func(t *testing.T) {
			simulateEachVersion(t, protocol.Version3, func(t *testing.T, network *relayertest.Network) {
				network.Osprey.CommitEmptyBlocks(1)
				network.Kestrel.CommitLatestHeader()
				network.Kestrel.Validators[0].SetInterceptor(intercept)
				network.Kestrel.Validators[1].SetInterceptor(intercept)
				alarms := &lineCounter{phrases: []string{"forked"}}
				options := network.AddGateway(func(options relayproxy.Options) http.Handler { return relayproxy.New(t.Context(), options) })
				options.Logger = slog.New(slog.NewTextHandler(alarms, nil))
				network.StartRelayer(func(ctx context.Context, _ relayer.Options) error { return relayer.Run(ctx, options) })
				network.RunUntil(600 * time.Second)
				require.Zero(t, alarms.Load())
			})
		})
	}
}

func TestHiddenRecoveryRaisesNoAlarmForTheOldFork(t *testing.T) {
	simulateEachVersion(t, protocol.Version3, func(t *testing.T, network *relayertest.Network) {
		kestrel := network.Kestrel
		deliverForkedBatch(network)
		kestrel.SubmitOperations(kestrel.Approve(&protocol.Governance{Action: protocol.ActionFreezeClient}))
		network.RunUntil(12 * time.Second)
		kestrel.SubmitOperations(kestrel.BuildGovernance(protocol.ActionRecoverClient, kestrel.State().Client().Validators(), 1))
		network.RunUntil(14 * time.Second)
		kestrel.Validators[0].SetInterceptor(func(_ context.Context, response proto.Message) {
			if notice, isNotice := response.(*proofrelayv1.WaitForBlockResponse); isNotice {
				notice.LightClient.RecoveryHeight = 0
			}
		})
		alarms := startCountingRelayer(network, "forked")
		network.RunUntil(600 * time.Second)
		require.Zero(t, alarms.Load())
	})
}

func TestOnceAwaitsAListingOfTheRoots(t *testing.T) {
	simulateVersion3Network(t, func(t *testing.T, network *relayertest.Network) {
		network.SetInterceptor(func(_ context.Context, response proto.Message) {
			if listing, isRootListing := response.(*proofrelayv1.ListVerifiedRootsResponse); isRootListing {
				listing.Roots = []*proofrelayv1.VerifiedRoot{{Height: 1}} // The missing protocol_root is an error.
			}
		})
		network.RunUntil(12 * time.Second)
		result := startOnce(t, network)
		network.RunUntil(60 * time.Second)
		require.Empty(t, result)
		network.SetInterceptor(func(context.Context, proto.Message) {})
		network.RunUntil(96 * time.Second)
		require.Len(t, result, 1)
		require.NoError(t, <-result)
	})
}

func hideRoots(_ context.Context, response proto.Message) {
	if listing, isRootListing := response.(*proofrelayv1.ListVerifiedRootsResponse); isRootListing {
		listing.Roots = nil
	}
}

func TestOnceFindsAProvenRootThatEveryListingHides(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		acceptForgedHeader(network)
		network.SetInterceptor(hideRoots)
		network.RunUntil(240 * time.Second)
		result := startOnce(t, network)
		network.RunUntil(248 * time.Second)
		require.Error(t, <-result)
		require.True(t, network.Kestrel.State().Client().IsFrozen())
	})
}

func TestOnceFindsAForkWhoseRootOneValidatorHides(t *testing.T) {
	for name, start := range map[string]func(*testing.T, *relayertest.Network) <-chan error{
		"validators": startOnce, "gateway": startOnceThroughGateway,
	} {
		for index := range relayertest.ValidatorCount {
			t.Run(fmt.Sprintf("validator %d through %s", index, name), func(t *testing.T) {
				simulateVersion3Network(t, func(t *testing.T, network *relayertest.Network) {
					acceptForgedHeader(network)
					network.Kestrel.Validators[index].SetInterceptor(hideRoots)
					network.RunUntil(240 * time.Second)
					result := start(t, network)
					network.RunUntil(248 * time.Second)
					require.Error(t, <-result)
					require.True(t, network.Kestrel.State().Client().IsFrozen())
				})
			})
		}
	}
}
