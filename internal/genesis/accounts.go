package genesis

import (
	"bufio"
	"cmp"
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

const (
	// accountsChunkBytes is the unit in which an accounts file is hashed and decoded. It exceeds the largest record.
	accountsChunkBytes = 1 << 18
	// accountBatchCount is the number of decoded chunks in memory.
	accountBatchCount = 8
)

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

// ScanAccounts calls visit for each account of l.AccountsFile in ascending order of address. It streams the file, and so
// can compare it with l.AccountsHash only at the end: after an error the caller must discard what it has visited.
// Account.Balances is valid only during the call.
func (l *Ledger) ScanAccounts(visit func(account Account)) error {
	file, err := os.Open(l.AccountsFile)
	if err != nil {
		return fmt.Errorf("accounts_file of ledger %s: %w", l.ID, err)
	}
	defer file.Close()
	// Hashing, decoding and visiting each take a similar time, and run concurrently.
	contents, hashed := io.Pipe()
	digest := sha256.New()
	go func() {
		_, err := io.CopyBuffer(io.MultiWriter(digest, hashed), struct{ io.Reader }{file}, make([]byte, accountsChunkBytes))
		hashed.CloseWithError(err)
	}()
	decoded := make(chan *accountBatch, accountBatchCount)
	spare := make(chan *accountBatch, accountBatchCount)
	for range accountBatchCount {
		spare <- new(accountBatch)
	}
	var decodeErr error
	go func() {
		defer close(decoded)
		decodeErr = l.decodeAccounts(bufio.NewReaderSize(contents, 2*accountsChunkBytes), spare, decoded)
	}()
	for batch := range decoded {
		for index, address := range batch.addresses {
			visit(Account{Address: address, Balances: batch.balances[index*len(l.Denoms):][:len(l.Denoms)]})
		}
		spare <- batch
	}
	if _, err := io.Copy(io.Discard, contents); err != nil {
		return fmt.Errorf("accounts_file of ledger %s: %w", l.ID, err)
	}
	if actual := protocol.Hash(digest.Sum(nil)); actual != l.AccountsHash {
		return fmt.Errorf("%s: SHA-256 digest is %s, but accounts_sha256 is %s", l.AccountsFile, actual, l.AccountsHash)
	}
	if decodeErr != nil {
		return fmt.Errorf("%s: %w", l.AccountsFile, decodeErr)
	}
	return nil
}

// accountBatch holds consecutive accounts, with one balance per denom for each.
type accountBatch struct {
	addresses []protocol.Address
	balances  []protocol.Amount
}

// decodeAccounts fills the batches of spare, and sends them to decoded.
func (l *Ledger) decodeAccounts(contents *bufio.Reader, spare <-chan *accountBatch, decoded chan<- *accountBatch) error {
	if format, _ := contents.Peek(len(accountsFormat)); string(format) != accountsFormat {
		return fmt.Errorf("format is %q, expected %q", format, accountsFormat)
	}
	_, _ = contents.Discard(len(accountsFormat)) // Discarding peeked bytes cannot fail.
	checker := accountChecker{ledger: l}
	for {
		chunk, readErr := contents.Peek(accountsChunkBytes)
		// The end of a chunk may be a part of a record, unless the file ends there.
		reservedBytes := protocol.AddressSize + len(l.Denoms)*protocol.MaxAmountSize
		if readErr != nil {
			reservedBytes = 0
		}
		batch := <-spare
		batch.addresses, batch.balances = batch.addresses[:0], batch.balances[:0]
		reader := protocol.NewReader(chunk)
		for reader.Len() > reservedBytes {
			address := reader.ReadAddress("address")
			for range l.Denoms {
				batch.balances = append(batch.balances, reader.ReadAmount("balance"))
			}
			account := Account{Address: address, Balances: batch.balances[len(batch.balances)-len(l.Denoms):]}
			if err := cmp.Or(reader.Err(), checker.checkAccount(account)); err != nil {
				return err
			}
			batch.addresses = append(batch.addresses, address)
		}
		decoded <- batch
		if readErr != nil {
			return nil // ScanAccounts gets a read error again.
		}
		_, _ = contents.Discard(len(chunk) - reader.Len())
	}
}
