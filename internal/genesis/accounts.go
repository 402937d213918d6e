package genesis

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/proofrelay/proofrelay/internal/balanceleaf"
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

// addBalances adds an account's balances to supplies. Both have one amount per entry of denoms.
func addBalances(denoms []Denom, supplies, balances []protocol.Amount) error {
	if len(balances) != len(supplies) {
		return fmt.Errorf("account has %d balances, expected %d", len(balances), len(supplies))
	}
	for index := range balances {
		if err := addBalance(denoms[index].Name, &supplies[index], balances[index]); err != nil {
			return err
		}
	}
	return nil
}

func addBalance(denom string, supply *protocol.Amount, balance protocol.Amount) error {
	var ok bool
	if *supply, ok = supply.Add(balance); !ok {
		return fmt.Errorf("total supply of denom %q overflows 256 bits", denom)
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
		if err := cmp.Or(l.checkOrder(previous, account.Address[:]), addBalances(l.Denoms, supplies, account.Balances)); err != nil {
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

// AccountScanner passes all accounts that have a balance to visit, in ascending order of address and one call at a
// time. records is valid during that call. supplies has the sum of the balances for each native denom.
type AccountScanner func(visit func(records balanceleaf.Bucket) error) (supplies []protocol.Amount, err error)

// accountChunk is a part of an accounts file. A goroutine converts it, and then closes converted.
type accountChunk struct {
	contents  []byte
	converted chan struct{}
	records   balanceleaf.Bucket
	supplies  []protocol.Amount
	err       error
}

// ScanAccounts is the AccountScanner of l.AccountsFile. It streams the file, and so can compare it with
// l.AccountsHash only at the end: after an error the caller must discard what it has collected.
func (l *Ledger) ScanAccounts(visit func(records balanceleaf.Bucket) error) (supplies []protocol.Amount, err error) {
	file, err := os.Open(l.AccountsFile)
	if err != nil {
		return nil, fmt.Errorf("accounts_file of ledger %s: %w", l.ID, err)
	}
	defer file.Close()
	digest := sha256.New()
	contents := bufio.NewReaderSize(io.TeeReader(file, digest), accountsChunkBytes)
	chunks := make(chan *accountChunk, 2*runtime.GOMAXPROCS(0))
	spareChunks := sync.Pool{New: func() any { return new(accountChunk) }}
	var splitErr, visitErr error
	go func() {
		defer close(chunks)
		splitErr = l.splitRecords(contents, func(accounts []byte) {
			chunk := spareChunks.Get().(*accountChunk)
			chunk.contents = append(chunk.contents[:0], accounts...)
			chunk.converted = make(chan struct{})
			chunks <- chunk
			go func() {
				chunk.records, chunk.supplies, chunk.err = l.convertAccounts(chunk.contents, chunk.records[:0])
				close(chunk.converted)
			}()
		})
	}()
	supplies = make([]protocol.Amount, len(l.Denoms))
	for chunk := range chunks {
		<-chunk.converted
		if visitErr = cmp.Or(visitErr, chunk.err); visitErr == nil {
			visitErr = cmp.Or(addBalances(l.Denoms, supplies, chunk.supplies), visit(chunk.records))
		}
		spareChunks.Put(chunk)
	}
	if _, err := io.Copy(io.Discard, contents); err != nil {
		return nil, fmt.Errorf("accounts_file of ledger %s: %w", l.ID, err)
	}
	if actual := protocol.Hash(digest.Sum(nil)); actual != l.AccountsHash {
		return nil, fmt.Errorf("%s: SHA-256 digest is %s, but accounts_sha256 is %s", l.AccountsFile, actual, l.AccountsHash)
	}
	if err := cmp.Or(visitErr, splitErr); err != nil {
		return nil, fmt.Errorf("%s: %w", l.AccountsFile, err)
	}
	return supplies, nil
}

// splitRecords checks the order of the records in contents, and passes chunks of whole records to visit.
func (l *Ledger) splitRecords(contents *bufio.Reader, visit func(accounts []byte)) error {
	if format, _ := contents.Peek(len(accountsFormat)); string(format) != accountsFormat {
		return fmt.Errorf("format is %q, expected %q", format, accountsFormat)
	}
	_, _ = contents.Discard(len(accountsFormat)) // Discarding peeked bytes cannot fail.
	var previous []byte
	for {
		chunk, err := contents.Peek(accountsChunkBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		var size int
		for recordSize := l.measureRecord(chunk); recordSize > 0; recordSize = l.measureRecord(chunk[size:]) {
			address := chunk[size:][:protocol.AddressSize]
			if err := l.checkOrder(previous, address); err != nil {
				return err
			}
			previous = address
			size += recordSize
		}
		if size == 0 && len(chunk) > 0 {
			return fmt.Errorf("the last account is truncated at %d bytes", len(chunk))
		}
		if size == 0 {
			return nil
		}
		visit(chunk[:size])
		previous = bytes.Clone(previous) // The next Peek overwrites chunk.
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

// convertAccounts appends the balance records of accounts, which has whole records of an accounts file, to records.
func (l *Ledger) convertAccounts(accounts []byte, records balanceleaf.Bucket) (_ balanceleaf.Bucket, supplies []protocol.Amount, err error) {
	supplies = make([]protocol.Amount, len(l.Denoms))
	// Amounts of at most 64 bits, which are nearly all, are summed in shortSums while that does not overflow.
	shortSums := make([]uint64, len(l.Denoms))
	for len(accounts) > 0 {
		size := protocol.AddressSize
		for denomIndex := range shortSums {
			encoded := accounts[size:][:1+int(accounts[size])]
			size += len(encoded)
			if value, isShort := decodeShortAmount(encoded); isShort {
				if sum, carry := bits.Add64(shortSums[denomIndex], value, 0); carry == 0 {
					shortSums[denomIndex] = sum
					continue
				}
			}
			reader := protocol.NewReader(encoded)
			amount := reader.ReadAmount("balance")
			if err := cmp.Or(reader.Err(), addBalance(l.Denoms[denomIndex].Name, &supplies[denomIndex], amount)); err != nil {
				return nil, nil, err
			}
		}
		records = balanceleaf.AppendEncodedRecord(records, (*protocol.Address)(accounts), accounts[protocol.AddressSize:size])
		accounts = accounts[size:]
	}
	for denomIndex, sum := range shortSums {
		err = cmp.Or(err, addBalance(l.Denoms[denomIndex].Name, &supplies[denomIndex], protocol.NewAmount(sum)))
	}
	return records, supplies, err
}

// decodeShortAmount decodes the output of protocol.AppendAmount. isShort is false if it exceeds 64 bits or is not canonical.
func decodeShortAmount(encoded []byte) (value uint64, isShort bool) {
	bigEndian := encoded[1:]
	for _, digit := range bigEndian {
		value = value<<8 | uint64(digit)
	}
	return value, len(bigEndian) == 0 || (len(bigEndian) <= 8 && bigEndian[0] != 0)
}
