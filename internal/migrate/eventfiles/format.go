package eventfiles

import (
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// Directory holds the event files.
	Directory              = "events"
	appendedFileNameFormat = Directory + "/%020d.events"
	filledFileNameFormat   = Directory + "/%020d-%020d.events"
	// filledFileMarker, which is no height, precedes the last height of a file that filled a gap.
	filledFileMarker = 0
)

// fileID names an event file. lastHeight is 0 unless the file filled a gap.
type fileID struct{ firstHeight, lastHeight uint64 }

func (id fileID) formatFileName() string {
	if id.lastHeight == 0 {
		return fmt.Sprintf(appendedFileNameFormat, id.firstHeight)
	}
	return fmt.Sprintf(filledFileNameFormat, id.firstHeight, id.lastHeight)
}

type eventFile struct {
	id fileID
	// maxHeight is an upper bound of the heights in the file.
	maxHeight uint64
}

// listEventFiles returns the event files. One above durableHeight was never synced, and has no height.
func listEventFiles(d *disk.Disk, durableHeight uint64) ([]eventFile, error) {
	names, err := d.ListFiles(Directory)
	var files []eventFile
	maxAppendedHeight := durableHeight
	for _, name := range slices.Backward(names) {
		var id fileID
		// The two formats share a prefix, so this also reads the one height in an appended file's name.
		_, _ = fmt.Sscanf(name, filledFileNameFormat, &id.firstHeight, &id.lastHeight)
		switch {
		case name != id.formatFileName():
		case id.lastHeight != 0:
			files = append(files, eventFile{id, id.lastHeight})
		default:
			files = append(files, eventFile{id, maxAppendedHeight})
			maxAppendedHeight = min(maxAppendedHeight, id.firstHeight-1)
		}
	}
	return files, err
}

// eventDirectory is the database value that lists the events of one block.
type eventDirectory struct {
	file    fileID
	events  []eventlog.EventInfo
	offsets []uint64 // of each body's record in the event file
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
