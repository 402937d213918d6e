package history

import (
	"fmt"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

// filledFileMarker, which is no height, precedes the last height of a file that Fill wrote.
const filledFileMarker = 0

// eventDirectory is the database value that lists the events of one block.
type eventDirectory struct {
	file    fileID
	events  []eventlog.EventInfo
	offsets []uint64 // of each body's record in the event file
}

func (d eventDirectory) encode() []byte {
	var buffer []byte
	if d.file.lastHeight != 0 {
		buffer = protocol.AppendUvarint([]byte{filledFileMarker}, d.file.lastHeight)
	}
	buffer = protocol.AppendUvarint(protocol.AppendUvarint(buffer, d.file.firstHeight), uint64(len(d.events)))
	for index, event := range d.events {
		buffer = append(append(buffer, byte(event.Kind)), event.BodyHash[:]...)
		buffer = protocol.AppendUvarint(protocol.AppendUvarint(buffer, d.offsets[index]), event.BodySize)
		buffer = protocol.AppendBatchID(buffer, event.BatchID)
	}
	return buffer
}

func decodeEventDirectory(encoded []byte) (eventDirectory, error) {
	reader := protocol.NewReader(encoded)
	directory := eventDirectory{file: fileID{firstHeight: reader.ReadUvarint("file_height")}}
	if directory.file.firstHeight == filledFileMarker {
		directory.file.lastHeight = reader.ReadUvarint("file_last_height")
		directory.file.firstHeight = reader.ReadUvarint("file_height")
	}
	directory.events = make([]eventlog.EventInfo, reader.ReadCount("events", len(encoded)/protocol.HashSize))
	directory.offsets = make([]uint64, len(directory.events))
	for index := range directory.events {
		event := &directory.events[index]
		event.Kind = protocol.EventKind(reader.ReadUint8("kind"))
		event.BodyHash = reader.ReadHash("body_hash")
		directory.offsets[index] = reader.ReadUvarint("offset")
		event.BodySize = reader.ReadUvarint("body_size")
		event.BatchID = reader.ReadBatchID()
	}
	if err := reader.Finish(); err != nil {
		return eventDirectory{}, fmt.Errorf("%w: event directory: %s", disk.ErrCorrupt, err.Error())
	}
	return directory, nil
}
