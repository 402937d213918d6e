package protocol

const nonInclusionDomain = "PRN1"

// NonInclusion is a validator's statement that no finalized block from FirstHeight to LastHeight,
// inclusive, executed a transaction.
type NonInclusion struct {
	LedgerID      string
	TransactionID Hash
	FirstHeight   uint64
	LastHeight    uint64
}

// GetSignedBytes returns the bytes that the validator signs.
func (n NonInclusion) GetSignedBytes() []byte {
	buffer := append(AppendBytes([]byte(nonInclusionDomain), n.LedgerID), n.TransactionID[:]...)
	return AppendUvarint(AppendUvarint(buffer, n.FirstHeight), n.LastHeight)
}
