package spec

import (
	"errors"
	"slices"
	"strings"

	"github.com/proofrelay/proofrelay/internal/fileio/csvfile"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/hashindex"
	"github.com/proofrelay/proofrelay/protocol"
)

var accountsSchema = csvfile.Schema{Required: []string{"address", "denom", "amount"}}

// accountTable collects CSV rows, each of which is one balance, into accounts.
type accountTable struct {
	ledger    *genesis.Ledger
	addresses hashindex.Index[protocol.Address]
	accounts  []genesis.Account // by index in addresses
	assigned  []bool            // by account index, then denom index
}

func readAccounts(path string, ledger *genesis.Ledger) ([]genesis.Account, error) {
	table := accountTable{ledger: ledger}
	err := csvfile.ScanFile(path, accountsSchema, table.addBalance)
	return table.accounts, err
}

func (t *accountTable) addBalance(row csvfile.Row) error {
	address, addressErr := protocol.ParseAddress("address", t.ledger.ID, row.GetText("address"))
	if addressErr == nil {
		addressErr = protocol.RefuseZeroAddress("address", address)
	}
	amount, amountErr := row.ParseAmount("amount")
	if err := errors.Join(addressErr, amountErr); err != nil {
		return err
	}
	denomName := strings.ToLower(row.GetText("denom"))
	denomCount := len(t.ledger.Denoms)
	denomIndex := slices.IndexFunc(t.ledger.Denoms, func(denom genesis.Denom) bool { return denom.Name == denomName })
	if denomIndex < 0 {
		return protocol.Rejectf(protocol.CodeUnknownDenom, "denom", denomName, "is not a native denom of ledger %s",
			t.ledger.ID)
	}
	accountIndex, isNew := t.addresses.Insert(address)
	if isNew {
		t.accounts = append(t.accounts, genesis.Account{Address: address, Balances: make([]protocol.Amount, denomCount)})
		t.assigned = append(t.assigned, make([]bool, denomCount)...)
	}
	assigned := &t.assigned[accountIndex*denomCount+denomIndex]
	if *assigned {
		return protocol.Rejectf(protocol.CodeDuplicate, "address", row.GetText("address"), "already has a row for denom %s",
			denomName)
	}
	t.accounts[accountIndex].Balances[denomIndex] = amount
	*assigned = true
	return nil
}
