package history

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
)

// fileID names an event file. lastHeight is 0 for a file of Append, whose end is unknown at creation.
type fileID struct{ firstHeight, lastHeight uint64 }

func (id fileID) formatFileName() string {
	if id.lastHeight == 0 {
		return fmt.Sprintf(appendedFileNameFormat, id.firstHeight)
	}
	return fmt.Sprintf(filledFileNameFormat, id.firstHeight, id.lastHeight)
}

// eventFile is a durable event file.
type eventFile struct {
	id fileID
	// maxHeight is an upper bound of the heights in the file.
	maxHeight uint64
}

// recoverEventFiles removes the event files above durableHeight and returns the others.
func recoverEventFiles(d *disk.Disk, durableHeight uint64) ([]eventFile, error) {
	names, err := d.ListFiles(Directory)
	if err != nil {
		return nil, err
	}
	var files []eventFile
	maxAppendedHeight := durableHeight
	for _, name := range slices.Backward(names) {
		var id fileID
		// The two formats share a prefix, so this also reads the one height in an appended file's name.
		_, _ = fmt.Sscanf(name, filledFileNameFormat, &id.firstHeight, &id.lastHeight)
		switch {
		case name != id.formatFileName():
		case id.firstHeight > durableHeight:
			if err := d.RemoveFile(name); err != nil {
				return nil, err
			}
		case id.lastHeight != 0:
			files = append(files, eventFile{id, id.lastHeight})
		default:
			files = append(files, eventFile{id, maxAppendedHeight})
			maxAppendedHeight = id.firstHeight - 1
		}
	}
	return files, nil
}

// appendBlock writes the bodies of one block to file, and adds its directory to batch.
func appendBlock(file *disk.RecordWriter, id fileID, batch disk.Batch, height uint64, events []protocol.EncodedEvent) {
	directory := eventDirectory{file: id, events: eventlog.DescribeEvents(events), offsets: make([]uint64, len(events))}
	for index, event := range events {
		directory.offsets[index] = file.Append(event.BodyHash, event.Body).Offset
	}
	batch.Set(disk.TableEventDirectory.EncodeKey(height), directory.encode())
}
