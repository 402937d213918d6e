package protocol

// From version 4, anyone can prove which roots a ledger's light client has trusted. The state has the retained roots,
// and each block's RootsVerified events have those that it added. A root that differs from the counterparty's own
// header at its height is a fork, and remains provable after newer roots have displaced it.

// MaxRetainedRoots is the number of verified heights that a light client keeps between blocks.
const MaxRetainedRoots = 256

const minVerifiedRootSize = 1 + HashSize

// VerifiedRoot is the Trailer.ProtocolRoot of a counterparty header that a light client accepted.
type VerifiedRoot struct {
	Height       uint64
	ProtocolRoot Hash
}

func appendVerifiedRoot(buffer []byte, root *VerifiedRoot) []byte {
	return append(AppendUvarint(buffer, root.Height), root.ProtocolRoot[:]...)
}

func (r *Reader) readVerifiedRoot() VerifiedRoot {
	return VerifiedRoot{Height: r.ReadUvarint("height"), ProtocolRoot: r.ReadHash("protocol_root")}
}

func (r *Reader) readVerifiedRoots(maxCount int) []VerifiedRoot {
	roots := make([]VerifiedRoot, r.ReadListCount("roots", maxCount, minVerifiedRootSize))
	for index := range roots {
		roots[index] = r.readVerifiedRoot()
	}
	return roots
}

// LightClientState is the value of BuildLightClientKey: the light client of the counterparty at the end of a block.
type LightClientState struct {
	Frozen bool
	// RecoveryHeight is the height of the last recovery, or 0.
	RecoveryHeight uint64
	// ValidatorsHash is the consensus hash of the trusted set.
	ValidatorsHash Hash
	// Roots are in ascending order of height, all above RecoveryHeight.
	Roots []VerifiedRoot
}

// LatestHeight returns the highest verified height, or RecoveryHeight if there is none.
func (s *LightClientState) LatestHeight() uint64 {
	if len(s.Roots) == 0 {
		return s.RecoveryHeight
	}
	return s.Roots[len(s.Roots)-1].Height
}

// Encode returns the value stored in the protocol tree.
func (s *LightClientState) Encode() []byte {
	buffer := append(AppendUvarint(AppendBool(nil, s.Frozen), s.RecoveryHeight), s.ValidatorsHash[:]...)
	return append(buffer, encodeList(s.Roots, minVerifiedRootSize, appendVerifiedRoot)...)
}

// DecodeLightClientState parses the encoding of LightClientState.Encode.
func DecodeLightClientState(encoded []byte) (*LightClientState, error) {
	reader := NewReader(encoded)
	state := &LightClientState{
		Frozen:         reader.ReadBool("frozen"),
		RecoveryHeight: reader.ReadUvarint("recovery_height"),
		ValidatorsHash: reader.ReadHash("validators_hash"),
		Roots:          reader.readVerifiedRoots(MaxRetainedRoots),
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return state, nil
}

// RootsVerified lists up to MaxEventEntries headers that a block's light client accepted, in block order. It includes
// those that the same block displaces or discards.
type RootsVerified struct {
	Roots []VerifiedRoot
}

// Kind implements Event.
func (*RootsVerified) Kind() EventKind { return EventRootsVerified }

func (e *RootsVerified) encodeBody() []byte {
	return encodeList(e.Roots, minVerifiedRootSize, appendVerifiedRoot)
}

func (e *RootsVerified) scanEntries(visit func(entry []byte)) {
	scanList(e.Roots, appendVerifiedRoot, visit)
}

func (e *RootsVerified) readBody(reader *Reader) { e.Roots = reader.readVerifiedRoots(MaxEventEntries) }
