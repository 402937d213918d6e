package spec

import (
	"errors"
	"fmt"
	"os"

	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/internal/genesis/launch"
	"github.com/proofrelay/proofrelay/protocol"
)

// Summary describes the network that WriteFiles wrote, so that an operator can compare it with the books.
type Summary struct {
	Files     []string        `json:"files"`
	NetworkID protocol.Hash   `json:"network_id"`
	Denoms    []DenomSummary  `json:"denoms"`
	Ledgers   []LedgerSummary `json:"ledgers"`
}

// DenomSummary describes the initial holders of a native denom.
type DenomSummary struct {
	LedgerID   string          `json:"ledger"`
	Denom      string          `json:"denom"`
	Symbol     string          `json:"symbol,omitempty"`
	Decimals   uint8           `json:"decimals,omitempty"`
	MinimumFee protocol.Amount `json:"minimum_fee"`
	// AccountCount counts the nonzero balances.
	AccountCount int             `json:"account_count"`
	Supply       protocol.Amount `json:"supply"`
	// GigabyteCost is the fees for which anyone can fill a gigabyte of each validator's memory with new accounts.
	GigabyteCost *protocol.Amount `json:"gigabyte_cost,omitempty"`
	// HasInflowLimit means that a flow limit bounds what the other ledger can take from the escrow.
	HasInflowLimit bool `json:"has_inflow_limit"`
}

// WriteFiles creates directory, which must not exist. After an error it leaves nothing behind.
func (n *Network) WriteFiles(directory string) (*Summary, error) {
	network, err := n.describeLaunch()
	if err != nil {
		return nil, err
	}
	for index := range network.Ledgers {
		ledger := &network.Ledgers[index]
		if ledger.Accounts, err = readAccounts(n.Ledgers[index].AccountsCSV, &ledger.Genesis); err != nil {
			return nil, fmt.Errorf("accounts_csv %w", err)
		}
	}
	if len(network.Ledgers[0].Accounts)+len(network.Ledgers[1].Accounts) == 0 {
		return nil, fmt.Errorf("accounts_csv %s and %s have no row below the header, so nobody would hold a token",
			n.Ledgers[0].AccountsCSV, n.Ledgers[1].AccountsCSV)
	}
	if err := os.Mkdir(directory, 0o755); err != nil {
		return nil, err
	}
	files, err := network.WriteFiles(directory)
	if err = errors.Join(err, durablefile.SyncParent(directory)); err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	summary := &Summary{Files: files.Paths, NetworkID: files.Genesis.ComputeNetworkID()}
	for index, ledger := range network.Ledgers {
		summary.Denoms = append(summary.Denoms, summarizeDenoms(ledger)...)
		summary.Ledgers = append(summary.Ledgers, summarizeValidators(ledger.Genesis.ID, files.Genesis.Ledgers[index].Validators))
	}
	return summary, nil
}

func summarizeDenoms(ledger launch.Ledger) (summaries []DenomSummary) {
	for index, denom := range ledger.Genesis.Denoms {
		summary := DenomSummary{
			LedgerID: ledger.Genesis.ID, Denom: denom.Name, Symbol: denom.Symbol, Decimals: denom.Decimals, MinimumFee: denom.MinimumFee,
			GigabyteCost: computeGigabyteCost(denom.MinimumFee), HasInflowLimit: !ledger.Genesis.GetFlowLimit(denom.Name).MaxInflow.IsZero(),
		}
		for _, account := range ledger.Accounts {
			if balance := account.Balances[index]; !balance.IsZero() {
				summary.AccountCount++
				summary.Supply, _ = summary.Supply.Add(balance) // Writing the accounts has ruled out an overflow.
			}
		}
		summaries = append(summaries, summary)
	}
	return summaries
}
