package channel

import (
	"bufio"
	"bytes"
	"fmt"
	"io"

	"github.com/proofrelay/proofrelay/internal/ledger/statetree"
	"github.com/proofrelay/proofrelay/protocol"
)

const retainedChunkSize = 1 << 18

// chunkList retains written bytes without the copies of a growing buffer. An io.MultiReader over it releases each
// chunk once it is read.
type chunkList []io.Reader

func (c *chunkList) Write(chunk []byte) (int, error) {
	*c = append(*c, bytes.NewReader(bytes.Clone(chunk)))
	return len(chunk), nil
}

// VerifySnapshotTrees checks that the three trees at the start of reader, with hostDigest, have protocolRoot. It
// returns a reader from the same start, for ReadSnapshot. A tree of tiny entries occupies tens of times its encoded
// size, whereas this retains only the encoding.
func VerifySnapshotTrees(reader io.Reader, hostDigest, protocolRoot protocol.Hash) (io.Reader, error) {
	var chunks chunkList
	retained := bufio.NewWriterSize(&chunks, retainedChunkSize)
	trees := io.TeeReader(reader, retained)

	var internalDigest []byte
	root, err := statetree.HashSnapshot(trees, func(key, encoded []byte) {
		if bytes.Equal(key, internalKey) {
			internalDigest = encoded
		}
	})
	if err != nil {
		return nil, fmt.Errorf("protocol tree: %w", err)
	}
	if root != protocolRoot {
		return nil, fmt.Errorf("state has protocol_root %s, expected %s", protocol.Hash(root), protocolRoot)
	}
	ignoreEntry := func(_, _ []byte) {}
	recordsRoot, err := statetree.HashSnapshot(trees, ignoreEntry)
	if err != nil {
		return nil, fmt.Errorf("channels: %w", err)
	}
	batchesRoot, err := statetree.HashSnapshot(trees, ignoreEntry)
	if err != nil {
		return nil, fmt.Errorf("batches: %w", err)
	}
	if digest := computeInternalDigest(recordsRoot, batchesRoot, hostDigest); !bytes.Equal(digest[:], internalDigest) {
		return nil, newDigestMismatchError(protocolRoot)
	}
	_ = retained.Flush() // A chunkList never fails.
	return io.MultiReader(append(chunks, reader)...), nil
}

func newDigestMismatchError(protocolRoot protocol.Hash) error {
	return fmt.Errorf("the internal digest under protocol root %s does not match the rest of the state", protocolRoot)
}
