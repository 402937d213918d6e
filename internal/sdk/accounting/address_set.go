package accounting

import (
	"sync"

	"github.com/proofrelay/proofrelay/protocol"
)

// AddressSet holds the receivers of FollowDepositsToSet. It is safe for concurrent use.
type AddressSet struct {
	mutex   sync.RWMutex
	members map[protocol.Address]struct{}
}

// NewAddressSet returns a set of addresses.
func NewAddressSet(addresses ...protocol.Address) *AddressSet {
	set := &AddressSet{members: make(map[protocol.Address]struct{}, len(addresses))}
	set.Add(addresses...)
	return set
}

// Add applies to every block that is finalized after it returns, so add an address before publishing it.
func (s *AddressSet) Add(addresses ...protocol.Address) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, address := range addresses {
		s.members[address] = struct{}{}
	}
}

// Contains reports whether address is in the set.
func (s *AddressSet) Contains(address protocol.Address) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	_, found := s.members[address]
	return found
}
