// Package bank holds account balances and the per-denom totals of escrow,
// voucher supply and held fees.
//
// Balances live in a persistent binary trie over address bits. A subtree with at
// most balanceleaf.MaxAccounts accounts is one leaf of encoded bytes, so the garbage
// collector sees a few objects per ten accounts. Invariants:
//
//   - The trie's shape and root depend only on the current nonzero balances.
//   - A balance costs at most 150 bytes of memory, whichever addresses hold balances (see trie.go).
//   - A State is immutable and safe for concurrent use. A block writes to an
//     Editor, whose Commit returns a new State that shares unchanged subtrees.
//   - The caller keeps each denom's total supply within 256 bits, so a credit
//     cannot overflow and does not need to read the balance.
package bank

import (
	"crypto/sha256"
	"iter"

	"github.com/proofrelay/proofrelay/internal/balanceleaf"
	"github.com/proofrelay/proofrelay/protocol"
)

const totalsDomain = "proofrelay/denom-totals/v1"

// DenomIndex is a denom's index in protocol.LedgerParameters.Denoms.
type DenomIndex = uint8

// Balance is an account's amount of one denom.
type Balance = balanceleaf.Balance

// Key names one balance.
type Key struct {
	Address protocol.Address
	Denom   DenomIndex
}

// Totals are the ledger-wide amounts of one denom.
type Totals struct {
	Escrow        protocol.Amount // native tokens that back packets and the counterparty's vouchers
	VoucherSupply protocol.Amount // vouchers minted here and not yet burned
	HeldFees      protocol.Amount // settlement shares of unsettled packets, channel deposits, fee remainders
}

func (t *Totals) listFields() []*protocol.Amount {
	return []*protocol.Amount{&t.Escrow, &t.VoucherSupply, &t.HeldFees}
}

// State is an immutable set of balances and totals.
type State struct {
	root      *node
	directory *directory
	totals    []Totals // by denom index
}

// Root returns the root of the balance trie. It does not cover the totals.
func (s State) Root() protocol.Hash { return s.root.hash }

// AccountCount returns the number of accounts with a nonzero balance.
func (s State) AccountCount() int { return s.root.accountCount() }

// GetBalance returns the amount under key.
func (s State) GetBalance(key Key) protocol.Amount {
	return s.directory.findRecord(&key.Address).GetAmount(key.Denom)
}

// GetBalances returns the nonzero balances of address in denom order.
func (s State) GetBalances(address protocol.Address) []Balance {
	return s.directory.findRecord(&address).AppendBalances(nil)
}

// Accounts iterates over the accounts in address order. The slice of balances
// is valid only until the next iteration.
func (s State) Accounts() iter.Seq2[protocol.Address, []Balance] {
	return func(yield func(protocol.Address, []Balance) bool) {
		var balances []Balance
		for leaf := range s.root.iterateBuckets() {
			for record := range leaf.Records() {
				balances = record.AppendBalances(balances[:0])
				if !yield(*record.Address(), balances) {
					return
				}
			}
		}
	}
}

// GetTotals returns the totals of denom.
func (s State) GetTotals(denom DenomIndex) Totals { return s.totals[denom] }

// TotalsDigest returns a commitment to the totals of every denom.
func (s State) TotalsDigest() protocol.Hash {
	return sha256.Sum256(s.appendTotals([]byte(totalsDomain)))
}

func (s State) appendTotals(buffer []byte) []byte {
	for _, totals := range s.totals {
		for _, field := range totals.listFields() {
			buffer = protocol.AppendAmount(buffer, *field)
		}
	}
	return buffer
}

// ProveBalances returns the proof, for lightclient.VerifyBalances, of all
// balances of address or of their absence.
func (s State) ProveBalances(address protocol.Address) []byte {
	proof := make([]byte, 1, 2048)
	current := s.root
	depth := 0
	for !current.isLeaf() {
		children, branchDepth := current.findBranch(depth, &address, &address)
		for ; depth < branchDepth; depth++ {
			proof = append(proof, emptyLeaf.hash[:]...)
		}
		depth++
		side := balanceleaf.SelectSide(&address, branchDepth)
		sibling := &children[1-side]
		if sibling.hash.IsZero() { // address leaves a chain, and sibling is a private copy of the rest.
			hashNewNodes(sibling, depth)
		}
		proof = append(proof, sibling.hash[:]...)
		current = &children[side]
	}
	proof[0] = byte(depth)
	return append(proof, current.records()...)
}
