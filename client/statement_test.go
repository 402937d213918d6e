package client_test

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

type statementResponse = proofrelayv1.GetStatementResponse

// selectGateways returns the network as a client sees it that knows only the first gatewayCount gateways.
func (n *gatewayNetwork) selectGateways(gatewayCount int) *gatewayNetwork {
	selected := *n
	selected.config = new(*n.config)
	selected.config.Gateways = n.config.Gateways[:gatewayCount]
	return &selected
}

func (n *gatewayNetwork) testStatementOfTwoGateways(t *testing.T) {
	n = n.selectGateways(2)
	honest := n.openWallet(t, nil)
	credit := honest.payReceiver(t, n.key).Credited
	period := client.StatementRequest{StartTime: credit.Time.Add(-time.Second), EndTime: credit.Time.Add(time.Second), TrustOperators: true}
	statement, err := honest.source.Counterparty().GetStatement(honest.ctx, honest.receiver, period)
	require.NoError(t, err)
	require.Equal(t, client.CompletenessQuorum, statement.Completeness)
	require.Equal(t, 1, statement.RowCount)

	w := n.openWallet(t, editGatewayResponses(func(response *statementResponse) { response.Rows = nil }))
	_, err = w.source.Counterparty().GetStatement(w.ctx, honest.receiver, period)
	require.ErrorIs(t, err, client.ErrUnavailable)
}

func (w *testWallet) listStatementRows(
	t *testing.T, ledger *client.Ledger, address protocol.Address, lastHeight uint64,
) (rows []client.StatementRow) {
	statement, err := ledger.GetStatement(w.ctx, address, client.StatementRequest{LastHeight: lastHeight})
	require.NoError(t, err)
	require.False(t, statement.OmitsPrunedBlocks)
	require.Greater(t, statement.ProvenHeight, lastHeight)
	for row, err := range statement.Rows(w.ctx) {
		require.NoError(t, err)
		rows = append(rows, row)
	}
	return rows
}

func (n *gatewayNetwork) testStatementOfOneGateway(t *testing.T) {
	n = n.selectGateways(1)
	honest := n.openWallet(t, nil)
	status := honest.payReceiver(t, n.key)
	deposits := honest.listStatementRows(t, honest.source.Counterparty(), honest.receiver, 0)
	require.Len(t, deposits, 1)
	require.Equal(t, status.ID, deposits[0].TransactionID)
	require.Equal(t, "kestrel", deposits[0].TransactionLedgerID)
	// A row's Time is final only once the next header exists.
	for provenHeight := uint64(0); provenHeight <= status.Included.Height; {
		_, err := honest.source.WaitForBlock(honest.ctx, status.Included.Height)
		require.NoError(t, err)
		balances, err := honest.source.GetBalances(honest.ctx, n.key.Address())
		require.NoError(t, err)
		provenHeight = balances.Height
	}
	expected := honest.listStatementRows(t, honest.source, n.key.Address(), status.Included.Height)
	withdrawal := expected[len(expected)-2]
	require.Equal(t, status.ID, withdrawal.TransactionID)
	require.Equal(t, "-7", withdrawal.Change.String())
	require.Equal(t, protocol.FormatAddress("osprey", honest.receiver), withdrawal.Counterparty)

	for name, edit := range map[string]func(*statementResponse){
		"height":       func(response *statementResponse) { response.Rows[0].Height += 1_000_000 },
		"kind":         func(response *statementResponse) { response.Rows[0].Kind = "deposit\x1b[2K" },
		"denom":        func(response *statementResponse) { response.Rows[0].Denom = "unlisted" },
		"counterparty": func(response *statementResponse) { response.Rows[0].Counterparty = "osprey1other" },
		"memo":         func(response *statementResponse) { response.Rows[0].Memo = "invoice 7" },
		"time":         func(response *statementResponse) { response.Rows[0].TimeMs -= 86_400_000 },
		"ID":           func(response *statementResponse) { response.Rows[0].TransactionId = protocol.Hash{1}.String() },
		"omitted rows": func(response *statementResponse) { response.Rows = nil },
		"late start":   func(response *statementResponse) { response.FirstHeight = status.Included.Height + 1 },
		"rows that cancel": func(response *statementResponse) {
			response.Rows = append(response.Rows,
				&proofrelayv1.StatementRow{Height: response.GetLastHeight(), Kind: "deposit", Denom: "uusd", Change: "5"},
				&proofrelayv1.StatementRow{Height: response.GetLastHeight(), Kind: "fee", Denom: "uusd", Change: "-5"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := n.openWallet(t, editGatewayResponses(func(response *statementResponse) {
				if len(response.GetRows()) > 0 {
					edit(response)
				}
			}))
			require.Equal(t, expected, w.listStatementRows(t, w.source, n.key.Address(), status.Included.Height))
		})
	}
	t.Run("a trusted index can only omit rows", func(t *testing.T) {
		// Other subtests share the account, so only this block has a known number of rows.
		expected := expected[len(expected)-2:]
		var blockCount atomic.Int64
		listIndexedRows := func(fault gatewayFault) (rows []client.StatementRow) {
			w := n.openWallet(t, fault)
			request := client.StatementRequest{FirstHeight: status.Included.Height, LastHeight: status.Included.Height, TrustIndex: true}
			statement, err := w.source.GetStatement(w.ctx, n.key.Address(), request)
			require.NoError(t, err)
			require.Equal(t, client.CompletenessGateway, statement.Completeness)
			for row, err := range statement.Rows(w.ctx) {
				require.NoError(t, err)
				// A proof has fewer votes than a block, which changes their median time.
				require.WithinDuration(t, expected[len(rows)].Time, row.Time, time.Minute)
				row.Time = expected[len(rows)].Time
				rows = append(rows, row)
			}
			return rows
		}
		require.Equal(t, expected, listIndexedRows(editGatewayResponses(func(*proofrelayv1.GetBlockEventsResponse) { blockCount.Add(1) })))
		require.Zero(t, blockCount.Load())
		for name, edit := range map[string]func(*statementResponse){
			"amount":   func(response *statementResponse) { response.Rows[0].Change = "-1" },
			"kind":     func(response *statementResponse) { response.Rows[0].Kind = "refund" },
			"proof":    func(response *statementResponse) { response.Rows[0].Proof = nil },
			"ledger":   func(response *statementResponse) { response.Rows[0].TransactionLedgerId = "osprey" },
			"repeated": func(response *statementResponse) { response.Rows = slices.Insert(response.Rows, 0, response.Rows[0]) },
		} {
			require.Equal(t, expected, listIndexedRows(editGatewayResponses(func(response *statementResponse) {
				if len(response.GetRows()) > 0 {
					edit(response)
				}
			})), name)
		}
	})
	t.Run("omitted events", func(t *testing.T) {
		w := n.openWallet(t, editGatewayResponses(func(response *proofrelayv1.GetBlockEventsResponse) {
			for _, block := range response.GetBlocks() {
				block.Events = nil
			}
		}))
		_, err := w.source.GetStatement(w.ctx, n.key.Address(), client.StatementRequest{})
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

func TestStatementRowsOfASettlementExplainEachBalance(t *testing.T) {
	n := startNetwork(t)
	n.Osprey.CommitEmptyBlocks(1)
	references := n.commitTogether(n.signTransfer(7), n.signTransfer(8, setTimeoutHeight(2)))
	n.RelayUntilIdle()
	n.publishBlocks()
	rowsByKind := make(map[string]client.StatementRow)
	for _, ledger := range []*testLedger{n.kestrel, n.osprey} {
		for _, address := range []protocol.Address{senderKey.Address(), receiver, ledgertest.RelayerAddress} {
			// The range excludes height 1, which sent the batch.
			for row, err := range ledger.sdk.ListStatementRows(n.ctx, address, 2, ledger.Height()) {
				require.NoError(t, err)
				require.NotContains(t, rowsByKind, row.Kind)
				rowsByKind[row.Kind] = row
			}
		}
	}
	require.Len(t, rowsByKind, 4)
	deliveryFee := n.Osprey.GetBalance(ledgertest.RelayerAddress, rowsByKind["deposit"].Denom)
	require.Equal(t, deliveryFee, rowsByKind["delivery_fee_income"].Change.Uint64())
	settlementFee := n.Kestrel.GetBalance(ledgertest.RelayerAddress, rowsByKind["refund"].Denom)
	require.Equal(t, settlementFee, rowsByKind["settlement_fee_income"].Change.Uint64())
	require.Equal(t, 8+deliveryFee, rowsByKind["refund"].Change.Uint64())
	require.Equal(t, references[1].ID, rowsByKind["refund"].TransactionID)
	require.EqualValues(t, 7, rowsByKind["deposit"].Change.Uint64())
	require.Equal(t, references[0].ID, rowsByKind["deposit"].TransactionID)
}

// startStatementNetwork commits a deposit in each of the heights 1 to 5. Its gateways answer every GetStatement with
// response, or fail if that is nil.
func startStatementNetwork(t *testing.T, gatewayCount int, response *statementResponse) *testNetwork {
	n := startNetworkOfSize(t, 4)
	for range 5 {
		commitDeposit(n.Kestrel)
	}
	n.publishFirstBlocks()
	gateways := make([]*mockGateway, gatewayCount)
	for index := range gateways {
		gateways[index] = n.startMockGateway()
		gateways[index].statement = response
		publishBlocksTo(gateways[index].listServers())
	}
	n.openGatewayClient(gateways...)
	return n
}

func TestGatewayCannotChangeAStatementsPeriod(t *testing.T) {
	for _, response := range []*statementResponse{{FirstHeight: 1, LastHeight: 5}, {FirstHeight: 3, LastHeight: 2}} {
		n := startStatementNetwork(t, 1, response)
		// Each served commit is a second older than the one that the next header records.
		period := client.StatementRequest{StartTime: n.Kestrel.GetBlock(3).Header.Time(), EndTime: n.Kestrel.GetBlock(5).Header.Time()}
		statement, err := n.kestrel.sdk.GetStatement(n.ctx, receiver, period)
		require.NoError(t, err)
		require.Equal(t, []uint64{2, 3}, []uint64{statement.FirstHeight, statement.LastHeight})
		require.Equal(t, 2, statement.RowCount)
		for row, err := range statement.Rows(n.ctx) {
			require.NoError(t, err)
			require.WithinDuration(t, n.Kestrel.GetBlock(row.Height+1).Header.Time(), row.Time, 0)
		}
		statement, err = n.kestrel.sdk.GetStatement(n.ctx, receiver, client.StatementRequest{FirstHeight: 1, EndTime: period.EndTime})
		require.NoError(t, err)
		require.Equal(t, 3, statement.RowCount)
	}
}

// startUpgradedStatementNetwork commits one deposit at protocol version 1.
func startUpgradedStatementNetwork(t *testing.T) *testNetwork {
	n := startVersion1Network(t)
	commitDeposit(n.Kestrel)
	n.Kestrel.CommitEmptyBlocks(3)
	n.Upgrade()
	n.publishBlocks()
	require.NoError(t, n.config.AddNetworkID(n.Kestrel.Parameters.NetworkID, protocol.Version1))
	n.openClient()
	return n
}

func TestStatementByTimeBeforeTheUpgradeHasItsRows(t *testing.T) {
	n := startUpgradedStatementNetwork(t)
	period := client.StatementRequest{EndTime: n.Kestrel.GetBlock(4).Header.Time()}
	statement, err := n.kestrel.sdk.GetCombinedStatement(n.ctx, []protocol.Address{receiver}, period)
	require.NoError(t, err)
	require.Equal(t, 1, statement.RowCount)
	require.True(t, statement.OmitsVersion1Fees)
}

func TestOpenStartIncludesTheRowsOfVersion1(t *testing.T) {
	n := startUpgradedStatementNetwork(t)
	addresses := []protocol.Address{receiver}
	statement, err := n.kestrel.sdk.GetCombinedStatement(n.ctx, addresses, client.StatementRequest{})
	require.NoError(t, err)
	require.Equal(t, 1, statement.RowCount)
	require.True(t, statement.OmitsVersion1Fees)

	statement, err = n.kestrel.sdk.GetCombinedStatement(n.ctx, addresses, client.StatementRequest{FirstHeight: statement.ActivationHeight})
	require.NoError(t, err)
	require.False(t, statement.OmitsVersion1Fees)
	require.NotEmpty(t, statement.Opening)
}

func TestValidatorsSupplyAStatementWithoutAQuorumOfOperators(t *testing.T) {
	n := startStatementNetwork(t, 2, nil)
	statement, err := n.kestrel.sdk.GetStatement(n.ctx, receiver, client.StatementRequest{TrustOperators: true})
	require.NoError(t, err)
	require.Equal(t, 5, statement.RowCount)
	require.False(t, statement.OmitsPrunedBlocks)
}

func TestAllOperatorsTogetherCannotOmitARowByDefault(t *testing.T) {
	n := startStatementNetwork(t, 2, &statementResponse{FirstHeight: 1, LastHeight: 6})
	single, err := n.kestrel.sdk.GetStatement(n.ctx, receiver, client.StatementRequest{})
	require.NoError(t, err)
	combined, err := n.kestrel.sdk.GetCombinedStatement(n.ctx, []protocol.Address{receiver}, client.StatementRequest{})
	require.NoError(t, err)
	for _, statement := range []*client.Statement{single, combined} {
		require.Equal(t, 5, statement.RowCount)
		require.Equal(t, client.CompletenessProven, statement.Completeness)
	}
}

func TestStatementOfAnUnfinishedOrImpossibleRangeIsRefused(t *testing.T) {
	n := startStatementNetwork(t, 1, &statementResponse{FirstHeight: 1, LastHeight: 6})
	getTime := func(height uint64) time.Time { return n.Kestrel.GetBlock(height).Header.CommitTime() }
	for _, request := range []client.StatementRequest{
		{EndTime: time.Now().Add(time.Hour)},
		{LastHeight: 7},
		{FirstHeight: 8},
		{FirstHeight: 3, LastHeight: 2},
		{StartTime: getTime(4), EndTime: getTime(2)},
		{StartTime: getTime(5), LastHeight: 2},
		{FirstHeight: 5, EndTime: getTime(2)},
	} {
		_, err := n.kestrel.sdk.GetStatement(n.ctx, receiver, request)
		require.Equal(t, protocol.CodeInvalidField, protocol.GetRejectionCode(err), "%+v", request)
	}

	// The endpoints may lag, so a range that ends after their latest block waits for the next one.
	ctx, cancel := context.WithTimeout(n.ctx, 500*time.Millisecond)
	defer cancel()
	_, err := n.kestrel.sdk.GetStatement(ctx, receiver, client.StatementRequest{EndTime: getTime(6).Add(time.Second)})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestOpenStartMovesPastARefundThatNoEndpointCanExplain(t *testing.T) {
	n := startNetworkWith(t, ledgertest.Options{Version: protocol.Version3})
	expiring := n.Kestrel.BuildTransfer(8)
	expiring.TimeoutHeight = 1
	n.Kestrel.CommitTransactions(n.Kestrel.SignOperation(0, expiring))
	n.Kestrel.CommitEmptyBlocks(1)
	pruneHistory(n.kestrel.validators, 2)
	n.Osprey.CommitEmptyBlocks(2)
	n.RelayUntilIdle()
	commitDeposit(n.Kestrel)
	n.publishFirstBlocks()
	addresses := []protocol.Address{receiver, senderKey.Address()}

	statement, err := n.kestrel.sdk.GetCombinedStatement(n.ctx, addresses, client.StatementRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 4, statement.FirstHeight, "height 3 has the refund")
	require.True(t, statement.OmitsPrunedBlocks)
	require.Positive(t, statement.RowCount)
	require.Equal(t, n.Kestrel.GetBlock(3).State.GetBalances(senderKey.Address()), statement.AccountOpenings[senderKey.Address()])
	_, err = n.kestrel.sdk.GetCombinedStatement(n.ctx, addresses, client.StatementRequest{FirstHeight: 3})
	require.ErrorIs(t, err, client.ErrHistoryPruned)
}

func TestQuorumConfirmsTheDeclinedPacketsOfAPartlySettledBatch(t *testing.T) {
	n := startNetwork(t)
	n.Osprey.UpdateDenom("kestrel/ukes", func(denom *protocol.DenomParameters) {
		denom.FlowLimit = protocol.FlowLimit{WindowSeconds: 60, MaxInflow: protocol.NewAmount(10)}
	})
	n.commitTogether(n.signTransfer(7), n.signTransfer(100))
	height := n.Kestrel.Height()
	n.RelayUntilIdle()
	n.publishBlocks()
	injectFault(n.kestrel.validators[:1], editResponses(func(response *proofrelayv1.GetSentBatchResponse) {
		sender := senderKey.Address()
		response.EventBody = bytes.ReplaceAll(response.GetEventBody(), sender[:], receiver[:])
	}))
	id := protocol.BatchID{StreamID: protocol.BuildStreamID(0, false)}

	sent, err := n.kestrel.sdk.GetSentBatch(n.ctx, height, id, nil)
	require.NoError(t, err)
	packets, err := sent.Batch.DecodePackets(sent.Packets)
	require.NoError(t, err)
	require.True(t, packets[0].IsCloseMarker(), "the state has dropped the acknowledged packet")
	require.Equal(t, senderKey.Address(), packets[1].Sender)
	require.Equal(t, protocol.NewAmount(100), packets[1].Amount)

	refunded, err := n.kestrel.sdk.GetSentBatch(n.ctx, height, id, &protocol.BatchSettled{Batch: sent.Batch, Refunded: protocol.Bitmap{0b10}})
	require.NoError(t, err)
	require.Equal(t, sent, refunded)
	_, err = n.kestrel.sdk.GetSentBatch(n.ctx, height, id, &protocol.BatchSettled{Batch: sent.Batch, Acknowledged: protocol.Bitmap{0b01}})
	require.ErrorIs(t, err, client.ErrHistoryPruned)
}

func TestRefundOfAPrunedBlockIsListedWhileAValidatorIsDown(t *testing.T) {
	n := startNetworkOfSize(t, 7)
	validators := n.kestrel.validators
	n.commitTransfer(8, setTimeoutHeight(1))
	n.Kestrel.CommitEmptyBlocks(2)
	pruneHistory(validators[:6], 1)
	n.publishFirstBlocks()
	firstHeight := n.Kestrel.Height() + 1
	n.Osprey.CommitEmptyBlocks(2)
	n.RelayUntilIdle()
	// Validator 5 lags, so its state still has the batch, like a gateway's copy.
	publishBlocksTo(validators[:5])
	injectFault(validators[6:], failWithCode(connect.CodeUnavailable))

	statement, err := n.kestrel.sdk.GetCombinedStatement(n.ctx, []protocol.Address{receiver, senderKey.Address()}, client.StatementRequest{FirstHeight: firstHeight})
	require.NoError(t, err)
	var kinds []string
	for row, err := range statement.Rows(n.ctx) {
		require.NoError(t, err)
		kinds = append(kinds, row.Kind)
	}
	require.Equal(t, []string{"refund"}, kinds)
}

func TestTimeBoundSelectsNoBlockThatIsDatedInTheFuture(t *testing.T) {
	n := startNetworkWith(t, ledgertest.Options{GenesisDelay: ledgertest.FutureGenesisDelay})
	for range 3 {
		commitDeposit(n.Kestrel)
	}
	n.publishFirstBlocks()
	gateway := n.startMockGateway()
	publishBlocksTo(gateway.listServers())
	n.openGatewayClient(gateway)
	for _, period := range []client.StatementRequest{{StartTime: time.Now()}, {FirstHeight: 1, EndTime: time.Now()}} {
		_, err := n.kestrel.sdk.GetStatement(n.ctx, receiver, period)
		require.ErrorContains(t, err, "dated in the future")
	}
	statement, err := n.kestrel.sdk.GetStatement(n.ctx, receiver, client.StatementRequest{FirstHeight: 1})
	require.NoError(t, err)
	require.Equal(t, 3, statement.RowCount)
}

func TestPeriodOfBlocksDatedByWrongClocksIsRejectedAfterThatDate(t *testing.T) {
	n := startNetwork(t)
	correctedTime := n.Kestrel.CommitBlocksAfterClockJump(48 * time.Hour)
	commitDeposit(n.Kestrel)
	n.publishFirstBlocks()
	gateway := n.startMockGateway()
	publishBlocksTo(gateway.listServers())
	n.openGatewayClient(gateway)
	for _, period := range []client.StatementRequest{{StartTime: correctedTime}, {FirstHeight: 1, EndTime: correctedTime}} {
		_, err := n.kestrel.sdk.GetStatement(n.ctx, receiver, period)
		require.ErrorContains(t, err, "clocks were wrong")
	}
}
