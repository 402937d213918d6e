package bank

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/proofrelay/proofrelay/internal/balanceleaf"
	"github.com/proofrelay/proofrelay/protocol"
)

// WriteSnapshot writes a frame with the totals, a frame per non-empty bucket,
// and an empty frame. A frame is a big-endian uint32 size and that many bytes.
// The enclosing file carries the format version. writer should be buffered.
func (s State) WriteSnapshot(writer io.Writer) error {
	buffer := appendFrame(nil, s.appendTotals(nil))
	for records := range s.root.iterateBuckets() {
		if _, err := writer.Write(buffer); err != nil {
			return fmt.Errorf("write balances: %w", err)
		}
		buffer = appendFrame(buffer[:0], records)
	}
	if _, err := writer.Write(appendFrame(buffer, nil)); err != nil {
		return fmt.Errorf("write balances: %w", err)
	}
	return nil
}

// ReadSnapshot consumes exactly the bytes that WriteSnapshot wrote for a ledger
// with denomCount denoms. The caller authenticates the result by comparing its
// Root and TotalsDigest with trusted ones. reader should be buffered.
func ReadSnapshot(reader io.Reader, denomCount int) (State, error) {
	return State{}.ReadSharedSnapshot(reader, denomCount)
}

// ReadSharedSnapshot is ReadSnapshot with a result that shares every unchanged subtree with s. Both together then
// need little more memory than one of them, if few accounts differ.
func (s State) ReadSharedSnapshot(reader io.Reader, denomCount int) (State, error) {
	buffer := make([]byte, balanceleaf.MaxSize)
	totals, err := readTotals(reader, buffer, denomCount)
	if err != nil {
		return State{}, fmt.Errorf("read denom totals: %w", err)
	}
	builder := NewBuilder(denomCount)
	builder.base = s.root
	if err := readBuckets(reader, buffer, builder); err != nil {
		return State{}, fmt.Errorf("read balances: %w", err)
	}
	state, err := builder.Build()
	if err != nil {
		return State{}, fmt.Errorf("read balances: %w", err)
	}
	state.totals = totals
	return state, nil
}

func readTotals(reader io.Reader, buffer []byte, denomCount int) ([]Totals, error) {
	frame, err := readFrame(reader, buffer)
	if err != nil {
		return nil, err
	}
	totals := make([]Totals, denomCount)
	decoder := protocol.NewReader(frame)
	for index := range totals {
		for _, field := range totals[index].listFields() {
			*field = decoder.ReadAmount("totals")
		}
	}
	return totals, decoder.Finish()
}

func readBuckets(reader io.Reader, buffer []byte, builder *Builder) error {
	for {
		frame, err := readFrame(reader, buffer)
		if err != nil || len(frame) == 0 {
			return err
		}
		if err := builder.AddRecords(frame); err != nil {
			return err
		}
	}
}

func appendFrame(buffer, frame []byte) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(len(frame))), frame...)
}

// readFrame reads the next frame into buffer, whose length limits its size.
func readFrame(reader io.Reader, buffer []byte) ([]byte, error) {
	if _, err := io.ReadFull(reader, buffer[:4]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(buffer)
	if size > uint32(len(buffer)) {
		return nil, fmt.Errorf("frame size %d exceeds %d", size, len(buffer))
	}
	_, err := io.ReadFull(reader, buffer[:size])
	return buffer[:size], err
}
