package genesis

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestAccountsFileOfManyChunksIsScannedAndVerified(t *testing.T) {
	ledger := &Ledger{AccountsFile: filepath.Join(t.TempDir(), "accounts"), Denoms: make([]Denom, 2)}
	accounts := make([]Account, (accountBatchCount+2)*accountsChunkBytes/protocol.AddressSize)
	for index := range accounts {
		binary.BigEndian.PutUint32(accounts[index].Address[:], uint32(index))
		accounts[index].Balances = []protocol.Amount{protocol.NewAmount(uint64(index)), protocol.NewAmount(7)}
	}
	require.NoError(t, ledger.WriteAccounts(ledger.AccountsFile, accounts))
	var visitedCount int
	require.NoError(t, ledger.ScanAccounts(func(account Account) {
		if expected := accounts[visitedCount]; account.Address != expected.Address || [2]protocol.Amount(account.Balances) != [2]protocol.Amount(expected.Balances) {
			t.Errorf("account %d is %v, expected %v", visitedCount, account, expected)
		}
		visitedCount++
	}))
	require.Equal(t, len(accounts), visitedCount)

	contents, err := os.ReadFile(ledger.AccountsFile)
	require.NoError(t, err)
	for _, offset := range []int{0, len(contents) / 2, len(contents) - 1} {
		contents[offset] ^= 0x80
		require.NoError(t, os.WriteFile(ledger.AccountsFile, contents, 0o600))
		require.ErrorContains(t, ledger.ScanAccounts(func(Account) {}), "accounts_sha256")
		contents[offset] ^= 0x80
	}
	require.NoError(t, os.WriteFile(ledger.AccountsFile, contents[:len(contents)-1], 0o600))
	ledger.AccountsHash = protocol.HashBytes(contents[:len(contents)-1])
	require.ErrorContains(t, ledger.ScanAccounts(func(Account) {}), "balance")
}
