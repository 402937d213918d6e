package protocol

// version2TrailerTag is the first byte of a version 2 trailer. That of version 1 is ItemTrailer.
const version2TrailerTag ItemKind = 0xfe

// Trailer is the last item of every block. It describes the state after the execution of that block.
type Trailer struct {
	ProtocolRoot Hash
	BalancesRoot Hash
	EventsRoot   Hash

	// The remaining fields are zero in version 1.

	NetworkID Hash
	// ActivationHeight is the ledger's first block of version 2 or later. Version 3 does not change it:
	// deployed programs search for their earlier payments from this height.
	ActivationHeight uint64
	// EntriesRoot proves the block's events one entry at a time. See ComputeEntriesRoot.
	EntriesRoot Hash
	// SetChainHash covers every version 2 header up to this one that changes the validator set. It is
	// zero before the first. See ExtendSetChain.
	SetChainHash Hash
	// RecoveryID is the ID of the ledger's latest version 2 RecoverClient transaction, or zero.
	RecoveryID Hash
	// MaxTransactionsPerSecond is the ledger's limit, by which the counterparty sizes its delivery lane.
	MaxTransactionsPerSecond uint64
}

// Version returns the version of the trailer's format, which is Version2 in a block of version 3 too.
func (t Trailer) Version() Version { return selectVersion(t.NetworkID) }

// Encode returns the trailer as a block item.
func (t Trailer) Encode() []byte {
	buffer := append(make([]byte, 0, 256), byte(ItemTrailer))
	buffer = appendHashes(buffer, t.ProtocolRoot, t.BalancesRoot, t.EventsRoot)
	if t.Version() == Version1 {
		return buffer
	}
	buffer[0] = byte(version2TrailerTag)
	buffer = appendHashes(buffer, t.NetworkID, t.EntriesRoot, t.SetChainHash, t.RecoveryID)
	return AppendUvarint(AppendUvarint(buffer, t.ActivationHeight), t.MaxTransactionsPerSecond)
}

// ReadTrailer reads the encoding of Trailer.Encode.
func (r *Reader) ReadTrailer() Trailer {
	tag := ItemKind(r.ReadUint8("trailer"))
	if tag != ItemTrailer && tag != version2TrailerTag {
		r.Failf("trailer", "item kind is %d, expected %d or %d", tag, ItemTrailer, version2TrailerTag)
	}
	trailer := Trailer{
		ProtocolRoot: r.ReadHash("protocol_root"),
		BalancesRoot: r.ReadHash("balances_root"),
		EventsRoot:   r.ReadHash("events_root"),
	}
	if tag == version2TrailerTag {
		trailer.NetworkID = r.readNetworkID()
		trailer.EntriesRoot = r.ReadHash("entries_root")
		trailer.SetChainHash = r.ReadHash("set_chain_hash")
		trailer.RecoveryID = r.ReadHash("recovery_id")
		trailer.ActivationHeight = r.ReadUvarint("activation_height")
		trailer.MaxTransactionsPerSecond = r.ReadUvarint("max_transactions_per_second")
	}
	return trailer
}

// ExtendSetChain returns the SetChainHash of the version 2 header at height that hands over to
// nextValidators. previous is the SetChainHash of the header before it. Every other header repeats
// previous, so a client that missed a change, even one that a later change reverted, computes another hash.
func ExtendSetChain(previous Hash, height uint64, nextValidators ValidatorSet) Hash {
	buffer := AppendUvarint(append([]byte("PRS2"), previous[:]...), height)
	return HashBytes(AppendValidatorSet(buffer, nextValidators))
}
