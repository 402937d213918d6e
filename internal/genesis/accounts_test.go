package genesis

import (
	"bytes"
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/balanceleaf"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestAccountsFileOfManyChunksIsScannedAndVerified(t *testing.T) {
	ledger := &Ledger{AccountsFile: filepath.Join(t.TempDir(), "accounts"), Denoms: make([]Denom, 2)}
	accounts := make([]Account, 3*accountsChunkBytes/protocol.AddressSize/4*4)
	huge, _ := protocol.NewAmount(math.MaxUint64).Mul(3)
	// The first account has no balance. Some amounts, and the sum of the others, exceed 64 bits.
	secondAmounts := []protocol.Amount{{}, protocol.NewAmount(math.MaxUint64), huge, protocol.NewAmount(7)}
	expectedSupplies := make([]protocol.Amount, 2)
	var expectedRecords, visited balanceleaf.Bucket
	for index := range accounts {
		account := &accounts[index]
		binary.BigEndian.PutUint32(account.Address[:], uint32(index))
		account.Balances = []protocol.Amount{protocol.NewAmount(uint64(index)), secondAmounts[index%len(secondAmounts)]}
		require.NoError(t, addBalances(ledger.Denoms, expectedSupplies, account.Balances))
		expectedRecords = balanceleaf.AppendRecord(expectedRecords, &account.Address,
			[]balanceleaf.Balance{{DenomIndex: 0, Amount: account.Balances[0]}, {DenomIndex: 1, Amount: account.Balances[1]}})
	}
	require.NoError(t, ledger.WriteAccounts(ledger.AccountsFile, accounts))
	var supplies []protocol.Amount
	scanAccounts := func() (err error) {
		supplies, err = ledger.ScanAccounts(func(records balanceleaf.Bucket) error {
			visited = append(visited, records...)
			return nil
		})
		return err
	}
	require.NoError(t, scanAccounts())
	require.Equal(t, expectedRecords, visited)
	require.Equal(t, expectedSupplies, supplies)

	contents, err := os.ReadFile(ledger.AccountsFile)
	require.NoError(t, err)
	for _, offset := range []int{0, len(contents) / 2, len(contents) - 1} {
		contents[offset] ^= 0x80
		require.NoError(t, os.WriteFile(ledger.AccountsFile, contents, 0o600))
		require.ErrorContains(t, scanAccounts(), "accounts_sha256")
		contents[offset] ^= 0x80
	}
	for expectedError, invalid := range map[string][]byte{
		"truncated":           contents[:len(contents)-1],
		"out of order":        slices.Concat(contents, contents[len(accountsFormat):]),
		"leading zero":        slices.Concat(contents[:len(contents)-1], []byte{0}),
		"a value of 33 bytes": slices.Concat(contents[:len(contents)-2], []byte{33}, bytes.Repeat([]byte{1}, 33)),
		"total supply":        slices.Concat(contents[:len(contents)-2], []byte{32}, bytes.Repeat([]byte{0xff}, 32)),
	} {
		require.NoError(t, os.WriteFile(ledger.AccountsFile, invalid, 0o600))
		ledger.AccountsHash = protocol.HashBytes(invalid)
		require.ErrorContains(t, scanAccounts(), expectedError)
	}
}
