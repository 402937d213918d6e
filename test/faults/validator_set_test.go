package faults_test

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/protocol"
)

// Exit codes of docs/cli.md.
const (
	exitRejected    = 3
	exitUnavailable = 4
)

func TestLateRelayerFinishesTransfersAfterSetReplacementAndPruning(t *testing.T) {
	n := createNetwork(t, func(options *devnet.Options) {
		options.Ledgers[1].BlockInterval = options.Ledgers[0].BlockInterval
		options.EditConfig = func(_ *devnet.Process, validator *config.Validator) {
			validator.HistoryRetention.Duration = 5 * time.Second
			validator.AllowHistoryLoss = true
		}
	})
	const setSize = 2
	n.restrictGenesisSets(setSize)
	n.startValidators()
	n.saveTransfers(distantTimeout, expiredTimeout)

	for index := range setSize {
		for _, ledger := range n.Client.Ledgers() {
			validators := n.ListValidators(ledger.ID())[index:]
			n.interruptSetUpdate(ledger, validators[:setSize], "--remove", validators[0].PublicKey.String(), "--add", validators[setSize].PublicKey.String())
		}
		n.saveTransfers(distantTimeout, expiredTimeout)
	}
	var lastHeights [2]uint64
	for index, ledger := range n.Client.Ledgers() {
		tip, summary := n.getSummary(ledger)
		require.Zero(t, summary.ClientHeight, "no relayer has run")
		lastHeights[index] = tip.Height()
		for _, retired := range n.ListValidators(ledger.ID())[:setSize] {
			require.Zero(t, ledger.GetValidators(tip).GetPower(retired.PublicKey))
			require.NoError(t, retired.Kill())
		}
	}
	for index, ledger := range n.Client.Ledgers() {
		for _, endpoint := range ledger.Endpoints()[setSize:] {
			n.waitForPruning(endpoint, lastHeights[index])
		}
	}

	n.runCommand(0, "relayer", "--once",
		"--fee-receiver", protocol.FormatAddress(n.Kestrel.ID(), n.relayer.PublicKey.Address()),
		"--fee-receiver", protocol.FormatAddress(n.Osprey.ID(), n.relayer.PublicKey.Address()))
	n.requireSettlement()
}

func TestRepeatedSetUpdateWaitsWhenTheSetReturnsToTheTrustedOne(t *testing.T) {
	n := createNetwork(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	n.startValidators()
	validators := n.ListValidators(n.Kestrel.ID())
	n.interruptSetUpdate(n.Kestrel, validators, "--add", validators[0].PublicKey.String()+":2")
	intermediateTip, _ := n.getSummary(n.Kestrel)
	arguments := n.interruptSetUpdate(n.Kestrel, validators, "--add", validators[0].PublicKey.String()+":1")

	output := n.runCommand(exitUnavailable, append(arguments, "--wait-timeout", "2s")...)
	require.NotContains(t, output, "has passed the change")

	require.NoError(t, n.relayer.Start())
	require.Contains(t, n.runCommand(0, arguments...), "has passed the change")
	n.waitForBlocks(n.Osprey, 1)
	_, summary := n.getSummary(n.Osprey)
	require.Greater(t, summary.ClientHeight, intermediateTip.Height())
}

// restrictGenesisSets leaves the first setSize validators of each ledger in the genesis and in the
// clients' network file. The others follow their ledger without voting.
func (n *testNetwork) restrictGenesisSets(setSize int) {
	document, err := genesis.Load(n.GenesisPath())
	require.NoError(n.t, err)
	endpoints := make(map[string][]string)
	for index, ledger := range n.Client.Ledgers() {
		endpoints[ledger.ID()] = ledger.Config().Endpoints
		for _, spare := range n.ListValidators(ledger.ID())[setSize:] {
			isSpare := func(member protocol.Validator) bool { return member.PublicKey == spare.PublicKey }
			document.Ledgers[index].Validators = slices.DeleteFunc(document.Ledgers[index].Validators, isSpare)
		}
	}
	require.NoError(n.t, document.Save(n.GenesisPath()))
	require.NoError(n.t, networkfile.Build(document, endpoints).Save(n.NetworkPath()))
	n.reopenClient()
}

// interruptSetUpdate changes the set of ledger, and kills `governance submit` while it waits for
// a relayer. It returns that command's arguments.
func (n *testNetwork) interruptSetUpdate(ledger *client.Ledger, approvers []*devnet.Process, proposeFlags ...string) []string {
	n.t.Helper()
	previous, _ := n.getSummary(ledger)
	arguments := append([]string{"governance", "submit"}, n.writeApprovedProposal(approvers, append([]string{"validators"}, proposeFlags...)...)...)
	command := n.newCommand(arguments...)
	require.NoError(n.t, command.Start())
	n.waitUntil("the new set of "+ledger.ID()+" signs", func() bool {
		tip, _ := n.getSummary(ledger)
		return tip.Height() > previous.Height() && tip.ValidatorsHash() != previous.ValidatorsHash()
	})
	require.NoError(n.t, command.Process.Kill())
	require.ErrorContains(n.t, command.Wait(), "killed")
	return arguments
}

// waitForPruning waits until endpoint has neither the block nor the events of height.
func (n *testNetwork) waitForPruning(endpoint *client.Endpoint, height uint64) {
	n.t.Helper()
	n.waitUntil(endpoint.URL+" has pruned its history", func() bool {
		_, blockErr := endpoint.Service.GetBlock(n.ctx, connect.NewRequest(&proofrelayv1.GetBlockRequest{Height: height}))
		_, eventsErr := endpoint.Service.GetBlockEvents(n.ctx, connect.NewRequest(&proofrelayv1.GetBlockEventsRequest{FirstHeight: height, MaxBlocks: 1}))
		return connect.CodeOf(blockErr) == connect.CodeOutOfRange && connect.CodeOf(eventsErr) == connect.CodeOutOfRange
	})
}
