package genesis

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// accountsFormat starts an accounts file and versions it. Records follow in ascending order of
// address: the address, then one amount per native denom.
const accountsFormat = "PRA1"

// accountsChunkBytes is the unit in which an accounts file is decoded. It exceeds the largest record.
const accountsChunkBytes = 1 << 18

// Account is an account's initial balances.
type Account struct {
	Address protocol.Address
	// Balances has one amount per entry of Ledger.Denoms. Accounts may share the slice.
	Balances []protocol.Amount
}

// AddBalances adds an account's balances to supplies. Both have one amount per entry of denoms.
func AddBalances(denoms []Denom, supplies, balances []protocol.Amount) error {
	if len(balances) != len(supplies) {
		return fmt.Errorf("account has %d balances, expected %d", len(balances), len(supplies))
	}
	for index := range balances {
		var ok bool
		if supplies[index], ok = supplies[index].Add(balances[index]); !ok {
			return fmt.Errorf("total supply of denom %q overflows 256 bits", denoms[index].Name)
		}
	}
	return nil
}

// checkOrder fails unless address follows previous, which is empty for the first account.
func (l *Ledger) checkOrder(previous, address []byte) error {
	if bytes.Compare(previous, address) >= 0 {
		return fmt.Errorf("address %s is repeated or out of order", protocol.FormatAddress(l.ID, protocol.Address(address)))
	}
	return nil
}

// WriteAccounts sorts accounts in place, writes them to path and sets l.AccountsHash. The caller
// sets l.AccountsFile.
func (l *Ledger) WriteAccounts(path string, accounts []Account) error {
	slices.SortFunc(accounts, func(left, right Account) int { return left.Address.Compare(right.Address) })
	supplies := make([]protocol.Amount, len(l.Denoms))
	var previous []byte
	for index := range accounts {
		account := &accounts[index]
		if err := cmp.Or(l.checkOrder(previous, account.Address[:]), AddBalances(l.Denoms, supplies, account.Balances)); err != nil {
			return err
		}
		previous = account.Address[:]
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

// AccountVisitor receives consecutive accounts, concurrently with other calls. The functions that it returns are
// called one at a time, in ascending order of address, and accounts is valid until then.
type AccountVisitor func(accounts []Account) (collect func() error)

// ScanAccounts passes the accounts of l.AccountsFile to visit. It streams the file, and so can compare it with
// l.AccountsHash only at the end: after an error the caller must discard what it has collected.
func (l *Ledger) ScanAccounts(visit AccountVisitor) error {
	file, err := os.Open(l.AccountsFile)
	if err != nil {
		return fmt.Errorf("accounts_file of ledger %s: %w", l.ID, err)
	}
	defer file.Close()
	digest := sha256.New()
	contents := bufio.NewReaderSize(io.TeeReader(file, digest), accountsChunkBytes)
	// results has one channel for each chunk that is being decoded, in the order of the file.
	results := make(chan chan func() error, 2*runtime.GOMAXPROCS(0))
	var splitErr, collectErr error
	go func() {
		defer close(results)
		splitErr = l.splitRecords(contents, func(records []byte, accountCount int) {
			result := make(chan func() error, 1)
			results <- result
			go func() { result <- l.visitRecords(records, accountCount, visit) }()
		})
	}()
	for result := range results {
		if collect := <-result; collectErr == nil {
			collectErr = collect()
		}
	}
	if _, err := io.Copy(io.Discard, contents); err != nil {
		return fmt.Errorf("accounts_file of ledger %s: %w", l.ID, err)
	}
	if actual := protocol.Hash(digest.Sum(nil)); actual != l.AccountsHash {
		return fmt.Errorf("%s: SHA-256 digest is %s, but accounts_sha256 is %s", l.AccountsFile, actual, l.AccountsHash)
	}
	if err := cmp.Or(collectErr, splitErr); err != nil {
		return fmt.Errorf("%s: %w", l.AccountsFile, err)
	}
	return nil
}

// splitRecords checks the order of the records in contents, and passes chunks of whole records to visit.
func (l *Ledger) splitRecords(contents *bufio.Reader, visit func(records []byte, accountCount int)) error {
	if format, _ := contents.Peek(len(accountsFormat)); string(format) != accountsFormat {
		return fmt.Errorf("format is %q, expected %q", format, accountsFormat)
	}
	_, _ = contents.Discard(len(accountsFormat)) // Discarding peeked bytes cannot fail.
	var previous []byte
	for {
		peeked, err := contents.Peek(accountsChunkBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		chunk := bytes.Clone(peeked)
		var size, accountCount int
		for recordSize := l.measureRecord(chunk); recordSize > 0; recordSize = l.measureRecord(chunk[size:]) {
			address := chunk[size:][:protocol.AddressSize]
			if err := l.checkOrder(previous, address); err != nil {
				return err
			}
			previous = address
			size += recordSize
			accountCount++
		}
		if size == 0 && len(chunk) > 0 {
			return fmt.Errorf("the last account is truncated at %d bytes", len(chunk))
		}
		if size == 0 {
			return nil
		}
		visit(chunk[:size], accountCount)
		_, _ = contents.Discard(size)
	}
}

// measureRecord returns the size of the first record of chunk, or 0 if it is incomplete. An amount starts with its length.
func (l *Ledger) measureRecord(chunk []byte) int {
	size := protocol.AddressSize
	for range l.Denoms {
		if size >= len(chunk) {
			return 0
		}
		size += 1 + int(chunk[size])
	}
	if size > len(chunk) {
		return 0
	}
	return size
}

func (l *Ledger) visitRecords(records []byte, accountCount int, visit AccountVisitor) (collect func() error) {
	reader := protocol.NewReader(records)
	accounts := make([]Account, accountCount)
	balances := make([]protocol.Amount, accountCount*len(l.Denoms))
	for index := range accounts {
		account := &accounts[index]
		account.Address = reader.ReadAddress("address")
		account.Balances = balances[index*len(l.Denoms):][:len(l.Denoms)]
		for denomIndex := range account.Balances {
			account.Balances[denomIndex] = reader.ReadAmount("balance")
		}
	}
	if reader.Finish() != nil {
		return reader.Finish
	}
	return visit(accounts)
}
