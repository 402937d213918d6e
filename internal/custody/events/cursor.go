package events

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"math"

	"github.com/proofrelay/proofrelay/internal/custody/httpapi"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	cursorVersion = 1
	// checkpointSpacing is the most by which the distance from the reader's position grows from one checkpoint to the next,
	// unless they are only a page apart. A restore that loses n events thus repeats about that many times n.
	checkpointSpacing = 8
	// minCheckpointDistance is added to each distance, so that few checkpoints are kept among the latest events.
	minCheckpointDistance = 64
	// maxCheckpoints exceeds what advanceTo keeps for any position.
	maxCheckpoints = 48
	tokenSize      = 8
)

// checkpoint names one event in one history of the database.
type checkpoint struct{ position, token int64 }

// cursor has the last event that a reader got, and then earlier ones at exponentially growing distances. The reader
// resumes after the first of them that the database has, or else at the start of the log.
type cursor []checkpoint

func (c cursor) getPosition() int64 {
	if len(c) == 0 {
		return 0
	}
	return c[0].position
}

// advanceTo returns c with last as its first checkpoint, and without those that their neighbors make redundant.
func (c cursor) advanceTo(last checkpoint) cursor {
	getDistance := func(other checkpoint) int64 { return last.position - other.position + minCheckpointDistance }
	advanced := cursor{last}
	for index, candidate := range c {
		if index == len(c)-1 || getDistance(c[index+1])/checkpointSpacing > getDistance(advanced[len(advanced)-1]) {
			advanced = append(advanced, candidate)
		}
	}
	return advanced
}

// String encodes the version, each checkpoint with its distance from the previous one, and a checksum.
func (c cursor) String() string {
	encoded := []byte{cursorVersion}
	for index, current := range c {
		if index > 0 {
			current.position = c[index-1].position - current.position
		}
		encoded = binary.BigEndian.AppendUint64(binary.AppendUvarint(encoded, uint64(current.position)), uint64(current.token))
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)))
}

// parseCursor reads the result of String. The empty text is the start of the log.
func parseCursor(text string) (parsed cursor, _ error) {
	if text == "" {
		return nil, nil
	}
	invalid := httpapi.Invalidf("cursor is %s, expected the unchanged cursor of an earlier response", protocol.QuoteText(text))
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(encoded) <= crc32.Size {
		return nil, invalid
	}
	for rest := encoded[1 : len(encoded)-crc32.Size]; len(rest) > 0; {
		value, size := binary.Uvarint(rest)
		if size <= 0 || len(rest) < size+tokenSize || value > math.MaxInt64 || len(parsed) == maxCheckpoints {
			return nil, invalid
		}
		position := int64(value)
		if len(parsed) > 0 {
			position = parsed[len(parsed)-1].position - position
		}
		parsed = append(parsed, checkpoint{position, int64(binary.BigEndian.Uint64(rest[size:]))})
		rest = rest[size+tokenSize:]
	}
	if parsed.String() != text { // This compares the version and the checksum.
		return nil, invalid
	}
	return parsed, nil
}
