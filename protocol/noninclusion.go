package protocol

// NonInclusion is a validator's attestation that no finalized block from FirstHeight to LastHeight,
// inclusive, executed a transaction.
type NonInclusion struct {
	// NetworkID is zero only in an attestation of a ledger that is still at version 1.
	NetworkID     Hash
	LedgerID      string
	TransactionID Hash
	FirstHeight   uint64
	LastHeight    uint64
}

// GetSignedBytes returns the bytes that the validator signs.
func (n NonInclusion) GetSignedBytes() []byte {
	buffer := AppendBytes([]byte("PRN1"), n.LedgerID)
	if selectVersion(n.NetworkID) != Version1 {
		buffer = append(AppendBytes([]byte("PRN2"), n.LedgerID), n.NetworkID[:]...)
	}
	buffer = append(buffer, n.TransactionID[:]...)
	return AppendUvarint(AppendUvarint(buffer, n.FirstHeight), n.LastHeight)
}
