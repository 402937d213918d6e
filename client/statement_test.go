package client_test

import (
	"testing"
	"time"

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
	period := client.StatementRequest{StartTime: credit.Time.Add(-time.Second), EndTime: credit.Time.Add(time.Second)}
	statement, err := honest.source.Counterparty().GetStatement(honest.ctx, honest.receiver, period)
	require.NoError(t, err)
	require.Equal(t, 1, statement.RowCount)

	for name, edit := range map[string]func(*statementResponse){
		"omitted row": func(response *statementResponse) { response.Rows = nil },
		"late start":  func(response *statementResponse) { response.FirstHeight = credit.Height + 1 },
		"early end":   func(response *statementResponse) { response.LastHeight = credit.Height - 1 },
	} {
		w := n.openWallet(t, editGatewayResponses(edit))
		_, err := w.source.Counterparty().GetStatement(w.ctx, honest.receiver, period)
		require.ErrorIs(t, err, client.ErrUnavailable, name)
	}
}

func (w *testWallet) listStatementRows(
	t *testing.T, ledger *client.Ledger, address protocol.Address, lastHeight uint64,
) (rows []client.StatementRow) {
	statement, err := ledger.GetStatement(w.ctx, address, client.StatementRequest{LastHeight: lastHeight})
	require.NoError(t, err)
	require.False(t, statement.OmitsPrunedBlocks)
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
