package faults_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/lightclient"
)

// rejectionPatterns match the reason for which an honest validator rejects each behavior.
var rejectionPatterns = map[string]*regexp.Regexp{
	wrongRoot:       regexp.MustCompile("but execution gives"),
	forgedSignature: regexp.MustCompile("invalid signature"),
	redundantRelay:  regexp.MustCompile("already (received|verified|pruned)|not in flight|no packet can be settled"),
	withheldBody:    regexp.MustCompile("body is unavailable"),
}

func TestByzantineProposerChangesNoOutcome(t *testing.T) {
	// If Osprey's interval divided Kestrel's proposer cycle of 1.2 s, relay messages could miss every
	// turn of the Byzantine validator.
	n := createNetwork(t, func(options *devnet.Options) { options.Ledgers[1].BlockInterval = 500 * time.Millisecond })
	byzantine := n.ListValidators(n.Kestrel.ID())[0]
	honest := n.ListValidators(n.Kestrel.ID())[1]
	setBehaviors(byzantine, wrongRoot, forgedSignature, redundantRelay, censoredBlock, withheldBody)
	n.startValidators()
	n.saveTransfers(distantTimeout, expiredTimeout)
	require.NoError(t, n.relayer.Start())

	isFinalized := func(proposal logRecord) bool {
		_, err := n.Kestrel.WaitForBlock(n.ctx, proposal.Height-1)
		require.NoError(t, err)
		header, err := n.Kestrel.GetHeader(n.ctx, proposal.Height)
		require.NoError(t, err)
		return fmt.Sprintf("%X", header.Consensus.DataHash) == proposal.DataHash
	}
	stopLoad := n.startLoad()
	for behavior := range rejectionPatterns {
		n.waitUntil(behavior+" is rejected", func() bool { return n.hasRejected(honest, byzantine, behavior) })
	}
	n.waitUntil("a censored block is finalized", func() bool { return slices.ContainsFunc(n.listLogRecords(byzantine, censoredBlock), isFinalized) })
	stopLoad()

	n.requireSettlement()
	n.requireConsistentHistory()
	for behavior := range rejectionPatterns {
		require.False(t, slices.ContainsFunc(n.listLogRecords(byzantine, behavior), isFinalized), behavior)
	}
}

// hasRejected reports whether honest has rejected a proposal with behavior, for the expected reason.
func (n *testNetwork) hasRejected(honest, byzantine *devnet.Process, behavior string) bool {
	proposals := n.listLogRecords(byzantine, behavior)
	return slices.ContainsFunc(n.listLogRecords(honest, "rejected proposal"), func(rejection logRecord) bool {
		return rejectionPatterns[behavior].MatchString(rejection.Reason) &&
			slices.ContainsFunc(proposals, func(proposal logRecord) bool { return proposal.Height == rejection.Height })
	})
}

func TestFalseAPIAnswersChangeNoOutcome(t *testing.T) {
	n := createNetwork(t)
	behaviors := []string{droppedSubmission, falseNonInclusion, falseKnown, hiddenBatches, alteredBalance}
	var byzantine []*devnet.Process
	for _, ledger := range n.Client.Ledgers() {
		validators := n.ListValidators(ledger.ID())
		setBehaviors(validators[0], behaviors...)
		// The relayer rotates through the source's and the destination's validators in lockstep. One validator
		// can thus get only the rounds whose batches are hidden, but two cannot.
		setBehaviors(validators[1], falseKnown)
		byzantine = append(byzantine, validators[:2]...)
	}
	n.startValidators()
	n.saveTransfers(distantTimeout, expiredTimeout)
	require.NoError(t, n.relayer.Start())

	var walletTransfers []*transfer
	stopLoad := n.startLoad()
	for _, behavior := range behaviors {
		n.waitUntil(behavior+" has occurred", func() bool {
			walletTransfers = append(walletTransfers, n.runNewWallet())
			return slices.ContainsFunc(byzantine, func(process *devnet.Process) bool { return len(n.listLogRecords(process, behavior)) > 0 })
		})
	}
	stopLoad()
	n.transfers = append(n.transfers, walletTransfers...)

	n.requireSettlement()
	n.requireConsistentHistory()
}

// runNewWallet saves a Kestrel transfer and checks a balance with a new client. A client keeps its random order of
// endpoints while they answer, so a single one may never contact the Byzantine validator.
func (n *testNetwork) runNewWallet() *transfer {
	wallet := mustSucceed(client.Open(n.NetworkPath()))
	defer wallet.Close()
	saved := newTransfer(wallet.Ledgers()[0], distantTimeout)
	require.NoError(n.t, n.submitTransfer(saved))
	n.requireBalance(saved.source, n.LoadAccount(n.t, "bob").Address(), saved.denom, devnet.DemoBalance)
	saved.source = n.Kestrel
	return saved
}

func TestClientThatReachesOnlyAByzantineValidatorGetsNoFalseResult(t *testing.T) {
	n := createNetwork(t, func(options *devnet.Options) { options.Ledgers[1].ValidatorCount = 1 })
	byzantine := n.ListValidators(n.Kestrel.ID())[0]
	setBehaviors(byzantine, falseNonInclusion, alteredBalance)
	n.startValidators()
	reference := n.saveShortLivedTransfer()
	_, err := n.Kestrel.WaitForBlock(n.ctx, reference.ValidUntilHeight)
	require.NoError(t, err)

	network, err := client.LoadNetwork(n.NetworkPath())
	require.NoError(t, err)
	for index := range network.Ledgers[0].Endpoints {
		network.Ledgers[0].Endpoints[index] = "http://" + byzantine.APIAddress + strings.Repeat(aliasPrefix, index)
	}
	eclipsedClient, err := client.New(network)
	require.NoError(t, err)
	defer eclipsedClient.Close()
	eclipsed := eclipsedClient.Ledgers()[0]
	_, err = eclipsed.WaitForBlock(n.ctx, reference.ValidUntilHeight)
	require.NoError(t, err)

	status, err := eclipsed.GetInclusion(n.ctx, reference)
	require.NoError(t, err)
	require.Equal(t, client.StateUnknown, status.State, "four attestations of one key are a quarter of the voting power")
	require.NotEmpty(t, n.listLogRecords(byzantine, falseNonInclusion))
	_, err = eclipsed.GetBalances(n.ctx, n.sender.Address())
	require.ErrorContains(t, err, lightclient.ErrInvalidBalanceProof.Error()+": computed root")

	status, err = n.Kestrel.GetInclusion(n.ctx, reference)
	require.NoError(t, err)
	require.Equal(t, client.StateSaved, status.State)
}

// saveShortLivedTransfer saves a Kestrel transfer with the shortest validity that this machine meets.
func (n *testNetwork) saveShortLivedTransfer() client.Reference {
	request := newTransfer(n.Kestrel, distantTimeout).buildRequest()
	for request.Validity = 2 * time.Second; ; request.Validity *= 2 {
		signed, err := n.Kestrel.SignTransfer(n.ctx, n.sender, request)
		require.NoError(n.t, err)
		status, err := n.Kestrel.SubmitAndWait(n.ctx, signed, client.WaitOptions{Until: client.StateSaved})
		require.NoError(n.t, err)
		if status.State == client.StateSaved {
			return mustSucceed(client.NewReference(signed))
		}
	}
}
