package history

import (
	"fmt"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

// EventInfo describes an event without its body.
type EventInfo struct {
	Kind     protocol.EventKind
	BodyHash protocol.Hash
	BodySize uint64
	// BatchID is set for BatchSent, BatchReceived and BatchSettled events.
	BatchID protocol.BatchID

	offset uint64 // of the body's record in the event file
}

// eventDirectory is the database value that lists the events of one block.
type eventDirectory struct {
	fileHeight uint64 // first height of the event file
	events     []EventInfo
}

func describeEvents(events []protocol.EncodedEvent) []EventInfo {
	infos := make([]EventInfo, len(events))
	for index, event := range events {
		id, _ := event.GetBatchID()
		infos[index] = EventInfo{Kind: event.Kind, BodyHash: event.BodyHash, BodySize: uint64(len(event.Body)), BatchID: id}
	}
	return infos
}

func (d eventDirectory) encode() []byte {
	buffer := protocol.AppendUvarint(protocol.AppendUvarint(nil, d.fileHeight), uint64(len(d.events)))
	for _, event := range d.events {
		buffer = append(append(buffer, byte(event.Kind)), event.BodyHash[:]...)
		buffer = protocol.AppendUvarint(protocol.AppendUvarint(buffer, event.offset), event.BodySize)
		buffer = protocol.AppendBatchID(buffer, event.BatchID)
	}
	return buffer
}

func decodeEventDirectory(encoded []byte) (eventDirectory, error) {
	reader := protocol.NewReader(encoded)
	directory := eventDirectory{fileHeight: reader.ReadUvarint("file_height")}
	directory.events = make([]EventInfo, reader.ReadCount("events", len(encoded)/protocol.HashSize))
	for index := range directory.events {
		directory.events[index] = EventInfo{
			Kind:     protocol.EventKind(reader.ReadUint8("kind")),
			BodyHash: reader.ReadHash("body_hash"),
			offset:   reader.ReadUvarint("offset"),
			BodySize: reader.ReadUvarint("body_size"),
			BatchID:  reader.ReadBatchID(),
		}
	}
	if err := reader.Finish(); err != nil {
		return eventDirectory{}, fmt.Errorf("%w: event directory: %s", disk.ErrCorrupt, err.Error())
	}
	return directory, nil
}
