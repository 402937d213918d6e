package rpc

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

func formatRanges(ranges []*proofrelayv1.HeightRange) (text string) {
	for _, heights := range ranges {
		text += fmt.Sprintf("[%d,%d]", heights.GetFirstHeight(), heights.GetLastHeight())
	}
	return text
}

func TestGapInHistoryIsNeverReportedAsAbsence(t *testing.T) {
	ledger := ledgertest.NewPair(t, ledgertest.Options{}).Kestrel
	node := startNode(t, ledger)
	ledger.CommitEmptyBlocks(3)
	node.publishBlocks()
	transfer := ledger.SignOperation(0, ledger.BuildTransfer(1))
	ledger.CommitTransactions(transfer)
	ledger.CommitEmptyBlocks(5)
	node.skipHistory(5)
	node.publishBlocks()

	status := callMethod(t, node.service.GetStatus, &proofrelayv1.GetStatusRequest{})
	require.Equal(t, "[1,3][6,9]", formatRanges(status.GetRetainedRanges()))
	require.Equal(t, uint64(6), status.GetEarliestHeight())
	batch := callMethod(t, node.service.GetBatchEvents, &proofrelayv1.GetBatchEventsRequest{AfterHeight: 1})
	require.Equal(t, "[2,3][6,9]", formatRanges(batch.GetSearchedRanges()))
	for _, test := range []struct {
		firstValidHeight, validUntilHeight uint64
		expectedLastHeight                 uint64
		expectStatement                    bool
	}{
		{0, 3, 3, true},
		{0, 4, 9, false},
		{0, 9, 9, false},
		{5, 9, 9, false},
		{6, 9, 9, true},
		{8, 7, 9, false},
	} {
		response := callMethod(t, node.service.GetTransaction, &proofrelayv1.GetTransactionRequest{
			Id: transfer.ID().String(), FirstValidHeight: test.firstValidHeight, ValidUntilHeight: test.validUntilHeight,
		})
		require.Equal(t, "[1,3][6,9]", formatRanges(response.GetSearchedRanges()))
		require.Equal(t, test.expectStatement, response.GetNonInclusion() != nil, "%+v", test)
		require.Equal(t, test.expectedLastHeight, response.GetLastHeight())
	}
}

func TestLookupsWaitForTheirBlock(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	node := startNode(t, pair.Kestrel)
	pair.Kestrel.CommitEmptyBlocks(2)
	transfer := pair.Kestrel.SignOperation(0, pair.Kestrel.BuildTransfer(1))
	pair.Kestrel.CommitTransactions(transfer)
	pair.RelayUntilIdle()

	// A poll that ignored its end condition would outlast this context.
	const waitMs = apilimits.MaxWaitMilliseconds
	ctx, cancel := context.WithTimeout(t.Context(), (waitMs-1000)*time.Millisecond)
	defer cancel()
	var polls sync.WaitGroup
	for _, isFound := range []bool{true, false} {
		transactionQuery := &proofrelayv1.GetTransactionRequest{Id: transfer.ID().String(), WaitMs: waitMs}
		batchQuery := &proofrelayv1.GetBatchEventsRequest{StreamId: protocol.BuildStreamID(0, false), WaitMs: waitMs}
		if !isFound {
			transactionQuery.Id = protocol.Hash{1}.String()
			transactionQuery.ValidUntilHeight = 3
			batchQuery.BatchIndex = 1
			batchQuery.WaitUntilHeight = 3
		}
		polls.Go(func() {
			if response, err := node.service.GetTransaction(ctx, connect.NewRequest(transactionQuery)); assert.NoError(t, err) {
				assert.Equal(t, isFound, response.Msg.GetBlock() != nil)
				assert.Equal(t, isFound, response.Msg.GetNonInclusion() == nil)
			}
		})
		polls.Go(func() {
			if response, err := node.service.GetBatchEvents(ctx, connect.NewRequest(batchQuery)); assert.NoError(t, err) {
				assert.Equal(t, isFound, len(response.Msg.GetBlocks()) == 1)
				assert.GreaterOrEqual(t, response.Msg.GetLastHeight(), uint64(3))
			}
		})
	}
	time.Sleep(50 * time.Millisecond)
	node.publishBlocks()
	polls.Wait()
}

func TestStatusAndStatementsFollowTheUpgrade(t *testing.T) {
	ledger := ledgertest.NewPair(t, ledgertest.Options{Version: protocol.Version1}).Kestrel
	node := startNode(t, ledger)
	ledger.Upgrade()
	ledger.CommitEmptyBlocks(1)
	activationHeight := ledger.State().ActivationHeight()
	for height := uint64(1); height <= activationHeight; height++ {
		node.publishBlock(height)
		trailer := ledger.GetBlock(height).Header.Trailer
		status := callMethod(t, node.service.GetStatus, &proofrelayv1.GetStatusRequest{})
		require.EqualValues(t, trailer.Version(), status.GetProtocolVersion())
		require.Equal(t, height < activationHeight, status.GetNextProtocolVersion() == 2 && status.GetActivationHeight() == activationHeight)
		require.Equal(t, ledger.GetSigningNetworkID().String(), status.GetNetworkId())

		statement := protocol.NonInclusion{NetworkID: trailer.NetworkID, LedgerID: ledger.ID, FirstHeight: 1, LastHeight: height}
		response := callMethod(t, node.service.GetTransaction, &proofrelayv1.GetTransactionRequest{Id: statement.TransactionID.String(), ValidUntilHeight: 1})
		require.True(t, node.PrivateKey.PublicKey().Verify(statement.GetSignedBytes(), protocol.Signature(response.GetNonInclusion().GetSignature())))
	}
}

func TestMisspeltJSONFieldIsRefused(t *testing.T) {
	node := startKestrelNode(t)
	for _, procedure := range listLedgerProcedures() {
		status, body := node.postJSON(procedure, `{"transaction": ["AQ=="]}`)
		require.Equal(t, http.StatusBadRequest, status, procedure)
		require.Contains(t, body, `unknown field \"transaction\"`)
	}
}

func TestBalanceProofsStayAtThePinnedHeight(t *testing.T) {
	ledger := ledgertest.NewPair(t, ledgertest.Options{}).Kestrel
	node := startNode(t, ledger)
	ledger.CommitEmptyBlocks(1)
	node.publishBlocks()
	address := ledgertest.DeriveAccountKey(0).Address()
	request := &proofrelayv1.GetBalanceProofsRequest{Addresses: slices.Repeat([][]byte{address[:]}, apilimits.MaxBalanceAddresses)}
	request.Height = callMethod(t, node.service.GetBalanceProofs, request).GetHeight()
	for range 2 * chain.RecentBlockCount {
		ledger.CommitTransactions(ledger.SignOperation(0, ledger.BuildTransfer(1)))
	}
	node.publishBlocks()

	page := callMethod(t, node.service.GetBalanceProofs, request)
	require.Len(t, page.GetProofs(), apilimits.MaxBalanceAddresses)
	_, err := lightclient.VerifyBalances(ledger.GetBlock(1).Header.Trailer.BalancesRoot, address, page.GetProofs()[0])
	require.NoError(t, err)
	requireFailure(t, node.service.GetBalanceProofs, &proofrelayv1.GetBalanceProofsRequest{Height: 2}, connect.CodeOutOfRange, "start again")
	requireFailure(t, node.service.GetBalanceProofs, &proofrelayv1.GetBalanceProofsRequest{Addresses: [][]byte{{1}}}, connect.CodeInvalidArgument, "addresses[0]")
}

func TestSinglePageOfBalanceProofsTakesNoPin(t *testing.T) {
	ledger := ledgertest.NewPair(t, ledgertest.Options{}).Kestrel
	node := startNode(t, ledger)
	for range chain.RecentBlockCount + 1 {
		ledger.CommitEmptyBlocks(1)
		node.publishBlocks()
		page := callMethod(t, node.service.GetBalanceProofs, &proofrelayv1.GetBalanceProofsRequest{SinglePage: true})
		require.Equal(t, ledger.Height(), page.GetHeight())
	}
	requireFailure(t, node.service.GetBalanceProofs, &proofrelayv1.GetBalanceProofsRequest{Height: 1},
		connect.CodeOutOfRange, "start again")
}

func TestPinsAreCurrentBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pins statePins
		tip := chain.NewTip()
		for height := range uint64(100) {
			tip.Publish(&chain.PublishedBlock{Height: height})
			pinned, err := pins.pinLatest(t.Context(), tip)
			require.NoError(t, err)
			require.Equal(t, height, pinned.Height)
			synctest.Wait()
			require.Nil(t, pins.findBlock(height-uint64(pinLifetime/pinInterval)))
		}
		time.Sleep(pinLifetime - time.Second)
		require.NotNil(t, pins.findBlock(99))
		time.Sleep(2 * time.Second)
		require.Nil(t, pins.findBlock(99))
	})
}

// BenchmarkBalanceProofs fetches and verifies the balances of 100,000 addresses at one height.
func BenchmarkBalanceProofs(b *testing.B) {
	addresses := make([]protocol.Address, 100_000)
	encoded := make([][]byte, len(addresses))
	for index := range addresses {
		digest := protocol.HashBytes(fmt.Append(nil, index))
		copy(addresses[index][:], digest[:])
		encoded[index] = addresses[index][:]
	}
	ledger := ledgertest.NewPair(b, ledgertest.Options{ExtraAddresses: addresses}).Kestrel
	node := startNode(b, ledger)
	ledger.CommitEmptyBlocks(1)
	node.publishBlocks()
	for b.Loop() {
		for page := range slices.Chunk(encoded, apilimits.MaxBalanceAddresses) {
			response, err := node.service.GetBalanceProofs(b.Context(), connect.NewRequest(&proofrelayv1.GetBalanceProofsRequest{Addresses: page}))
			require.NoError(b, err)
			for index, address := range page {
				_, err := lightclient.VerifyBalances(ledger.State().BalancesRoot(), protocol.Address(address), response.Msg.GetProofs()[index])
				require.NoError(b, err)
			}
		}
	}
}
