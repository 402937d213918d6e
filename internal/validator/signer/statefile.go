package signer

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	formatVersion = 1
	slotBytes     = 4096
	slotCount     = 2
	checksumStart = slotBytes - crc32.Size
)

// record is one signing state. message is the signed protobuf message at position, or empty if the
// position was excluded without signing.
type record struct {
	position Position
	message  []byte
}

// slotHeader starts a slot. The message follows it, and a CRC-32 ends the slot.
type slotHeader struct {
	Version       uint8
	StateID       protocol.Hash
	Position      Position
	MessageLength uint16
}

// stateFile stores records alternately in two slots. An update costs one write and one sync, and a
// torn write leaves the previous record intact.
type stateFile struct {
	handle *os.File
	// id is random, and zero only while the file has no valid slot.
	id        protocol.Hash
	latest    record
	nextIndex int
}

func openStateFile(path string) (*stateFile, error) {
	handle, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	file := &stateFile{handle: handle}
	if err = file.loadLatestRecord(); err == nil && file.id == (protocol.Hash{}) {
		_, _ = rand.Read(file.id[:])   // It never fails.
		file.nextIndex = slotCount - 1 // The file gets its final size at once.
		err = file.writeRecord(record{})
	}
	if err := errors.Join(err, handle.Sync(), durablefile.SyncParent(path)); err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	return file, nil
}

func (f *stateFile) loadLatestRecord() error {
	for index := range slotCount {
		slot := make([]byte, slotBytes)
		if _, err := f.handle.ReadAt(slot, int64(index*slotBytes)); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if crc32.ChecksumIEEE(slot[:checksumStart]) != binary.BigEndian.Uint32(slot[checksumStart:]) {
			continue
		}
		var header slotHeader
		messageStart, err := binary.Decode(slot, binary.BigEndian, &header)
		if err != nil {
			return err
		}
		if header.Version != formatVersion {
			return fmt.Errorf("format version is %d, expected %d", header.Version, formatVersion)
		}
		if f.id == (protocol.Hash{}) || header.Position.IsAfter(f.latest.position) {
			f.id = header.StateID
			messageEnd := min(messageStart+int(header.MessageLength), checksumStart)
			f.latest, f.nextIndex = record{header.Position, slot[messageStart:messageEnd]}, (index+1)%slotCount
		}
	}
	return nil
}

func (f *stateFile) writeRecord(next record) error {
	slot := make([]byte, slotBytes)
	messageStart, err := binary.Encode(slot, binary.BigEndian, slotHeader{formatVersion, f.id, next.position, uint16(len(next.message))})
	if err != nil {
		return err
	}
	if copy(slot[messageStart:checksumStart], next.message) < len(next.message) {
		return fmt.Errorf("message of %d bytes exceeds the slot size %d", len(next.message), slotBytes)
	}
	binary.BigEndian.PutUint32(slot[checksumStart:], crc32.ChecksumIEEE(slot[:checksumStart]))
	if _, err := f.handle.WriteAt(slot, int64(f.nextIndex*slotBytes)); err != nil {
		return err
	}
	if err := f.handle.Sync(); err != nil {
		return err
	}
	f.latest, f.nextIndex = next, (f.nextIndex+1)%slotCount
	return nil
}
