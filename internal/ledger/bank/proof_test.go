package bank_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// buildFundedState gives the account at each index below accountCount index+1 of denom 1.
func buildFundedState(t require.TestingT, accountCount int, derive func(int) protocol.Address) bank.State {
	balances := model{}
	for index := range accountCount {
		balances[bank.Key{Address: derive(index), Denom: 1}] = uint64(index + 1)
	}
	return balances.buildState(t)
}

func TestProofShowsBalancesOrTheirAbsence(t *testing.T) {
	for _, derive := range []func(int) protocol.Address{deriveAddress, deriveClusteredAddress} {
		for _, accountCount := range []int{0, 1, 16, 17, 300} {
			state := buildFundedState(t, accountCount, derive)
			for index := range accountCount + 300 {
				var expected []lightclient.Balance
				if index < accountCount {
					expected = []lightclient.Balance{{DenomIndex: 1, Amount: protocol.NewAmount(uint64(index + 1))}}
				}
				actual, err := lightclient.VerifyBalances(state.Root(), derive(index), state.ProveBalances(derive(index)))
				require.NoError(t, err)
				require.Equal(t, expected, actual)
			}
		}
	}
}

func TestAlteredOrTruncatedProofFails(t *testing.T) {
	state := buildFundedState(t, 300, deriveAddress)
	address := deriveAddress(7)
	proof := state.ProveBalances(address)
	for index := range proof {
		altered := slices.Clone(proof)
		altered[index] ^= 1
		for _, invalid := range [][]byte{altered, proof[:index]} {
			_, err := lightclient.VerifyBalances(state.Root(), address, invalid)
			require.ErrorIs(t, err, lightclient.ErrInvalidBalanceProof, "byte %d", index)
		}
	}
	_, err := lightclient.VerifyBalances(protocol.Hash{}, address, proof)
	require.ErrorIs(t, err, lightclient.ErrInvalidBalanceProof)
}

func FuzzVerifyBalances(f *testing.F) {
	state := buildFundedState(f, 100, deriveAddress)
	for index := range 10 {
		f.Add(index, state.ProveBalances(deriveAddress(index)))
		f.Add(index, state.ProveBalances(deriveAddress(index+1))) // another leaf must not prove absence
	}
	f.Add(0, []byte{0})
	f.Add(0, []byte{255})
	f.Fuzz(func(t *testing.T, index int, proof []byte) {
		address := deriveAddress(index)
		alloctest.RequireBounded(t, len(proof), func() { _, _ = lightclient.VerifyBalances(state.Root(), address, proof) })
		if balances, err := lightclient.VerifyBalances(state.Root(), address, proof); err == nil {
			require.Equal(t, state.GetBalances(address), balances)
			require.Equal(t, state.ProveBalances(address), proof)
		}
	})
}
