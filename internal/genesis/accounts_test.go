package genesis

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestAccountsFileOfManyChunksIsScannedAndVerified(t *testing.T) {
	ledger := &Ledger{AccountsFile: filepath.Join(t.TempDir(), "accounts"), Denoms: make([]Denom, 2)}
	accounts := make([]Account, 3*accountsChunkBytes/protocol.AddressSize)
	for index := range accounts {
		binary.BigEndian.PutUint32(accounts[index].Address[:], uint32(index))
		accounts[index].Balances = []protocol.Amount{protocol.NewAmount(uint64(index)), protocol.NewAmount(7)}
	}
	require.NoError(t, ledger.WriteAccounts(ledger.AccountsFile, accounts))
	var visited []Account
	collectAccounts := func(chunk []Account) func() error {
		return func() error {
			visited = append(visited, chunk...)
			return nil
		}
	}
	require.NoError(t, ledger.ScanAccounts(collectAccounts))
	require.Equal(t, accounts, visited)

	contents, err := os.ReadFile(ledger.AccountsFile)
	require.NoError(t, err)
	for _, offset := range []int{0, len(contents) / 2, len(contents) - 1} {
		contents[offset] ^= 0x80
		require.NoError(t, os.WriteFile(ledger.AccountsFile, contents, 0o600))
		require.ErrorContains(t, ledger.ScanAccounts(collectAccounts), "accounts_sha256")
		contents[offset] ^= 0x80
	}
	for expectedError, invalid := range map[string][]byte{
		"truncated":    contents[:len(contents)-1],
		"out of order": slices.Concat(contents, contents[len(accountsFormat):]),
		"leading zero": slices.Concat(contents[:len(contents)-1], []byte{0}),
	} {
		require.NoError(t, os.WriteFile(ledger.AccountsFile, invalid, 0o600))
		ledger.AccountsHash = protocol.HashBytes(invalid)
		require.ErrorContains(t, ledger.ScanAccounts(collectAccounts), expectedError)
	}
}
