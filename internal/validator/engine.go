package validator

import (
	"context"
	"crypto/ed25519"
	"time"

	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/internal/validator/catchup"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
)

// slowOperationTime is several times what a transaction or a packet takes to execute on the smallest
// suggested machine.
const slowOperationTime = 10 * time.Microsecond

// operationsPerChannel is the cost of loading and rehashing a channel's state (journal/channel-state.md).
const operationsPerChannel = 3

func (n *node) buildEngineOptions(gate *catchup.VoteGate) consensus.EngineOptions {
	traffic := telemetry.NewTraffic(n.registry, "consensus")
	network := consensus.NetworkOptions{
		PrivateKey: n.getStandardKey(), ListenAddress: n.config.ConsensusAddress,
		SentBytes: traffic.Egress, ReceivedBytes: traffic.Ingress,
	}
	for _, configured := range n.config.Peers {
		network.Peers = append(network.Peers, consensus.Endpoint{
			PublicKey: configured.PublicKey[:], Address: configured.ConsensusAddress,
		})
	}
	return n.options.Decorator.DecorateEngine(consensus.EngineOptions{
		Application:  n.replica,
		Signer:       n.signer,
		Network:      network,
		Schedule:     n.genesis.Schedule,
		Clock:        n.clock,
		IsResponsive: func(publicKey ed25519.PublicKey) bool { return n.monitor.IsResponsive(peer.ID(publicKey)) },
		Ping: func(ctx context.Context, publicKey ed25519.PublicKey) error {
			return n.mesh.Ping(ctx, peer.ID(publicKey))
		},
		WaitForSetConfirmation: gate.WaitUntilOpen,
		GetMaxBlockBytes:       n.replica.GetMaxBlockBytes,
		EstimateProposalTime:   n.estimateProposalTime,
		GetEarlyExecutionTime:  n.replica.GetEarlyExecutionTime,
		OnDecision:             telemetry.NewStage(n.registry, "slot_to_decision").Observe,
	}, Components{Tip: n.tip, Bodies: n.bodies, Mesh: n.mesh})
}

// estimateProposalTime judges by the local pools, which hold nearly what the proposer's do, and which
// a proposer cannot fill for free.
func (n *node) estimateProposalTime() time.Duration {
	var operationCount int
	for _, bundle := range n.mempool.ListCandidates() {
		operationCount += len(bundle.Transactions) + operationsPerChannel*bundle.ChannelUseCount
	}
	state := n.tip.Latest().State
	for _, relay := range n.relays.ListCandidates(state) {
		if relay.Body != nil {
			operationCount += relay.Message.Batch.PacketCount + operationsPerChannel*relay.Body.ChannelRunCount()
		} else if settled, isFound := state.Channels().GetBatch(relay.Message.Batch.BatchID); isFound {
			operationCount += settled.PacketCount + operationsPerChannel*len(settled.Runs)
		}
	}
	return time.Duration(operationCount) * slowOperationTime
}
