package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// replaceValidators commits three Kestrel blocks. The validators from firstIndex on sign the last.
func (n *testNetwork) replaceValidators(firstIndex int) {
	update := n.Kestrel.BuildGovernance(protocol.ActionUpdateValidators, n.Kestrel.DeriveValidators(firstIndex, 4), 0)
	require.Empty(n.t, n.Kestrel.CommitTransactions(n.Kestrel.SignOperation(0, update)).Skipped)
	n.Kestrel.CommitEmptyBlocks(2)
}

func TestForgedHeaderIsRefusedEvenFromEveryValidator(t *testing.T) {
	n := startNetwork(t)
	n.Kestrel.CommitEmptyBlocks(2)
	n.publishBlocks()
	for expectedError, edit := range map[string]func(*ledgertest.HeaderTemplate){
		"more than two thirds":   func(template *ledgertest.HeaderTemplate) { template.SignerCount = 2 },
		"chain_id is":            func(template *ledgertest.HeaderTemplate) { template.LedgerID = "osprey" },
		"height 2, expected 1":   func(template *ledgertest.HeaderTemplate) { template.Height = 2 },
		"no endpoint or archive": func(template *ledgertest.HeaderTemplate) { template.Validators = n.Kestrel.DeriveValidators(1, 4) },
	} {
		template := n.Kestrel.GetHeaderTemplate(1)
		edit(&template)
		forged := n.Kestrel.SignHeader(template).Encode()
		injectFault(n.kestrel.validators, withoutArchive(editResponses(func(response *proofrelayv1.GetHeaderResponse) { response.Header = forged })))
		_, err := n.kestrel.sdk.GetHeader(n.ctx, 1)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestClientFollowsSeveralPagesOfSetChanges(t *testing.T) {
	n := startNetwork(t)
	for change := range 70 {
		n.replaceValidators(4 * ((change + 1) % 67)) // change 66 restores the genesis set
	}
	n.publishBlocks()
	injectFault(n.kestrel.validators[:1], editResponses(func(response *proofrelayv1.ListValidatorSetChangesResponse) { response.Reset() }))

	for _, height := range []uint64{n.Kestrel.Height(), 1, 100, 3 * 67} {
		header, err := n.kestrel.sdk.GetHeader(n.ctx, height)
		require.NoError(t, err)
		require.Equal(t, n.Kestrel.GetHeaderTemplate(height).Validators, n.kestrel.sdk.GetValidators(header))
	}
}

func TestRunningClientFollowsASetChangeButNotAForgedOne(t *testing.T) {
	n := startNetwork(t)
	n.Kestrel.CommitEmptyBlocks(1)
	n.publishBlocks()
	_, err := n.kestrel.sdk.GetTip(n.ctx)
	require.NoError(t, err)
	n.replaceValidators(4)
	n.publishBlocks()

	change := n.Kestrel.GetHeaderTemplate(3)
	tip := n.Kestrel.GetHeaderTemplate(4)
	tip.Validators = n.Kestrel.DeriveValidators(20, 4)
	change.NextValidators = tip.Validators
	change.SignerCount = 1
	injectFault(n.kestrel.validators[:1], serveFork(n, tip, change))
	requireGenuineHeader(n, 4)
}

func TestRetiredKeysDoNotDeceiveANewClient(t *testing.T) {
	n := startNetwork(t)
	n.replaceValidators(4)
	n.publishBlocks()
	injectFault(n.kestrel.validators[1:], delayResponses(50*time.Millisecond))

	signedByRetired := n.Kestrel.GetHeaderTemplate(1)
	signedByRetired.Height = 3
	injectFault(n.kestrel.validators[:1], serveFork(n, signedByRetired))
	requireGenuineHeader(n, 3)

	change := n.Kestrel.GetHeaderTemplate(2)
	tip := n.Kestrel.GetHeaderTemplate(3)
	tip.Validators = n.Kestrel.DeriveValidators(20, 4)
	change.NextValidators = tip.Validators
	injectFault(n.kestrel.validators[:1], serveFork(n, tip, change))
	n.openClient()
	requireGenuineHeader(n, 3)
}

// serveFork returns a fault that answers with the header tip and the set changes that lead to it.
func serveFork(n *testNetwork, tip ledgertest.HeaderTemplate, changes ...ledgertest.HeaderTemplate) fault {
	encodedTip := n.Kestrel.SignHeader(tip).Encode()
	var encodedChanges [][]byte
	for _, change := range changes {
		encodedChanges = append(encodedChanges, n.Kestrel.SignHeader(change).Encode())
	}
	return editResponses(func(response proto.Message) {
		switch response := response.(type) {
		case *proofrelayv1.GetHeaderResponse:
			response.Header = encodedTip
		case *proofrelayv1.ListValidatorSetChangesResponse:
			response.Headers = encodedChanges
		}
	})
}

func requireGenuineHeader(n *testNetwork, height uint64) {
	n.t.Helper()
	header, err := n.kestrel.sdk.GetHeader(n.ctx, height)
	require.NoError(n.t, err)
	require.Equal(n.t, n.Kestrel.GetBlock(height).Header.Hash(), header.Hash())
}

func TestNetworkFileMayPinALaterSet(t *testing.T) {
	n := startNetwork(t)
	n.replaceValidators(4)
	n.config.Ledgers[0].Validators = n.Kestrel.State().Validators()
	n.replaceValidators(8)
	n.publishBlocks()
	n.openClient()

	requireGenuineHeader(n, 6)
	requireGenuineHeader(n, 1)
}

func TestWrongNetworkFileEndsEveryWait(t *testing.T) {
	n := startNetwork(t)
	reference := n.commitTransfer(7)
	n.publishBlocks()
	n.config.Ledgers[0].Validators = n.Kestrel.DeriveValidators(4, 4)
	n.openClient()

	_, err := collectDeposits(n.ctx, n.kestrel, client.Cursor{})
	require.ErrorIs(t, err, lightclient.ErrUntrustedValidators)
	_, err = n.kestrel.sdk.WaitForBlock(n.ctx, 0)
	require.ErrorIs(t, err, lightclient.ErrUntrustedValidators)
	_, err = n.kestrel.sdk.Wait(n.ctx, reference, client.WaitOptions{})
	require.ErrorIs(t, err, lightclient.ErrUntrustedValidators)
}

// forkFirstValidator makes validator 0 serve the returned ledger, which keeps the genesis set forever.
func (n *testNetwork) forkFirstValidator(options ledgertest.Options) *ledgertest.Ledger {
	n.kestrel.validators[0].ledger = ledgertest.NewPair(n.t, options).Kestrel
	return n.kestrel.validators[0].ledger
}

func commitDeposit(ledger *ledgertest.Ledger) {
	ledger.CommitTransactions(ledger.SignOperation(0, &protocol.Send{Payment: ledger.BuildTransfer(900).Payment}))
}

func TestRetiredKeysForgeNoDeposit(t *testing.T) {
	t.Parallel()
	for name, depositHeight := range map[string]int{"while the set was current": 2, "after it retired": 10} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t)
			fork := n.forkFirstValidator(ledgertest.Options{})
			fork.CommitEmptyBlocks(1)
			n.publishFirstBlocks()
			_, err := collectDeposits(n.ctx, n.kestrel, client.Cursor{})
			require.NoError(t, err)

			n.replaceValidators(4)
			n.Osprey.CommitRelays(n.Osprey.FetchHeader(3))
			n.Kestrel.CommitEmptyBlocks(6)
			fork.CommitEmptyBlocks(depositHeight - 2)
			commitDeposit(fork)
			n.publishBlocks()
			for _, prepareClient := range []func(){n.kestrel.sdk.UseFileOrder, n.openClient} {
				prepareClient()
				deposits, err := collectDeposits(n.ctx, n.kestrel, n.kestrel.sdk.NewCursor(2))
				require.NoError(t, err)
				require.Empty(t, deposits)
			}
		})
	}
}

func TestRetiredKeysForgeNoBalanceAndNoTip(t *testing.T) {
	n := startNetwork(t)
	fork := n.forkFirstValidator(ledgertest.Options{})
	commitDeposit(fork)
	fork.CommitEmptyBlocks(9)
	n.replaceValidators(4)
	n.Osprey.CommitEmptyBlocks(1)
	n.publishBlocks()

	balances, err := n.kestrel.sdk.GetBalances(n.ctx, receiver)
	require.NoError(t, err)
	require.Equal(t, client.Balances{Height: 3, Coins: n.Kestrel.State().GetBalances(receiver)}, balances)
	n.openClient()
	transaction, _ := signDefaultTransfer(n)
	require.EqualValues(t, 3+client.DefaultValidity/(2*time.Second), transaction.ValidUntilHeight)
}

func TestOmittedSetChangesDoNotEndAStream(t *testing.T) {
	n := startNetwork(t)
	for _, firstIndex := range []int{4, 0, 8} {
		n.replaceValidators(firstIndex)
		commitDeposit(n.Kestrel)
	}
	n.publishBlocks()
	injectFault(n.kestrel.validators[:1], editResponses(func(response *proofrelayv1.ListValidatorSetChangesResponse) {
		response.Headers = response.Headers[max(len(response.Headers)-1, 0):]
	}))

	deposits, err := collectDeposits(n.ctx, n.kestrel, client.Cursor{})
	require.NoError(t, err)
	require.Len(t, deposits, 3)
}

func TestOneArchiveSufficesWhileAThirdOfTheSignersIsCurrent(t *testing.T) {
	n := startVersion3Network(t)
	reference := n.commitTransfer(7)
	pruneHistory(n.kestrel.validators[1:], 1)
	n.replaceValidators(2)
	n.publishBlocks()
	// Without the later headers, only its signers can confirm the block.
	injectFault(n.kestrel.validators, refuseArchive)
	status, err := n.kestrel.sdk.GetInclusion(n.ctx, reference)
	require.NoError(t, err)
	require.Equal(t, client.StateSaved, status.State)

	n.replaceValidators(3)
	n.publishBlocks()
	n.openClient()
	status, err = n.kestrel.sdk.GetInclusion(n.ctx, reference)
	require.NoError(t, err)
	require.Equal(t, client.StateUnknown, status.State)
	require.ErrorIs(t, status.Cause, client.ErrArchiveUnavailable)
}

func TestSharedHeaderCacheSharesNoTrust(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	cache := client.NewHeaderCache()
	getTip := func() error {
		sdk, err := client.New(n.config, client.WithHeaderCache(cache))
		require.NoError(t, err)
		defer sdk.Close()
		_, err = sdk.Ledgers()[0].GetTip(n.ctx)
		return err
	}
	require.NoError(t, getTip())
	n.config.NetworkID[0]++
	require.ErrorIs(t, getTip(), lightclient.ErrWrongNetwork)
	n.config.NetworkID[0]--
	n.config.Ledgers[0].Validators = n.Kestrel.DeriveValidators(4, 4)
	require.ErrorIs(t, getTip(), lightclient.ErrUntrustedValidators)
}
