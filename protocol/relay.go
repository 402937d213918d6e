package protocol

// Size limits of the parts of a relay message.
const (
	MaxHeaderSize = 24 << 10
	MaxProofSize  = 16 << 10
	// MaxEnvelopeSize bounds an encoded RelayMessage. The body of a batch is not part of it.
	MaxEnvelopeSize = 2*MaxHeaderSize + 32
)

// RelayKind is the type byte of a RelayMessage. It is also the ItemKind of the message in a block.
type RelayKind uint8

// Relay message kinds.
const (
	RelayHeader RelayKind = iota + 1
	RelayEvidence
	RelayReceiveBatch
	RelayAcknowledgeBatch
	RelayTimeoutBatch
	RelayPruneReceipts
)

func (k RelayKind) String() string {
	return formatKind(k, "header", "evidence", "receive_batch", "acknowledge_batch", "timeout_batch", "prune_receipts")
}

// RelayKey identifies the work that a relay message does, whoever carries it.
type RelayKey struct {
	Kind RelayKind
	// StreamID is 0 for RelayHeader and RelayEvidence.
	StreamID uint64
	// Index is the batch index, the height for RelayHeader and RelayEvidence, and 0 for
	// RelayPruneReceipts.
	Index uint64
}

// RelayMessage is an unsigned message that carries its own proof. Kind selects the fields in use.
// The packets of a RelayReceiveBatch travel beside it, as a body that is equal for all relayers.
type RelayMessage struct {
	Kind RelayKind
	// Height is the counterparty height that Proof is for, or the height of Header.
	Height uint64

	// Header is an encoded lightclient.Header, for RelayHeader and RelayEvidence.
	Header []byte
	// ConflictingHeader is the second header of RelayEvidence.
	ConflictingHeader []byte

	// Batch is complete for RelayReceiveBatch. RelayAcknowledgeBatch and RelayTimeoutBatch use only
	// its BatchID, and RelayPruneReceipts only its StreamID.
	Batch BatchHeader
	// Receipt and, in a shared stream, ReceiptCommitment are the proven value of RelayAcknowledgeBatch.
	Receipt           Bitmap
	ReceiptCommitment Hash
	// SendState is the proven value of RelayPruneReceipts.
	SendState SendState
	// FeeReceiver is paid by the three batch kinds.
	FeeReceiver Address
	// Proof is an encoded ICS-23 CommitmentProof, for the batch kinds and RelayPruneReceipts.
	Proof []byte
}

// Key returns the message's key in a relay pool.
func (m *RelayMessage) Key() RelayKey {
	switch m.Kind {
	case RelayHeader, RelayEvidence:
		return RelayKey{Kind: m.Kind, Index: m.Height}
	case RelayPruneReceipts:
		return RelayKey{Kind: m.Kind, StreamID: m.Batch.StreamID}
	default:
		return RelayKey{Kind: m.Kind, StreamID: m.Batch.StreamID, Index: m.Batch.BatchIndex}
	}
}

// GetProvenEntry returns the key in the counterparty's protocol tree that Proof must be for, and
// the value that it must prove, which is nil for absence. inbound is the route from the
// counterparty to the ledger that executes the message. key is nil for a kind without a proof.
func (m *RelayMessage) GetProvenEntry(inbound Route) (key, value []byte) {
	switch m.Kind {
	case RelayReceiveBatch:
		commitment := m.Batch.ComputeCommitment(inbound)
		return BuildCommitmentKey(m.Batch.BatchID), commitment[:]
	case RelayAcknowledgeBatch:
		return BuildReceiptKey(m.Batch.BatchID), Receipt{Commitment: m.ReceiptCommitment, Credited: m.Receipt}.Encode(m.Batch.StreamID)
	case RelayTimeoutBatch:
		return BuildReceiptKey(m.Batch.BatchID), nil
	case RelayPruneReceipts:
		return BuildSendStateKey(m.Batch.StreamID), m.SendState.Encode()
	default:
		return nil, nil
	}
}

// Encode returns the message's envelope.
func (m *RelayMessage) Encode() []byte {
	buffer := make([]byte, 0, 128+len(m.Header)+len(m.ConflictingHeader)+len(m.Receipt)+len(m.Proof))
	buffer = AppendUvarint(append(buffer, byte(m.Kind)), m.Height)
	switch m.Kind {
	case RelayHeader:
		return AppendBytes(buffer, m.Header)
	case RelayEvidence:
		return AppendBytes(AppendBytes(buffer, m.Header), m.ConflictingHeader)
	case RelayReceiveBatch:
		buffer = append(AppendBatchHeader(buffer, &m.Batch), m.FeeReceiver[:]...)
	case RelayAcknowledgeBatch:
		buffer = AppendBatchID(buffer, m.Batch.BatchID)
		if IsSharedStream(m.Batch.StreamID) {
			buffer = append(buffer, m.ReceiptCommitment[:]...)
		}
		buffer = append(AppendBytes(buffer, m.Receipt), m.FeeReceiver[:]...)
	case RelayTimeoutBatch:
		buffer = append(AppendBatchID(buffer, m.Batch.BatchID), m.FeeReceiver[:]...)
	case RelayPruneReceipts:
		buffer = append(AppendUvarint(buffer, m.Batch.StreamID), m.SendState.Encode()...)
	}
	return AppendBytes(buffer, m.Proof)
}

// DecodeRelayMessage parses an envelope. It copies nothing and parses neither headers nor proofs,
// so it is cheap enough to run before a duplicate check.
func DecodeRelayMessage(envelope []byte) (RelayMessage, error) {
	reader := NewReader(envelope)
	message := reader.readRelayMessage()
	if err := reader.Finish(); err != nil {
		return RelayMessage{}, err
	}
	return message, nil
}

func (r *Reader) readRelayMessage() RelayMessage {
	message := RelayMessage{Kind: RelayKind(r.ReadUint8("kind")), Height: r.ReadUvarint("height")}
	switch message.Kind {
	case RelayHeader:
		message.Header = r.ReadBytes("header", MaxHeaderSize)
		return message
	case RelayEvidence:
		message.Header = r.ReadBytes("header", MaxHeaderSize)
		message.ConflictingHeader = r.ReadBytes("conflicting_header", MaxHeaderSize)
		return message
	case RelayReceiveBatch:
		message.Batch = r.ReadBatchHeader()
		message.FeeReceiver = r.ReadAddress("fee_receiver")
	case RelayAcknowledgeBatch:
		message.Batch.BatchID = r.ReadBatchID()
		if IsSharedStream(message.Batch.StreamID) {
			message.ReceiptCommitment = r.ReadHash("receipt_commitment")
		}
		message.Receipt = r.ReadBytes("receipt", MaxBitmapSize)
		message.FeeReceiver = r.ReadAddress("fee_receiver")
	case RelayTimeoutBatch:
		message.Batch.BatchID = r.ReadBatchID()
		message.FeeReceiver = r.ReadAddress("fee_receiver")
	case RelayPruneReceipts:
		message.Batch.StreamID = r.ReadUvarint("stream_id")
		message.SendState = r.ReadSendState()
	default:
		r.Failf("kind", "unknown relay message kind %d", message.Kind)
	}
	message.Proof = r.ReadBytes("proof", MaxProofSize)
	return message
}
