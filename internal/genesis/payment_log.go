package genesis

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"iter"
	"os"

	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// paymentLogFormat starts a payment log file and versions it. The chunks of the log follow. Their records have
// height 0 and strictly ascending keys, so that a reader detects a repeated key without holding the others.
const paymentLogFormat = "PRP1"

// PaymentLog describes the payment IDs that are used before block 1. It needs version 4.
type PaymentLog struct {
	// File is relative to genesis.toml in the file. Load resolves it.
	File string `toml:"file"`
	// Count and Hash are the head of the log.
	Count uint64        `toml:"count"`
	Hash  protocol.Hash `toml:"hash"`
}

// GetPaymentLogHead returns the head of the ledger's payment log at height 0.
func (l *Ledger) GetPaymentLogHead() paymentlog.Head {
	if l.PaymentLog == nil {
		return paymentlog.Head{}
	}
	return paymentlog.Head{Count: l.PaymentLog.Count, Hash: l.PaymentLog.Hash}
}

// validate accepts nil.
func (p *PaymentLog) validate(version protocol.Version) error {
	switch {
	case p == nil:
		return nil
	case version < protocol.Version4:
		return errors.New("payment_log needs version 4")
	case p.File == "" || p.Count == 0 || p.Hash.IsZero():
		return errors.New("payment_log needs file, hash and a positive count")
	}
	return nil
}

// checkPaymentRecord fails unless record may follow previous, which is nil at position 0.
func checkPaymentRecord(previous, record *paymentlog.Record, position uint64) error {
	if record.Height() != 0 {
		return fmt.Errorf("payment record %d has height %d, expected 0", position, record.Height())
	}
	if previous != nil && bytes.Compare(previous[:paymentlog.KeySize], record[:paymentlog.KeySize]) >= 0 {
		return fmt.Errorf("payment key %x at position %d is repeated or out of order", record.Key(), position)
	}
	return nil
}

// WritePaymentLog writes keys, which must strictly ascend, to path in constant memory. The caller sets the File of the result.
func WritePaymentLog(path string, keys iter.Seq[paymentlog.Key]) (*PaymentLog, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	// A bufio.Writer keeps its first error, which Flush returns.
	writer := bufio.NewWriterSize(file, 1<<20)
	_, _ = writer.WriteString(paymentLogFormat)
	var head paymentlog.Head
	var previous *paymentlog.Record
	var records [2]paymentlog.Record
	for key := range keys {
		record := &records[head.Count%2]
		*record = paymentlog.NewRecord(key, 0)
		if err = checkPaymentRecord(previous, record, head.Count); err != nil {
			break
		}
		if head.Count%paymentlog.ChunkRecordCount == 0 {
			_, _ = writer.Write(paymentlog.NewChunk(head.Hash))
		}
		_, _ = writer.Write(record[:])
		head = head.Extend([]paymentlog.Record{*record})
		previous = record
	}
	return &PaymentLog{Count: head.Count, Hash: head.Hash}, errors.Join(err, writer.Flush(), file.Sync(), file.Close())
}

// ReadChunk returns the chunk of requested, whose first position is a multiple of paymentlog.ChunkRecordCount. The
// caller verifies its running hash.
func (p *PaymentLog) ReadChunk(requested paymentlog.Range) (paymentlog.Chunk, error) {
	file, err := os.Open(p.File)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	format := make([]byte, len(paymentLogFormat))
	if _, err := file.ReadAt(format, 0); err != nil || string(format) != paymentLogFormat {
		return nil, errors.Join(fmt.Errorf("format is %q, expected %q", format, paymentLogFormat), err)
	}
	chunkIndex := int64(requested.First / paymentlog.ChunkRecordCount)
	offset := int64(len(format)) + chunkIndex*int64(paymentlog.ComputeChunkSize(paymentlog.ChunkRecordCount))
	chunk := make(paymentlog.Chunk, paymentlog.ComputeChunkSize(requested.Count))
	_, err = file.ReadAt(chunk, offset)
	var previous *paymentlog.Record
	if err == nil && chunkIndex > 0 {
		previous = new(paymentlog.Record)
		_, err = file.ReadAt(previous[:], offset-paymentlog.RecordSize)
	}
	if err != nil {
		return nil, fmt.Errorf("read %d payment records from position %d: %w", requested.Count, requested.First, err)
	}
	for index := range requested.Count {
		if err := checkPaymentRecord(previous, chunk.GetRecord(index), requested.First+index); err != nil {
			return nil, err
		}
		previous = chunk.GetRecord(index)
	}
	return chunk, nil
}
