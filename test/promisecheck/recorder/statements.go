package recorder

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"

	"github.com/proofrelay/proofrelay/test/promisecheck/cluster"
	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

const (
	maxStatementBlocks = 5
	// statementPageRows is small enough that statements of the short form have several pages.
	statementPageRows = 10
)

func (l *ledger) queryRandomStatement(ctx context.Context, gateway *cluster.Endpoint) error {
	statement := record.Statement{Address: pickElement(l.statementAddresses), LastHeight: 1 + rand.Uint64N(max(1, l.getHeight()))}
	statement.FirstHeight = statement.LastHeight - rand.Uint64N(min(statement.LastHeight, maxStatementBlocks))
	request := cluster.Request{
		"address": statement.Address.FormatBech32(l.ID), "firstHeight": statement.FirstHeight, "lastHeight": statement.LastHeight,
		"descending": rand.IntN(2) == 0, "limit": statementPageRows,
	}
	for request["cursor"] != "" {
		var page struct {
			Rows []struct {
				record.StatementRow
				Height        uint64 `json:",string"`
				TransactionID string
			}
			NextCursor string
		}
		if err := gateway.CallMethod(ctx, "GatewayService/GetStatement", request, &page); err != nil {
			return err
		}
		for _, row := range page.Rows {
			row.StatementRow.Height = row.Height
			row.StatementRow.TransactionID = row.TransactionID
			statement.Rows = append(statement.Rows, row.StatementRow)
		}
		request["cursor"] = page.NextCursor
	}
	l.withLock(func() { l.Statements = append(l.Statements, statement) })
	return nil
}

// readStatement runs `proofrelay statement` from the first block to lastHeight.
func (l *ledger) readStatement(ctx context.Context, address wire.Address, lastHeight uint64) error {
	output, err := l.run.cluster.RunCommand(ctx, "statement", address.FormatBech32(l.ID), "--json", "--from", "1", "--to", fmt.Sprint(lastHeight))
	if err != nil {
		return err
	}
	statement := record.Statement{Address: address, FirstHeight: 1, LastHeight: lastHeight}
	for line := range bytes.Lines(output) {
		var row record.StatementRow
		if err := json.Unmarshal(line, &row); err != nil {
			return fmt.Errorf("statement printed %q: %w", line, err)
		}
		if row.Kind != "opening_balance" && row.Kind != "closing_balance" {
			statement.Rows = append(statement.Rows, row)
		}
	}
	l.withLock(func() { l.Statements = append(l.Statements, statement) })
	return nil
}
