package genesis

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// accountsFormat starts an accounts file and versions it. Records follow in ascending order of
// address: the address, then one amount per native denom.
const accountsFormat = "PRA1"

// Account is an account's initial balances.
type Account struct {
	Address protocol.Address
	// Balances has one amount per entry of Ledger.Denoms. Accounts may share the slice.
	Balances []protocol.Amount
}

// accountChecker checks that addresses ascend and that no denom's supply overflows.
type accountChecker struct {
	ledger   *Ledger
	previous protocol.Address
	supplies []protocol.Amount
}

func (c *accountChecker) checkAccount(account Account) error {
	if c.supplies == nil {
		c.supplies = make([]protocol.Amount, len(c.ledger.Denoms))
	} else if c.previous.Compare(account.Address) >= 0 {
		return fmt.Errorf("address %s is repeated or out of order", protocol.FormatAddress(c.ledger.ID, account.Address))
	}
	c.previous = account.Address
	if len(account.Balances) != len(c.supplies) {
		return fmt.Errorf("account has %d balances, expected %d", len(account.Balances), len(c.supplies))
	}
	for index, balance := range account.Balances {
		var ok bool
		if c.supplies[index], ok = c.supplies[index].Add(balance); !ok {
			return fmt.Errorf("total supply of denom %q overflows 256 bits", c.ledger.Denoms[index].Name)
		}
	}
	return nil
}

// WriteAccounts sorts accounts in place, writes them to path and sets l.AccountsHash. The caller
// sets l.AccountsFile.
func (l *Ledger) WriteAccounts(path string, accounts []Account) error {
	slices.SortFunc(accounts, func(left, right Account) int { return left.Address.Compare(right.Address) })
	checker := accountChecker{ledger: l}
	for _, account := range accounts {
		if err := checker.checkAccount(account); err != nil {
			return err
		}
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	digest := sha256.New()
	// A bufio.Writer keeps its first error, which Flush returns.
	writer := bufio.NewWriterSize(io.MultiWriter(file, digest), 1<<20)
	_, _ = writer.WriteString(accountsFormat)
	for _, account := range accounts {
		record := append(writer.AvailableBuffer(), account.Address[:]...)
		for _, balance := range account.Balances {
			record = protocol.AppendAmount(record, balance)
		}
		_, _ = writer.Write(record)
	}
	err = errors.Join(writer.Flush(), file.Sync(), file.Close())
	l.AccountsHash = protocol.Hash(digest.Sum(nil))
	return err
}

// ScanAccounts checks l.AccountsFile against l.AccountsHash, then calls visit for each account in
// ascending order of address. Account.Balances is reused between calls.
func (l *Ledger) ScanAccounts(visit func(account Account)) error {
	contents, err := os.ReadFile(l.AccountsFile)
	if err != nil {
		return fmt.Errorf("accounts_file of ledger %s: %w", l.ID, err)
	}
	if digest := protocol.HashBytes(contents); digest != l.AccountsHash {
		return fmt.Errorf("%s: SHA-256 digest is %s, but accounts_sha256 is %s", l.AccountsFile, digest, l.AccountsHash)
	}
	reader := protocol.NewReader(contents)
	if format := reader.ReadFixed("format", len(accountsFormat)); string(format) != accountsFormat {
		return fmt.Errorf("%s: format is %q, expected %q", l.AccountsFile, format, accountsFormat)
	}
	checker := accountChecker{ledger: l}
	account := Account{Balances: make([]protocol.Amount, len(l.Denoms))}
	for reader.Len() > 0 {
		account.Address = reader.ReadAddress("address")
		for index := range account.Balances {
			account.Balances[index] = reader.ReadAmount("balance")
		}
		if err := errors.Join(reader.Err(), checker.checkAccount(account)); err != nil {
			return fmt.Errorf("%s: %w", l.AccountsFile, err)
		}
		visit(account)
	}
	return nil
}
