// Package accounts derives the keys of benchmark accounts. A key depends only on its index, so it
// is equal on both ledgers, on every host and in every run. These keys are public: they must never
// hold real funds.
package accounts

import (
	"context"
	"encoding/binary"
	"math"

	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

// InitialBalance is each funded account's genesis balance of each native denom.
const InitialBalance = 1_000_000_000_000_000

const (
	seedDomain = "proofrelay-bench account"
	// ChannelOpenerIndex is the funded account that opens the harness's shared channels. It is outside every
	// Set, so that changes no sender's balance.
	ChannelOpenerIndex = math.MaxUint64
)

// Set holds the funded accounts, whose indexes are 0 to Count() - 1. Its methods also accept the
// index of an unfunded account, and then derive the key on each call.
type Set struct {
	// publicKeys caches the expensive half of each key. A seed costs one hash, and is not stored.
	publicKeys []protocol.PublicKey
}

// Derive computes the keys of count accounts on all cores.
func Derive(ctx context.Context, count int) (*Set, error) {
	set := &Set{publicKeys: make([]protocol.PublicKey, count)}
	parallel.ForEach(count, func(index int) {
		if ctx.Err() == nil {
			set.publicKeys[index] = DeriveKey(uint64(index)).PublicKey()
		}
	})
	return set, ctx.Err()
}

// DeriveKey returns the key of the account at index.
func DeriveKey(index uint64) protocol.PrivateKey { return protocol.NewPrivateKey(deriveSeed(index)) }

// DeriveCustomerKeys returns the funded key and the second key of the customer at customerIndex.
func DeriveCustomerKeys(customerIndex int) [2]protocol.PrivateKey {
	fundedIndex := ChannelOpenerIndex - 1 - 2*uint64(customerIndex)
	return [2]protocol.PrivateKey{DeriveKey(fundedIndex), DeriveKey(fundedIndex - 1)}
}

// ListReserved maps the addresses of the channel opener and of customerCount customers to whether they are
// funded in genesis.
func ListReserved(customerCount int) map[protocol.Address]bool {
	isFunded := map[protocol.Address]bool{DeriveKey(ChannelOpenerIndex).Address(): true}
	for customerIndex := range customerCount {
		for keyIndex, key := range DeriveCustomerKeys(customerIndex) {
			isFunded[key.Address()] = keyIndex == 0
		}
	}
	return isFunded
}

func deriveSeed(index uint64) [protocol.SeedSize]byte {
	var input [len(seedDomain) + 8]byte
	binary.BigEndian.PutUint64(input[copy(input[:], seedDomain):], index)
	return protocol.HashBytes(input[:])
}

// Count returns the number of funded accounts.
func (s *Set) Count() uint64 { return uint64(len(s.publicKeys)) }

// GetAddress returns the address of the account at index.
func (s *Set) GetAddress(index uint64) protocol.Address { return s.getPublicKey(index).Address() }

func (s *Set) getPublicKey(index uint64) protocol.PublicKey {
	if index < s.Count() {
		return s.publicKeys[index]
	}
	return DeriveKey(index).PublicKey()
}
