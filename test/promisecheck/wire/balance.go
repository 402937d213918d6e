package wire

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// VerifyBalances returns the balances, by denom, that proof shows for address under root.
func VerifyBalances(proof []byte, root Hash, address Address, denoms []string) (map[string]Amount, error) {
	r := &reader{rest: proof}
	siblings := make([]Hash, min(int(r.readUint8()), 8*len(address)))
	for level := range siblings {
		siblings[level] = r.readHash()
	}
	node := ComputeHash([]byte("proofrelay/balance-leaf/v1"), r.rest)
	for level, sibling := range slices.Backward(siblings) {
		left := node
		right := sibling
		if address[level/8]>>(7-level%8)&1 == 1 {
			left = sibling
			right = node
		}
		node = ComputeHash([]byte("proofrelay/balance-node/v1"), left[:], right[:])
	}
	if node != root {
		return nil, fmt.Errorf("the balance proof of %v leads to %v, expected balances_root %v", address, node, root)
	}
	for len(r.rest) > 0 {
		owner := r.readAddress()
		entries := &reader{rest: r.readFixed(int(binary.BigEndian.Uint16(r.readFixed(2))))}
		if owner == address {
			return entries.readBalances(denoms)
		}
	}
	return nil, r.err
}

func (r *reader) readBalances(denoms []string) (map[string]Amount, error) {
	balances := map[string]Amount{}
	for len(r.rest) > 0 {
		index := int(r.readUint8())
		if index >= len(denoms) {
			return nil, fmt.Errorf("denom_index %d is out of range", index)
		}
		balances[denoms[index]] = r.readAmount()
	}
	return balances, r.err
}
