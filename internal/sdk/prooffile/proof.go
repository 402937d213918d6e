package prooffile

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/txquery"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// A format starts an encoded Proof and versions it.
const (
	proofFileFormat = "PRF1"
	// paymentProofFileFormat adds Proof.Record at the end.
	paymentProofFileFormat = "PRF2"
	// anchoredProofFileFormat adds both anchors, and then an optional Proof.Record.
	anchoredProofFileFormat = "PRF3"
)

// MaxProofFileSize bounds an encoded Proof. Without set changes, one has less than 10 kB with 21 validators.
const MaxProofFileSize = 128 << 20

// Proof shows, to anyone with the network file and without a connection, that a transaction reached a state.
type Proof struct {
	// LedgerID is the ledger that executed the transaction.
	LedgerID string
	Transfer *lightclient.TransferProof
	// Record, if not nil, shows under Transfer.Header which payment ID the transaction used.
	Record *protocol.EntryProof
	// SourceChanges and DestinationChanges are the encoded headers of all validator set changes of each ledger,
	// up to its last signed header.
	SourceChanges      [][]byte
	DestinationChanges [][]byte
	// SourceAnchor and DestinationAnchor are nil unless Transfer has a header of that ledger without votes.
	SourceAnchor, DestinationAnchor *ProofAnchor
}

// Encode returns the contents of a proof file.
func (p *Proof) Encode() []byte {
	format := proofFileFormat
	if p.SourceAnchor != nil || p.DestinationAnchor != nil {
		format = anchoredProofFileFormat
	} else if p.Record != nil {
		format = paymentProofFileFormat
	}
	buffer := protocol.AppendBytes(protocol.AppendBytes([]byte(format), p.LedgerID), p.Transfer.Encode())
	for _, changes := range [][][]byte{p.SourceChanges, p.DestinationChanges} {
		buffer = protocol.AppendUvarint(buffer, uint64(len(changes)))
		for _, change := range changes {
			buffer = protocol.AppendBytes(buffer, change)
		}
	}
	if format == anchoredProofFileFormat {
		buffer = protocol.AppendBool(appendAnchor(appendAnchor(buffer, p.SourceAnchor), p.DestinationAnchor), p.Record != nil)
	}
	if p.Record != nil {
		buffer = protocol.AppendEntryProof(buffer, *p.Record)
	}
	return buffer
}

// DecodeProof parses the encoding of Proof.Encode, which the result aliases. It verifies nothing.
func DecodeProof(encoded []byte) (*Proof, error) {
	reader := protocol.NewReader(encoded)
	format := string(reader.ReadFixed("format", len(proofFileFormat)))
	if format != proofFileFormat && format != paymentProofFileFormat && format != anchoredProofFileFormat {
		reader.Failf("format", "proof file starts with %q, expected %q to %q", format, proofFileFormat, anchoredProofFileFormat)
	}
	if len(encoded) > MaxProofFileSize {
		reader.Failf("proof", "%d bytes exceed the limit of %d", len(encoded), MaxProofFileSize)
	}
	proof := &Proof{LedgerID: reader.ReadString("ledger_id", protocol.MaxLedgerIDLength)}
	transfer := reader.ReadBytes("transfer_proof", lightclient.MaxTransferProofSize)
	proof.SourceChanges = readSetChanges(reader, "source_changes")
	proof.DestinationChanges = readSetChanges(reader, "destination_changes")
	hasRecord := format == paymentProofFileFormat
	if format == anchoredProofFileFormat {
		proof.SourceAnchor, proof.DestinationAnchor = readAnchor(reader), readAnchor(reader)
		if hasRecord = reader.ReadBool("has_record"); proof.SourceAnchor == nil && proof.DestinationAnchor == nil {
			reader.Failf("has_anchor", "format %q needs an anchor", format)
		}
	}
	if hasRecord {
		proof.Record = new(reader.ReadEntryProof("record"))
	}
	err := reader.Finish()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", lightclient.ErrInvalidProof, err)
	}
	if proof.Transfer, err = lightclient.DecodeTransferProof(transfer); err != nil {
		return nil, err
	}
	return proof, nil
}

func readSetChanges(reader *protocol.Reader, field string) (changes [][]byte) {
	for range reader.ReadListCount(field, trust.MaxSetChanges, protocol.HashSize) {
		changes = append(changes, reader.ReadBytes(field, protocol.MaxHeaderSize))
	}
	return changes
}

// VerifiedProof is the content of a Proof.
type VerifiedProof struct {
	LedgerID string
	// Status is a state that the transaction has reached. Unless it is final, a later one may have followed.
	Status *txstatus.Status
	// Signers has the set that signed each header of the proof, or its anchor. The network file does not show that
	// any of them has retired, but it cannot know of later changes.
	Signers []SigningSet
}

// SigningSet is the validator set that signed one block.
type SigningSet struct {
	LedgerID   string
	Height     uint64
	Hash       protocol.Hash
	Validators protocol.ValidatorSet
}

// Verify checks p against network, whose validators or checkpoint must be the sets that signed it or earlier ones. It opens
// no connection.
func (p *Proof) Verify(network *netconfig.Network) (*VerifiedProof, error) {
	source, err := openOfflineLedger(network, p.LedgerID)
	if err != nil {
		return nil, err
	}
	destination := source.Counterparty()
	verified := &VerifiedProof{LedgerID: p.LedgerID}
	proven, err := p.Transfer.Verify(lightclient.HeaderVerifiers{
		Source:      p.SourceAnchor.newVerifier(source.Identity(), newOfflineVerifier(source, p.SourceChanges, &verified.Signers)),
		Destination: p.DestinationAnchor.newVerifier(destination.Identity(), newOfflineVerifier(destination, p.DestinationChanges, &verified.Signers)),
	})
	if err != nil {
		return nil, err
	}
	verified.Signers = slices.CompactFunc(verified.Signers, func(left, right SigningSet) bool {
		return left.LedgerID == right.LedgerID && left.Height == right.Height
	})
	verified.Status = txquery.NewProvenStatus(source, proven)
	if p.Record == nil {
		return verified, nil
	}
	event, err := p.Record.Verify(proven.Header.Trailer.EntriesRoot)
	if err != nil {
		return nil, fmt.Errorf("%w: record: %w", lightclient.ErrInvalidProof, err)
	}
	recorded, isRecord := event.(*protocol.PaymentsRecorded)
	if !isRecord || recorded.Payments[0].TransactionID != proven.Transaction.ID {
		return nil, fmt.Errorf("%w: record is not the payment of transaction %s", lightclient.ErrInvalidProof, proven.Transaction.ID)
	}
	txstatus.SetRecord(verified.Status, &recorded.Payments[0])
	return verified, nil
}

func openOfflineLedger(network *netconfig.Network, ledgerID string) (*chain.Ledger, error) {
	offline, err := chain.New(network, remote.WithHTTPClient(new(http.Client)))
	if err != nil {
		return nil, err
	}
	return offline.GetLedger(ledgerID)
}
