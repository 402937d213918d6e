package relayer_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/relayer/relayertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// acceptForgedHeader makes Kestrel's light client accept a forged header of height 2, at 24 s.
func acceptForgedHeader(network *relayertest.Network) {
	network.RunUntil(24 * time.Second)
	forged := network.Osprey.ForgeHeader(2, protocol.Trailer{ProtocolRoot: protocol.Hash{1}})
	network.Kestrel.CommitRelays(network.Kestrel.PrepareHeader(forged))
}

func TestObsoleteEvidenceIsNotResubmittedAfterRecovery(t *testing.T) {
	for name, recovery := range map[string]struct {
		firstValidatorIndex int
		height              uint64
	}{
		"at the height of the fork":  {0, 2},
		"below it, with another set": {10, 1},
	} {
		t.Run(name, func(t *testing.T) {
			simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
				kestrel := network.Kestrel
				acceptForgedHeader(network)
				submissions := startCountingRelayer(network, "submitting evidence")
				network.RunUntil(72 * time.Second)
				require.True(t, kestrel.State().Client().IsFrozen())
				require.Positive(t, submissions.Swap(0))

				validators := network.Osprey.DeriveValidators(recovery.firstValidatorIndex, 4)
				kestrel.SubmitOperations(kestrel.BuildGovernance(protocol.ActionRecoverClient, validators, recovery.height))
				network.RunUntil(132 * time.Second)
				require.False(t, kestrel.State().Client().IsFrozen())
				require.Zero(t, submissions.Load())
			})
		})
	}
}

func TestFalseRecoveryHeightOnlyPostponesEvidence(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		acceptForgedHeader(network)
		network.SetInterceptor(func(ctx context.Context, response proto.Message) {
			answerKnown(ctx, response) // discards the first submission
			if notice, ok := response.(*proofrelayv1.WaitForBlockResponse); ok {
				notice.LightClient.RecoveryHeight = math.MaxUint64
			}
		})
		network.StartRelayer(relayer.Run)
		network.RunUntil(60 * time.Second)
		require.False(t, network.Kestrel.State().Client().IsFrozen())

		network.SetInterceptor(func(context.Context, proto.Message) {})
		network.RunUntil(96 * time.Second)
		require.True(t, network.Kestrel.State().Client().IsFrozen())
	})
}

func TestForgedHeaderIsFoundInABlockAboveTheResponseSizeLimit(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		acceptForgedHeader(network)
		block := network.Kestrel.GetBlock(network.Kestrel.Height())
		block.Items = append(block.Items, make([]byte, 16<<20))
		network.StartRelayer(relayer.Run)
		network.RunUntil(72 * time.Second)
		require.True(t, network.Kestrel.State().Client().IsFrozen())
	})
}
