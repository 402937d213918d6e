package spec

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/proofrelay/proofrelay/internal/fileio/textfile"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/hashindex"
	"github.com/proofrelay/proofrelay/protocol"
)

var columnNames = []string{"address", "denom", "amount"}

// accountTable collects CSV rows, each of which is one balance, into accounts.
type accountTable struct {
	ledger    *genesis.Ledger
	header    []string
	addresses hashindex.Index[protocol.Address]
	accounts  []genesis.Account // by index in addresses
	assigned  []bool            // by account index, then denom index
}

// parseAccounts reads a CSV file whose header names columnNames in any order. It ignores other
// columns, empty rows, letter case and the spaces around a cell.
func parseAccounts(source io.Reader, ledger *genesis.Ledger) ([]genesis.Account, error) {
	reader := csv.NewReader(textfile.NewReader(source))
	reader.FieldsPerRecord, reader.TrimLeadingSpace = -1, true
	table := accountTable{ledger: ledger}
	for {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
		if err := table.addRow(row); err != nil {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
	if table.header == nil {
		return nil, fmt.Errorf("file is empty, expected a header with the columns %q", columnNames)
	}
	return table.accounts, nil
}

func (t *accountTable) addRow(row []string) error {
	for index, cell := range row {
		row[index] = strings.ToLower(strings.TrimSpace(cell))
	}
	switch {
	case !slices.ContainsFunc(row, func(cell string) bool { return cell != "" }):
		return nil
	case t.header == nil:
		return t.setHeader(row)
	case len(row) != len(t.header):
		return fmt.Errorf("row has %d cells, but the header has %d", len(row), len(t.header))
	default:
		return t.addBalance(row)
	}
}

func (t *accountTable) setHeader(row []string) error {
	for _, name := range columnNames {
		if index := slices.Index(row, name); index < 0 || slices.Contains(row[index+1:], name) {
			return fmt.Errorf("header is %q, expected comma-separated columns with %q exactly once", row, name)
		}
	}
	t.header = row
	return nil
}

func (t *accountTable) addBalance(row []string) error {
	getCell := func(name string) string { return row[slices.Index(t.header, name)] }
	address, addressErr := protocol.ParseAddress("address", t.ledger.ID, getCell("address"))
	amount, amountErr := protocol.ParseAmount("amount", getCell("amount"))
	if err := errors.Join(addressErr, amountErr); err != nil {
		return err
	}
	denomName, denomCount := getCell("denom"), len(t.ledger.Denoms)
	denomIndex := slices.IndexFunc(t.ledger.Denoms, func(denom genesis.Denom) bool { return denom.Name == denomName })
	if denomIndex < 0 {
		return protocol.Rejectf(protocol.CodeUnknownDenom, "denom", denomName, "is not a native denom of ledger %s", t.ledger.ID)
	}
	accountIndex, isNew := t.addresses.Insert(address)
	if isNew {
		t.accounts = append(t.accounts, genesis.Account{Address: address, Balances: make([]protocol.Amount, denomCount)})
		t.assigned = append(t.assigned, make([]bool, denomCount)...)
	}
	assigned := &t.assigned[accountIndex*denomCount+denomIndex]
	if *assigned {
		return protocol.Rejectf(protocol.CodeDuplicate, "address", getCell("address"), "already has a row for denom %s", denomName)
	}
	t.accounts[accountIndex].Balances[denomIndex], *assigned = amount, true
	return nil
}
