package archive

import (
	"context"
	"fmt"
	"io"

	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/balanceleaf"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// balanceSnapshot is the balances after one block, at one source.
type balanceSnapshot struct {
	source       *timedSource
	accountsName string
	encodedIndex []byte
	index        layout.BalanceIndex
}

// openBalances reads the index of the snapshot of header, which is verified.
func openBalances(ctx context.Context, source *timedSource, header *lightclient.Header) (_ *balanceSnapshot, err error) {
	snapshot := &balanceSnapshot{source: source, accountsName: layout.FormatBalancesName(header.Height(), layout.AccountsSuffix)}
	name := layout.FormatBalancesName(header.Height(), layout.IndexSuffix)
	if snapshot.encodedIndex, err = source.read(ctx, name, 0, layout.MaxBalanceIndexSize); err == nil {
		snapshot.index, err = layout.DecodeBalanceIndex(snapshot.encodedIndex, header.Trailer.BalancesRoot)
	}
	if err != nil {
		return nil, &FileError{Name: name, Err: err}
	}
	return snapshot, nil
}

func (s *balanceSnapshot) readChunk(ctx context.Context, chunkIndex int) (balanceleaf.Bucket, error) {
	chunk := &s.index[chunkIndex]
	records, err := s.source.read(ctx, s.accountsName, chunk.Offset, chunk.Size)
	if err == nil {
		err = chunk.VerifyRecords(records)
	}
	if err != nil {
		return nil, &FileError{Name: s.accountsName, Err: err}
	}
	return records, nil
}

// ReadBalances returns the balances of each of addresses after the block of header, which is verified, from its snapshot.
func (r *Reader) ReadBalances(ctx context.Context, header *lightclient.Header, addresses []protocol.Address) ([][]lightclient.Balance, error) {
	balances := make([][]lightclient.Balance, len(addresses))
	err := r.sources.try(ctx, fmt.Sprintf("the balances of height %d", header.Height()), func(source *timedSource) error {
		snapshot, err := openBalances(ctx, source, header)
		if err != nil {
			return err
		}
		addressIndexes := make(map[int][]int)
		for index, address := range addresses {
			chunkIndex := snapshot.index.FindChunk(address)
			addressIndexes[chunkIndex] = append(addressIndexes[chunkIndex], index)
		}
		for chunkIndex, indexes := range addressIndexes {
			records, err := snapshot.readChunk(ctx, chunkIndex)
			if err != nil {
				return err
			}
			for _, index := range indexes {
				_, record, _ := records.SplitAt(&addresses[index])
				balances[index] = record.AppendBalances(nil)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return balances, nil
}

// BalanceWriter writes the accounts file of a snapshot to output, and returns its index.
type BalanceWriter func(output io.Writer) (index []byte, err error)

// copyBalances is a BalanceWriter for the verified snapshot of header at source.
func copyBalances(ctx context.Context, source *timedSource, header *lightclient.Header, output io.Writer) ([]byte, error) {
	snapshot, err := openBalances(ctx, source, header)
	if err != nil {
		return nil, err
	}
	for chunkIndex := range snapshot.index {
		records, err := snapshot.readChunk(ctx, chunkIndex)
		if err == nil {
			_, err = output.Write(records)
		}
		if err != nil {
			return nil, err
		}
	}
	return snapshot.encodedIndex, nil
}

// CopyBalances calls store with the snapshot of header, which is verified, from one source after another until it succeeds.
func (r *Reader) CopyBalances(ctx context.Context, header *lightclient.Header, store func(height uint64, write BalanceWriter) error) error {
	return r.sources.try(ctx, fmt.Sprintf("the balances of height %d", header.Height()), func(source *timedSource) error {
		return store(header.Height(), func(output io.Writer) ([]byte, error) { return copyBalances(ctx, source, header, output) })
	})
}

// VerifyBalances reads the whole snapshot of header, which is verified, from subject.
func VerifyBalances(ctx context.Context, subject Source, header *lightclient.Header) error {
	_, err := copyBalances(ctx, &timedSource{source: subject, timeout: longTimeout}, header, io.Discard)
	return err
}

// checkBalances verifies the snapshots of subject at heights, as far as report covers them.
func (r *Reader) checkBalances(ctx context.Context, subject Source, anchor *Anchor, heights []uint64, report *CheckReport) error {
	for _, height := range heights {
		if !report.Heights.Contains(height) || report.OldGaps.Contains(height) {
			continue
		}
		block, err := r.ReadBlock(ctx, anchor, height, nil)
		if err == nil {
			err = VerifyBalances(ctx, subject, block.Header)
		}
		if err := report.recordFault(err); err != nil {
			return err
		}
	}
	return nil
}
