package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/protocol"
)

// Before protocol version 4 a settlement names no account, so an archive has a copy of its batch if the block that sent
// it is lost. A settlement's packets root proves a complete copy. A copy that release 0.3.0 made after a partial settlement
// has close markers in place of the settled packets, and no root proves it.

// ReadCopiedBatch returns the packets of batch, whose block is in a gap from before protocol version 4, if an archive has
// a complete copy of them. batch must come from a verified event.
func (r *Reader) ReadCopiedBatch(ctx context.Context, batch protocol.BatchHeader) (sent *protocol.BatchSent, err error) {
	name := layout.FormatCopiedBatchName(batch.SourceHeight, batch.BatchID)
	err = r.sources.try(ctx, name, func(source *timedSource) error {
		if sent, err = readCopiedBatch(ctx, source, name); err != nil {
			return err
		}
		sent.Batch = batch
		if root, err := batch.ComputePacketsRoot(sent.Packets); err != nil || root != batch.PacketsRoot {
			return fmt.Errorf("the packets do not match packets_root %s", batch.PacketsRoot)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return sent, nil
}

func readCopiedBatch(ctx context.Context, source *timedSource, name string) (*protocol.BatchSent, error) {
	body, err := source.read(ctx, name, 0, layout.MaxBodySize)
	if err != nil {
		return nil, &FileError{Name: name, Err: err}
	}
	event, err := protocol.DecodeEvent(protocol.EventBatchSent, body)
	if err != nil {
		return nil, &FileError{Name: name, Err: err}
	}
	return event.(*protocol.BatchSent), nil
}

// copiedBatchCheck checks the copied batches of one archive against the settlements in its blocks.
type copiedBatchCheck struct {
	source *timedSource
	// settledHeaders has each listed name. Its value is nil until a verified block settles that batch.
	settledHeaders map[string]*protocol.BatchHeader
}

// readList returns a FileError unless the list has at least nameCount names. A running node may have added some.
func (c *copiedBatchCheck) readList(ctx context.Context, nameCount int) error {
	if nameCount == 0 {
		return nil
	}
	list, err := c.source.read(ctx, layout.CopiedBatchListName, 0, layout.MaxCopiedBatchListSize)
	c.settledHeaders = make(map[string]*protocol.BatchHeader)
	for name := range strings.FieldsSeq(string(list)) {
		if layout.IsValidName(name) && path.Ext(name) == ".batch" {
			c.settledHeaders[name] = nil
		}
	}
	if err == nil && len(c.settledHeaders) < nameCount {
		err = fmt.Errorf("it has %d valid names, expected %d", len(c.settledHeaders), nameCount)
	}
	if err != nil {
		return &FileError{Name: layout.CopiedBatchListName, Err: err}
	}
	return nil
}

func (c *copiedBatchCheck) recordSettlements(block *Block) {
	for _, encoded := range block.Events {
		if encoded.Kind != protocol.EventBatchSettled || len(c.settledHeaders) == 0 {
			continue
		}
		event, _ := protocol.DecodeEvent(encoded.Kind, encoded.Body)
		if settled, isDecoded := event.(*protocol.BatchSettled); isDecoded && settled != nil {
			name := layout.FormatCopiedBatchName(settled.Batch.SourceHeight, settled.Batch.BatchID)
			if _, isListed := c.settledHeaders[name]; isListed {
				c.settledHeaders[name] = &settled.Batch
			}
		}
	}
}

func (c *copiedBatchCheck) checkFiles(ctx context.Context, report *CheckReport) error {
	for _, name := range slices.Sorted(maps.Keys(c.settledHeaders)) {
		isProven, err := c.checkFile(ctx, name)
		if err == nil && !isProven {
			report.UnprovenBatchNames = append(report.UnprovenBatchNames, name)
		}
		if err := report.recordFault(err); err != nil {
			return err
		}
	}
	return nil
}

func (c *copiedBatchCheck) checkFile(ctx context.Context, name string) (isProven bool, _ error) {
	sent, err := readCopiedBatch(ctx, c.source, name)
	if err != nil {
		return false, err
	}
	settled, hasCloseMarker := c.settledHeaders[name], false
	err = sent.Batch.ScanPackets(sent.Packets, func(_ int, packet protocol.Packet, _ []byte) {
		hasCloseMarker = hasCloseMarker || packet.IsCloseMarker()
	})
	root, _ := sent.Batch.ComputePacketsRoot(sent.Packets)
	switch {
	case err != nil:
	case name != layout.FormatCopiedBatchName(sent.Batch.SourceHeight, sent.Batch.BatchID) || (settled != nil && *settled != sent.Batch):
		err = errors.New("it holds another batch")
	case root != sent.Batch.PacketsRoot && !hasCloseMarker:
		err = fmt.Errorf("the packets do not match packets_root %s", sent.Batch.PacketsRoot)
	default:
		return settled != nil && root == settled.PacketsRoot, nil
	}
	return false, &FileError{Name: name, Err: err}
}
