package lightclient

import (
	"errors"
	"fmt"

	"github.com/proofrelay/proofrelay/internal/balanceleaf"
	"github.com/proofrelay/proofrelay/protocol"
)

// ErrInvalidBalanceProof is wrapped by every error of VerifyBalances.
var ErrInvalidBalanceProof = errors.New("invalid balance proof")

// Balance is an account's amount of the denom at DenomIndex in protocol.LedgerParameters.Denoms.
type Balance = balanceleaf.Balance

// VerifyBalances returns every nonzero balance of address, in denom order, under
// balancesRoot, which must come from a verified header. An empty result proves
// that the account holds nothing.
//
// proof is one byte with the leaf's depth, then one sibling hash per level from
// the root down, then the leaf's bucket. The address selects the side at each
// level, so a proof for another position in the trie fails.
func VerifyBalances(balancesRoot protocol.Hash, address protocol.Address, proof []byte) ([]Balance, error) {
	const hashSize = len(balancesRoot)
	if len(proof) == 0 {
		return nil, fmt.Errorf("%w: proof is empty", ErrInvalidBalanceProof)
	}
	depth := int(proof[0])
	body := proof[1:]
	if bucketSize := len(body) - depth*hashSize; depth > balanceleaf.MaxDepth || bucketSize < 0 || bucketSize > balanceleaf.MaxSize {
		return nil, fmt.Errorf("%w: depth %d does not fit a proof of %d bytes", ErrInvalidBalanceProof, depth, len(proof))
	}
	leaf := balanceleaf.Bucket(body[depth*hashSize:])
	if err := leaf.Validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidBalanceProof, err)
	}
	hash := leaf.Hash()
	for level := depth - 1; level >= 0; level-- {
		sibling := (*protocol.Hash)(body[level*hashSize:])
		if balanceleaf.SelectSide(&address, level) == 0 {
			hash = balanceleaf.HashChildren(&hash, sibling)
		} else {
			hash = balanceleaf.HashChildren(sibling, &hash)
		}
	}
	if hash != balancesRoot {
		return nil, fmt.Errorf("%w: computed root %x, expected %x", ErrInvalidBalanceProof, hash[:], balancesRoot[:])
	}
	_, record, _ := leaf.SplitAt(&address)
	return record.AppendBalances(nil), nil
}
