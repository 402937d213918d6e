package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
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

func (n *gatewayNetwork) testMalformedStatementRows(t *testing.T) {
	type row = proofrelayv1.StatementRow
	n = n.selectGateways(1)
	honest := n.openWallet(t, nil)
	honest.payReceiver(t, n.key)
	for field, edit := range map[string]func(*row){
		"height":       func(edited *row) { edited.Height += 1_000_000 },
		"kind":         func(edited *row) { edited.Kind = "deposit\x1b[2K" },
		"denom":        func(edited *row) { edited.Denom = "unlisted" },
		"counterparty": func(edited *row) { edited.Counterparty = "=1+1" },
	} {
		w := n.openWallet(t, editGatewayResponses(func(response *statementResponse) {
			for _, edited := range response.GetRows() {
				edit(edited)
			}
		}))
		_, err := w.source.GetStatement(w.ctx, n.key.Address(), client.StatementRequest{})
		require.ErrorContains(t, err, "row has "+field)
	}
}
