package index

import (
	"encoding/binary"
	"math"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// idPrefixSize makes a collision as hard as one of addresses. A lookup compares the whole ID.
	idPrefixSize = 20
	// A key of tableChange is a prefix of the table and the address, and then a position.
	changePrefixSize   = 1 + protocol.AddressSize
	changePositionSize = 8 + 4 + 2 + 1
)

func appendTransactionKey(buffer []byte, id *protocol.Hash) []byte {
	return append(append(buffer, byte(tableTransaction)), id[:idPrefixSize]...)
}

func encodeBatchKey(sourceHeight uint64, digest statement.BatchDigest) []byte {
	return append(tableBatchTransactions.EncodeKey(sourceHeight), digest[:]...)
}

// appendChangeBound appends the lowest key of the changes of address at height.
func appendChangeBound(buffer []byte, address *protocol.Address, height uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(buffer, byte(tableChange)), address[:]...), height)
}

func getChangeHeight(key []byte) uint64 { return binary.BigEndian.Uint64(key[changePrefixSize:]) }

// newChangeWriter returns a visitor that adds the changes of the event at position to batch.
func newChangeWriter(batch keyWriter, position eventlog.EventPosition) statement.Visitor {
	var key, value []byte
	return func(change *statement.Change) {
		key = appendChangeBound(key[:0], &change.Address, position.Height)
		key = binary.BigEndian.AppendUint32(key, uint32(position.EventIndex))
		key = append(binary.BigEndian.AppendUint16(key, uint16(change.EntryIndex)), byte(change.Kind))
		value = change.AppendDetails(value[:0])
		batch.Set(key, value)
	}
}

// entryPosition is a list element of an event, or a packet of a BatchSent.
type entryPosition struct{ eventIndex, entryIndex int }

// transactionLocation is where a block recorded a transaction.
type transactionLocation struct {
	height    uint64
	inclusion entryPosition
	// payment is zero unless the transaction is a transfer or a send.
	payment entryPosition
}

func (l *transactionLocation) appendEncoding(buffer []byte) []byte {
	buffer = protocol.AppendUvarint(buffer, l.height)
	for _, index := range [...]int{l.inclusion.eventIndex, l.inclusion.entryIndex, l.payment.eventIndex, l.payment.entryIndex} {
		buffer = protocol.AppendUvarint(buffer, uint64(index))
	}
	return buffer
}

func decodeTransactionLocation(encoded []byte) (transactionLocation, error) {
	reader := protocol.NewReader(encoded)
	location := transactionLocation{
		height:    reader.ReadUvarint("height"),
		inclusion: entryPosition{eventIndex: readIndex(reader), entryIndex: readIndex(reader)},
		payment:   entryPosition{eventIndex: readIndex(reader), entryIndex: readIndex(reader)},
	}
	return location, reader.Finish()
}

func readIndex(reader *protocol.Reader) int {
	index := reader.ReadUvarint("index")
	if index > math.MaxInt32 {
		reader.Failf("index", "is %d, expected at most %d", index, math.MaxInt32)
		return 0
	}
	return int(index)
}
