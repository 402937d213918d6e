package statetree

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// A page holds the keys that differ only in their last slotBits bits. It keeps one hash per group of slots, and
// recomputes the hashes below those. No root or proof depends on these constants. See journal/channel-state.md.
const (
	slotBits  = 4
	slotCount = 1 << slotBits
	groupSize = 4
)

// page is a packed subtree of at least one entry. Keys with consecutive numbers, such as those of channels, thus
// share their heap objects, and with them the cost of lookups, path copies and garbage collection.
type page[V Value] struct {
	// keyBytes starts with the key of any one slot, which may be empty.
	keyBytes [maxKeySize]byte
	keySize  uint8
	// isGroupStale marks the elements of groupHashes that a write has invalidated.
	isGroupStale [slotCount / groupSize]bool
	// encoded concatenates the encoded values. That of a slot spans offsets[slot] to offsets[slot+1].
	offsets [slotCount + 1]uint32
	encoded []byte
	// values is nil if V is Bytes, for which encoded suffices.
	values      *[slotCount]V
	groupHashes [slotCount / groupSize][32]byte
}

func getSlot(key []byte) int { return int(key[len(key)-1] % slotCount) }

func newPage[V Value](key []byte) *page[V] {
	created := &page[V]{keySize: uint8(len(key))}
	copy(created.keyBytes[:len(key)], key)
	if _, isBytes := any((*V)(nil)).(*Bytes); !isBytes {
		created.values = new([slotCount]V)
	}
	return created
}

func (p *page[V]) clone() *page[V] {
	cloned := *p
	cloned.encoded = bytes.Clone(p.encoded)
	if p.values != nil {
		cloned.values = new(*p.values)
	}
	return &cloned
}

func (p *page[V]) getAnyKey() []byte { return p.keyBytes[:p.keySize] }

func (p *page[V]) appendKey(buffer []byte, slot int) []byte {
	buffer = append(buffer, p.getAnyKey()...)
	buffer[len(buffer)-1] += byte(slot - getSlot(buffer))
	return buffer
}

// coversKey reports whether key belongs in p. A key of one byte shares no page, because longer keys can sort
// between two of them.
func (p *page[V]) coversKey(key []byte) bool {
	last := int(p.keySize) - 1
	return len(key) == last+1 && key[0] == p.keyBytes[0] &&
		key[last]^p.keyBytes[last] < slotCount && bytes.Equal(key[:last], p.keyBytes[:last])
}

func (p *page[V]) hasKey(key []byte) bool { return p.coversKey(key) && p.hasEntries(getSlot(key), 1) }

// hasEntries reports whether any of the count slots from firstSlot is in use.
func (p *page[V]) hasEntries(firstSlot, count int) bool {
	return p.offsets[firstSlot] != p.offsets[firstSlot+count]
}

func (p *page[V]) getEncoded(slot int) []byte {
	return slices.Clip(p.encoded[p.offsets[slot]:p.offsets[slot+1]])
}

func (p *page[V]) getValue(slot int) (value V) {
	if p.values != nil {
		return p.values[slot]
	}
	*any(&value).(*Bytes) = p.getEncoded(slot)
	return value
}

// setSlot stores value and its encoding. An empty encoding frees the slot.
func (p *page[V]) setSlot(slot int, value V, encoded []byte) {
	start := p.offsets[slot]
	end := p.offsets[slot+1]
	p.encoded = slices.Replace(p.encoded, int(start), int(end), encoded...)
	for later := slot + 1; later <= slotCount; later++ {
		p.offsets[later] = p.offsets[later] - (end - start) + uint32(len(encoded))
	}
	if p.values != nil {
		p.values[slot] = value
	}
	p.isGroupStale[slot/groupSize] = true
}

// visitEntries calls visit in key order and reports whether it always returned true.
func (p *page[V]) visitEntries(visit func(key []byte, value V) bool) bool {
	for slot := range slotCount {
		if p.hasEntries(slot, 1) && !visit(p.appendKey(nil, slot), p.getValue(slot)) {
			return false
		}
	}
	return true
}

// updateHashes recomputes the stale groups and returns the hash of the page.
func (p *page[V]) updateHashes() [32]byte {
	for group, isStale := range p.isGroupStale {
		if isStale && p.hasEntries(group*groupSize, groupSize) {
			p.groupHashes[group] = p.hashSlots(group*groupSize, groupSize)
		}
		p.isGroupStale[group] = false
	}
	return p.hashSlots(0, slotCount)
}

// hashSlots returns the hash of the subtree of count slots from firstSlot, which must have an entry.
func (p *page[V]) hashSlots(firstSlot, count int) [32]byte {
	half := count / 2
	switch {
	case count == groupSize && !p.isGroupStale[firstSlot/groupSize]:
		return p.groupHashes[firstSlot/groupSize]
	case count == 1:
		return p.hashEntry(firstSlot)
	case !p.hasEntries(firstSlot, half):
		return p.hashSlots(firstSlot+half, half)
	case !p.hasEntries(firstSlot+half, half):
		return p.hashSlots(firstSlot, half)
	default:
		return protocol.HashChildren(p.hashSlots(firstSlot, half), p.hashSlots(firstSlot+half, half))
	}
}

func (p *page[V]) hashEntry(slot int) [32]byte {
	return hashLeaf(p.appendKey(make([]byte, 0, maxKeySize), slot), p.getEncoded(slot))
}

func hashLeaf(key, encoded []byte) [32]byte {
	valueHash := sha256.Sum256(encoded)
	// Both lengths are below 128, so each is its own uvarint.
	preimage := append(make([]byte, 0, 3+maxKeySize+sha256.Size), leafPrefix, byte(len(key)))
	preimage = append(append(preimage, key...), sha256.Size)
	return sha256.Sum256(append(preimage, valueHash[:]...))
}
