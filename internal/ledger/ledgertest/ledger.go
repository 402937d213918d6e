package ledgertest

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Ledger is one ledger of a Pair, with all its blocks.
type Ledger struct {
	ID           string
	Parameters   *ledger.Parameters
	Counterparty *Ledger

	t             T
	blocks        []*FinalizedBlock // by height
	validatorKeys map[protocol.PublicKey]protocol.PrivateKey
	nonceCount    uint64
	genesisTime   time.Time
	// frozenTime, if set, dates the headers a millisecond apart, and not a second.
	frozenTime time.Time
	// voteDelay is by how much the votes of a block follow its header's time.
	voteDelay time.Duration
}

// FinalizedBlock is a committed block. At height 0 it has only Result.State.
type FinalizedBlock struct {
	*ledger.Result
	Block *ledger.Block
	// Items are the consensus transactions, with bodies named by digest.
	Items  [][]byte
	Header *lightclient.Header
}

func newLedger(t T, ledgerID string) *Ledger {
	return &Ledger{ID: ledgerID, t: t, validatorKeys: map[protocol.PublicKey]protocol.PrivateKey{}}
}

// Height returns the latest height.
func (l *Ledger) Height() uint64 { return uint64(len(l.blocks) - 1) }

// State returns the latest state.
func (l *Ledger) State() *ledger.State { return l.blocks[l.Height()].State }

// GetBlock returns the block at height.
func (l *Ledger) GetBlock(height uint64) *FinalizedBlock { return l.blocks[height] }

// GetBalance returns the latest balance of address, which must fit 64 bits.
func (l *Ledger) GetBalance(address protocol.Address, denom string) uint64 {
	l.t.Helper()
	for _, coin := range l.State().GetBalances(address) {
		if coin.Denom == denom {
			balance, ok := coin.Amount.Uint64()
			require.True(l.t, ok, "balance %s does not fit 64 bits", coin.Amount)
			return balance
		}
	}
	return 0
}

// GetSupply returns the supply of denom after the block.
func (b *FinalizedBlock) GetSupply(denom string) protocol.DenomSupply {
	supplies := b.State.ListSupplies()
	return supplies[slices.IndexFunc(supplies, func(supply protocol.DenomSupply) bool { return supply.Denom == denom })]
}

// CommitBlock executes block, which must be valid, and finalizes it.
func (l *Ledger) CommitBlock(block *ledger.Block) *FinalizedBlock {
	l.t.Helper()
	result, err := l.State().Execute(block)
	require.NoError(l.t, err)
	finalized := &FinalizedBlock{Result: result, Block: block, Items: block.EncodeItems(result.Trailer)}
	l.blocks = append(l.blocks, finalized)
	finalized.Header = l.SignHeader(l.GetHeaderTemplate(l.Height()))
	result.State = result.State.WithBlockHash(finalized.Header.Hash())
	return finalized
}

// Rewind discards the blocks above height, so that the next one forks the ledger.
func (l *Ledger) Rewind(height uint64) { l.blocks = slices.Clone(l.blocks[:height+1]) }

// CommitProposal commits the block that Propose builds from candidates, and requires that Execute
// gives the same result.
func (l *Ledger) CommitProposal(candidates *ledger.Block, options ledger.ProposalOptions) (*FinalizedBlock, *ledger.Proposal) {
	l.t.Helper()
	proposal := l.State().Propose(candidates, options)
	finalized := l.CommitBlock(proposal.Block)
	require.Equal(l.t, finalized.Trailer, proposal.Result.Trailer, "Execute and Propose disagree")
	require.Equal(l.t, finalized.Skipped, proposal.Result.Skipped, "Execute and Propose disagree")
	return finalized, proposal
}

// CommitEmptyBlocks commits blockCount blocks with no item.
func (l *Ledger) CommitEmptyBlocks(blockCount int) {
	l.t.Helper()
	for range blockCount {
		l.CommitBlock(&ledger.Block{Proposer: ProposerAddress})
	}
}

// CommitTransactions commits a block with one bundle. Transactions that fail are in its Skipped.
func (l *Ledger) CommitTransactions(transactions ...protocol.SignedTransaction) *FinalizedBlock {
	l.t.Helper()
	return l.CommitBlock(&ledger.Block{Proposer: ProposerAddress, Bundles: []*ledger.Bundle{l.BuildBundle(transactions...)}})
}

// CommitRelays commits the block of BuildRelayBlock, which must be valid.
func (l *Ledger) CommitRelays(relays ...*ledger.Relay) *FinalizedBlock {
	l.t.Helper()
	return l.CommitBlock(l.BuildRelayBlock(relays...))
}

// DecodeEvents returns the events of block that have the type E, such as *protocol.BatchSent.
func DecodeEvents[E protocol.Event](t T, block *FinalizedBlock) (events []E) {
	t.Helper()
	for _, encoded := range block.Events {
		event, err := protocol.DecodeEvent(encoded.Kind, encoded.Body)
		require.NoError(t, err)
		if selected, ok := event.(E); ok {
			events = append(events, selected)
		}
	}
	return events
}

// EncodeInlineItems is Block.EncodeItems with the bodies inline, which is valid, although no honest proposer does it.
func EncodeInlineItems(block *ledger.Block, trailer protocol.Trailer) (items [][]byte) {
	for _, relay := range block.Relays {
		items = append(items, new(relay.BuildItem()).Encode())
	}
	for _, bundle := range block.Bundles {
		items = append(items, (&protocol.BlockItem{Kind: protocol.ItemBundle, Body: bundle.Body}).Encode())
	}
	return append(items, trailer.Encode())
}

// CommitBlocksAfterClockJump commits empty blocks as after the validators' clocks were briefly ahead by clockError. It
// returns a time at which some of them were finalized.
func (l *Ledger) CommitBlocksAfterClockJump(clockError time.Duration) time.Time {
	l.t.Helper()
	l.CommitEmptyBlocks(2)
	jumpTime := l.blocks[l.Height()].Header.Time()
	l.frozenTime = jumpTime.Add(clockError)
	l.CommitEmptyBlocks(40)
	return jumpTime.Add(time.Minute)
}
