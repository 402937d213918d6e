package consensus

import (
	"bytes"
	"fmt"
	"io"

	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"
)

// storedBlock reads the encoding of a CommittedBlock from the block store. A read loads only the parts that
// it covers, so a peer's request for one chunk of a large block costs no more than that chunk.
type storedBlock struct {
	blocks *store.BlockStore
	height int64
	// prefix holds the validator sets, the commit and the length of the block.
	prefix []byte
}

// OpenCommittedBlock returns the stored block at height as length-delimited protobuf messages.
func (c *Chain) OpenCommittedBlock(height uint64) (_ *io.SectionReader, err error) {
	defer recoverError(&err)
	stored := storedBlock{blocks: c.blocks.Load(), height: int64(height)}
	sets, err := c.database.Get(getValidatorSetsKey(stored.height))
	if err != nil {
		return nil, err
	}
	commit := stored.blocks.LoadSeenCommit(stored.height)
	meta := stored.blocks.LoadBlockMeta(stored.height)
	if sets == nil || commit == nil || meta == nil {
		return nil, fmt.Errorf("no block is stored at height %d", height)
	}
	prefix := bytes.NewBuffer(sets)
	if _, err := protoio.NewDelimitedWriter(prefix).WriteMsg(commit.ToProto()); err != nil {
		return nil, err
	}
	stored.prefix = protowire.AppendVarint(prefix.Bytes(), uint64(meta.BlockSize))
	return io.NewSectionReader(stored, 0, int64(len(stored.prefix)+meta.BlockSize)), nil
}

// ReadAt implements io.ReaderAt for ranges within the encoding.
func (b storedBlock) ReadAt(buffer []byte, offset int64) (count int, err error) {
	defer recoverError(&err)
	const partSize = int(types.BlockPartSizeBytes)
	count = copy(buffer, b.prefix[min(int(offset), len(b.prefix)):])
	for count < len(buffer) {
		blockOffset := int(offset) + count - len(b.prefix)
		part := b.blocks.LoadBlockPart(b.height, blockOffset/partSize)
		if part == nil || len(part.Bytes) <= blockOffset%partSize {
			return count, fmt.Errorf("byte %d of block %d is not stored", blockOffset, b.height)
		}
		count += copy(buffer[count:], part.Bytes[blockOffset%partSize:])
	}
	return count, nil
}

// encodeCommittedBlock returns all bytes of OpenCommittedBlock.
func (c *Chain) encodeCommittedBlock(height uint64) ([]byte, error) {
	reader, err := c.OpenCommittedBlock(height)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}
