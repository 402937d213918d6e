package bodies

import "github.com/proofrelay/proofrelay/protocol"

// A voter rejects a proposal with too many bytes of unexpected bundles, which it has neither pooled nor executed
// ahead. The proposer's pool applies the same limit to what it offers.
const (
	// UnexpectedBytesPerCore takes at most about 1 s to verify, with a signature in every 100 bytes.
	UnexpectedBytesPerCore = 4 << 20
	// PooledPerUnexpectedByte raises the limit with the load, because more bundles are then in transit.
	PooledPerUnexpectedByte = 4
)

// AppendBundleReferences appends the encoding of references in a peer message.
func AppendBundleReferences(buffer []byte, references []protocol.BodyReference) []byte {
	buffer = protocol.AppendUvarint(buffer, uint64(len(references)))
	for _, reference := range references {
		buffer = protocol.AppendUvarint(append(buffer, reference.Digest[:]...), uint64(reference.Size))
	}
	return buffer
}

// ReadBundleReferences reverses AppendBundleReferences. It fails reader above maxCount references.
func ReadBundleReferences(reader *protocol.Reader, maxCount int) []protocol.BodyReference {
	references := make([]protocol.BodyReference, reader.ReadCount("references", maxCount))
	for index := range references {
		digest := reader.ReadHash("digest")
		size := reader.ReadUvarint("size")
		if size == 0 || size > protocol.MaxBundleSize {
			reader.Failf("size", "is %d, expected 1 to %d", size, protocol.MaxBundleSize)
			break
		}
		references[index] = protocol.BodyReference{Digest: digest, Size: int(size)}
	}
	return references
}
