package ledger

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/replayset"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// SnapshotVersion is the newest version of the snapshot format. Version 1 has the metadata of release 0.1.0.
	SnapshotVersion = 2

	snapshotBufferSize = 1 << 18
	// typicalAccountBytes is the size of an account with a few denoms in a snapshot.
	typicalAccountBytes = 64
)

var snapshotMagic = [4]byte{'P', 'R', 'S', 'S'}

// snapshotHeader starts a snapshot, in big-endian order. The metadata, the balances, the replay IDs
// and the channel state follow.
type snapshotHeader struct {
	Magic        [4]byte
	Version      uint32
	ProtocolRoot protocol.Hash
	BalancesRoot protocol.Hash
	MetadataSize uint32
}

// WriteSnapshot streams all of s to writer, through a buffer. Equal states give equal bytes.
func (s *State) WriteSnapshot(writer io.Writer) error {
	// A bufio.Writer keeps its first error, which Flush returns.
	buffered := bufio.NewWriterSize(writer, snapshotBufferSize)
	encodedMetadata := s.encode()
	_ = binary.Write(buffered, binary.BigEndian, snapshotHeader{
		Magic:        snapshotMagic,
		Version:      s.getSnapshotVersion(),
		ProtocolRoot: s.ProtocolRoot(),
		BalancesRoot: s.BalancesRoot(),
		MetadataSize: uint32(len(encodedMetadata)),
	})
	_, _ = buffered.Write(encodedMetadata)
	for _, writeSection := range []func(io.Writer) error{s.balances.WriteSnapshot, s.replayIDs.WriteSnapshot, s.channels.WriteSnapshot} {
		if err := writeSection(buffered); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// SizeEstimate is the disk space that a state can need without another transaction.
type SizeEstimate struct {
	// SnapshotBytes counts the accounts, the replay IDs and the unsettled batches, which are the parts that grow with the load.
	SnapshotBytes uint64
	// SettlementBytes is for the events of refunding every unsettled packet. An entry is smaller than its packet.
	SettlementBytes uint64
}

// EstimateSize takes time per unsettled batch.
func (s *State) EstimateSize() SizeEstimate {
	batchBytes := s.channels.EstimateBatchBytes()
	return SizeEstimate{
		SnapshotBytes:   uint64(s.AccountCount()*typicalAccountBytes+s.ReplayIDCount()*idPrefixSize) + batchBytes,
		SettlementBytes: batchBytes,
	}
}

func (m *metadata) getSnapshotVersion() uint32 {
	if m.hasVersion1Encoding() {
		return 1
	}
	return SnapshotVersion
}

// ReadSnapshot reads a snapshot up to the end of reader, recomputes both roots from its contents, and compares them
// with trailer, that of the snapshot's block. A snapshot from a peer needs ReadUntrustedSnapshot.
func ReadSnapshot(parameters *Parameters, reader io.Reader, trailer protocol.Trailer) (*State, error) {
	return restoreState(parameters, reader, trailer, bank.State{}, channel.ReadSnapshot)
}

// ReadUntrustedSnapshot is ReadSnapshot with the trailer of a verified header. It hashes the trees once more,
// before it builds them, so a false snapshot occupies a small multiple of its size. The result shares its unchanged
// balances with base, the state that it will replace.
func ReadUntrustedSnapshot(base *State, reader io.Reader, trailer protocol.Trailer) (*State, error) {
	readChannels := func(section io.Reader, hostDigest protocol.Hash) (*channel.State, error) {
		verified, err := channel.VerifySnapshotTrees(section, hostDigest, trailer.ProtocolRoot)
		if err != nil {
			return nil, err
		}
		return channel.ReadSnapshot(verified, hostDigest)
	}
	return restoreState(base.parameters, reader, trailer, base.balances, readChannels)
}

type channelReader func(section io.Reader, hostDigest protocol.Hash) (*channel.State, error)

func restoreState(parameters *Parameters, reader io.Reader, trailer protocol.Trailer, base bank.State, readChannels channelReader) (*State, error) {
	state, err := readSnapshot(parameters, bufio.NewReaderSize(reader, snapshotBufferSize), base, readChannels)
	if err != nil {
		return nil, fmt.Errorf("read snapshot: %w", err)
	}
	if err := state.VerifyTrailer(trailer); err != nil {
		return nil, err
	}
	state.version2Height = trailer.ActivationHeight
	return state, errors.Join(state.loadFlowHistories(), state.loadPaymentLog())
}

func readSnapshot(parameters *Parameters, reader *bufio.Reader, base bank.State, readChannels channelReader) (*State, error) {
	header, encodedMetadata, err := readSnapshotHeader(reader)
	if err != nil {
		return nil, err
	}
	state := new(State)
	if state.metadata, err = decodeMetadata(parameters, encodedMetadata); err != nil {
		return nil, err
	}
	if expected := state.getSnapshotVersion(); header.Version != expected {
		return nil, fmt.Errorf("format is version %d, but the metadata is of version %d", header.Version, expected)
	}
	if state.balances, err = base.ReadSharedSnapshot(reader, len(state.denomStates)); err != nil {
		return nil, err
	}
	if state.replayIDs, err = replayset.ReadSnapshot(reader, parameters.MaxValidityBlocks); err != nil {
		return nil, err
	}
	if state.channels, err = readChannels(reader, state.computeHostDigest()); err != nil {
		return nil, err
	}
	if _, err := reader.ReadByte(); !errors.Is(err, io.EOF) {
		return nil, errors.Join(errors.New("expected the end of the snapshot after the channel state"), err)
	}
	return state, state.VerifyTrailer(protocol.Trailer{ProtocolRoot: header.ProtocolRoot, BalancesRoot: header.BalancesRoot})
}

func readSnapshotHeader(reader io.Reader) (header snapshotHeader, encodedMetadata []byte, err error) {
	if err := binary.Read(reader, binary.BigEndian, &header); err != nil {
		return header, nil, err
	}
	if header.Magic != snapshotMagic || header.Version > SnapshotVersion {
		return header, nil, fmt.Errorf("format is %q version %d, expected %q version 1 to %d",
			header.Magic, header.Version, snapshotMagic, SnapshotVersion)
	}
	if header.MetadataSize > maxMetadataSize {
		return header, nil, fmt.Errorf("metadata size %d exceeds the limit of %d", header.MetadataSize, maxMetadataSize)
	}
	encodedMetadata = make([]byte, header.MetadataSize)
	_, err = io.ReadFull(reader, encodedMetadata)
	return header, encodedMetadata, err
}
