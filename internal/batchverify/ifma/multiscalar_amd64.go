//go:build !purego

package ifma

import (
	"encoding/binary"
	"math/bits"

	"filippo.io/edwards25519"
)

// wideWindowThreshold is the number of signatures from which 8-bit windows take fewer additions than 4-bit
// ones: 6 instead of 12 per signature, but 1,024 instead of 128 to sum the buckets.
const wideWindowThreshold = 150

// windowBits is the width of a digit, 4 or 8. A digit d is in [-2^(w-1), 2^(w-1)), and is stored as d + 2^(w-1).
type windowBits int

// digits holds the stored digits of a scalar, as a little-endian integer.
type digits [32]byte

func selectWindow(signatureCount int) windowBits {
	if signatureCount < wideWindowThreshold {
		return 4
	}
	return 8
}

func (w windowBits) getMaxMagnitude() int { return 1 << (w - 1) }

// recodeScalar adds 2^(w-1) to every window of a scalar below 2^253. The sum is below 2^256.
func (w windowBits) recodeScalar(scalar *edwards25519.Scalar) (recoded digits) {
	encoded := scalar.Bytes()
	bias := uint64(0x8080808080808080)
	if w == 4 {
		bias = 0x8888888888888888
	}
	var word, carry uint64
	for offset := 0; offset < len(encoded); offset += 8 {
		word, carry = bits.Add64(binary.LittleEndian.Uint64(encoded[offset:]), bias, carry)
		binary.LittleEndian.PutUint64(recoded[offset:], word)
	}
	return recoded
}

// readGroup returns the eight digits that start at byteOffset. They occupy w bytes.
func (w windowBits) readGroup(scalar *digits, byteOffset int) uint64 {
	if w == 4 {
		return uint64(binary.LittleEndian.Uint32(scalar[byteOffset:]))
	}
	return binary.LittleEndian.Uint64(scalar[byteOffset:])
}

// termList is a list of points with their scalars. Point i is lane i%8 of points[i/8].
type termList struct {
	points  []term
	scalars []digits
	// scalarSize is the number of bytes of each scalar that hold digits.
	scalarSize int
}

// multiplier holds the state of a multiscalar multiplication.
type multiplier struct {
	adder
	bucket, runningSum, total point
	// buckets[m][lane] sums the points whose digit in the lane's window is m, less those with -m. Index 0
	// absorbs the zero digits and is never read.
	buckets [129][laneCount]lanePoint
}

// isSumSmallOrder reports whether 8 times the sum of all products in lists is the identity.
func (m *multiplier) isSumSmallOrder(window windowBits, lists ...*termList) bool {
	m.total.setAllLanes(&identity)
	for byteOffset := len(digits{}) - int(window); byteOffset >= 0; byteOffset -= int(window) {
		m.clearBuckets(window)
		for _, list := range lists {
			if byteOffset < list.scalarSize {
				m.fillBuckets(window, list, byteOffset)
			}
		}
		m.addBuckets(window)
		if byteOffset > 0 {
			m.doubleTotal(laneCount * int(window))
		}
	}
	m.combineLanes(window)
	const cofactorBits = 3
	m.doubleTotal(cofactorBits)
	// The complete formulas never give z = 0. The check keeps an all-zero result from passing regardless.
	return m.total.x.isZero(0) && !m.total.z.isZero(0) && m.total.y.reduceLane(0) == m.total.z.reduceLane(0)
}

func (m *multiplier) clearBuckets(window windowBits) {
	for magnitude := range window.getMaxMagnitude() + 1 {
		for lane := range laneCount {
			m.buckets[magnitude][lane] = identity
		}
	}
}

func (m *multiplier) fillBuckets(window windowBits, list *termList, byteOffset int) {
	var selected [laneCount]*lanePoint
	maxMagnitude := window.getMaxMagnitude()
	for index := range list.scalars {
		group := window.readGroup(&list.scalars[index], byteOffset)
		var negativeMask uint64
		for lane := range selected {
			digit := int(group)&(2*maxMagnitude-1) - maxMagnitude
			group >>= window
			sign := digit >> 63 // A branch on a random digit would be mispredicted half of the time.
			negativeMask |= uint64(sign&1) << lane
			selected[lane] = &m.buckets[(digit^sign)-sign][lane]
		}
		gatherPoint(&m.bucket, &selected)
		m.addTerm(&m.bucket, &list.points[index/laneCount], index%laneCount, negativeMask)
		scatterPoint(&m.bucket, &selected)
	}
}

// addBuckets adds magnitude times each bucket to m.total: a bucket is part of that many running sums.
func (m *multiplier) addBuckets(window windowBits) {
	m.runningSum.setAllLanes(&identity)
	for magnitude := window.getMaxMagnitude(); magnitude > 0; magnitude-- {
		gatherPoint(&m.bucket, new(listPointers(&m.buckets[magnitude])))
		m.addPoint(&m.runningSum, &m.bucket)
		m.addPoint(&m.total, &m.runningSum)
	}
}

// combineLanes sets every lane of m.total to the sum of 2^(window*i) times its lane i.
func (m *multiplier) combineLanes(window windowBits) {
	lanes := &m.buckets[0]
	scatterPoint(&m.total, new(listPointers(lanes)))
	m.total.setAllLanes(&lanes[laneCount-1])
	for lane := laneCount - 2; lane >= 0; lane-- {
		m.doubleTotal(int(window))
		m.bucket.setAllLanes(&lanes[lane])
		m.addPoint(&m.total, &m.bucket)
	}
}

func (m *multiplier) doubleTotal(count int) {
	for range count {
		m.addPoint(&m.total, &m.total)
	}
}

func listPointers(lanes *[laneCount]lanePoint) (pointers [laneCount]*lanePoint) {
	for lane := range lanes {
		pointers[lane] = &lanes[lane]
	}
	return pointers
}
