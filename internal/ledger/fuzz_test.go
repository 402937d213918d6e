package ledger_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// FuzzExecuteItem runs arbitrary bytes as a block item. Execution checks no user signature, so the
// fuzzer reaches every transaction rule.
func FuzzExecuteItem(f *testing.F) {
	pair := newFixture(f)
	block := pair.buildMixedBlock()
	state := pair.Kestrel.CommitRelays(block.Relays[0]).State
	block.Relays = append(block.Relays, buildEvidence(pair.Kestrel), pair.Kestrel.FetchHeader(2))
	account := newTreasury(f, pair.Kestrel)
	block.Bundles = append(block.Bundles, pair.Kestrel.BuildBundle(
		account.signOperation(account.buildTransfer(), new(protocol.AccountSequence)),
		pair.Kestrel.SignOperation(0, buildCloseChannel(1)),
		pair.Kestrel.SignOperation(0, pair.Kestrel.Approve(buildListing("ueur"))),
	))
	// The most transactions that the fewest bytes can declare.
	f.Add((&protocol.BlockItem{Kind: protocol.ItemBundle, Body: make([]byte, protocol.MaxBundleTransactions)}).Encode())
	for _, item := range ledgertest.EncodeInlineItems(block, protocol.Trailer{}) {
		f.Add(item)
	}
	f.Fuzz(func(t *testing.T, item []byte) {
		var block *ledger.Block
		var err error
		alloctest.RequireBounded(t, len(item), func() { block, err = prepareBlock(state.Parameters(), [][]byte{item, protocol.Trailer{}.Encode()}) })
		if err != nil {
			return
		}
		proposal := state.Propose(block, ledger.ProposalOptions{})
		result, err := state.Execute(block)
		if err != nil {
			require.Empty(t, proposal.Block.Relays)
			return
		}
		requireSupplyInvariant(t, result.State)
		for _, relay := range block.Relays {
			_, err := state.CheckRelay(relay)
			require.NoError(t, err, "the dry run refuses a message that executes")
		}
		reexecuted, err := state.Execute(proposal.Block)
		require.NoError(t, err)
		require.Equal(t, proposal.Result.Trailer, reexecuted.Trailer)
	})
}

// requireSupplyInvariant requires that balances, escrow and held fees add up to each denom's supply.
func requireSupplyInvariant(t require.TestingT, state *ledger.State) {
	parts := map[string][]protocol.Amount{}
	for _, coins := range state.Accounts() {
		for _, coin := range coins {
			parts[coin.Denom] = append(parts[coin.Denom], coin.Amount)
		}
	}
	for _, supply := range state.ListSupplies() {
		remaining := supply.Total
		for _, part := range append(parts[supply.Denom], supply.Escrowed, supply.HeldFees) {
			var ok bool
			remaining, ok = remaining.Sub(part)
			require.True(t, ok, "the holdings of %s exceed its supply", supply.Denom)
		}
		require.Zero(t, remaining, "the holdings of %s are below its supply", supply.Denom)
	}
}

func FuzzReadSnapshot(f *testing.F) {
	pair := newFixture(f)
	f.Add(encodeSnapshot(f, pair.Kestrel.State()))
	f.Add(encodeSnapshot(f, pair.Kestrel.CommitBlock(pair.buildMixedBlock()).State))
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		const bufferBytes = 4 << 20
		var state *ledger.State
		var err error
		alloctest.RequireAtMost(t, bufferBytes+alloctest.DefaultBytesPerInputByte*len(snapshot), func() {
			state, err = ledger.ReadSnapshot(pair.Kestrel.Parameters, bytes.NewReader(snapshot), readClaimedRoots(snapshot))
		})
		if err != nil {
			return
		}
		require.LessOrEqual(t, state.Height(), pair.Kestrel.Height())
		require.Equal(t, encodeSnapshot(t, pair.Kestrel.GetBlock(state.Height()).State), encodeSnapshot(t, state))
	})
}
