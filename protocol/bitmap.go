package protocol

import "math/bits"

// MaxBitmapSize is the length of the bitmap of a full batch.
const MaxBitmapSize = MaxBatchPackets / 8

// Bitmap has one bit per packet of a batch: packet i is bit i%8, counted from the least
// significant, of byte i/8.
type Bitmap []byte

// NewBitmap returns a bitmap for packetCount packets with no bit set.
func NewBitmap(packetCount int) Bitmap { return make(Bitmap, (packetCount+7)/8) }

// IsSet reports whether the bit at index is set. Bits past the end are clear.
func (b Bitmap) IsSet(index int) bool { return index/8 < len(b) && b[index/8]&(1<<(index%8)) != 0 }

// Set sets the bit at index.
func (b Bitmap) Set(index int) { b[index/8] |= 1 << (index % 8) }

// Count returns the number of bits set.
func (b Bitmap) Count() (count int) {
	for _, value := range b {
		count += bits.OnesCount8(value)
	}
	return count
}

// IsValidFor reports whether b has the length for packetCount packets and no bit set past them.
func (b Bitmap) IsValidFor(packetCount int) bool {
	return len(b) == (packetCount+7)/8 && (packetCount%8 == 0 || b[len(b)-1]>>(packetCount%8) == 0)
}

// ReadBitmap reads a length-prefixed bitmap that must be valid for packetCount packets.
func (r *Reader) ReadBitmap(field string, packetCount int) Bitmap {
	bitmap := Bitmap(r.ReadBytes(field, MaxBitmapSize))
	if !bitmap.IsValidFor(packetCount) {
		r.Failf(field, "bitmap %x does not fit %d packets", []byte(bitmap), packetCount)
	}
	return bitmap
}
