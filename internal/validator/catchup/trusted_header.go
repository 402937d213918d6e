package catchup

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// HeaderID names one block. The zero value names none.
type HeaderID struct {
	Height uint64
	Hash   protocol.Hash
}

// NewHeaderID returns the ID of header.
func NewHeaderID(header *lightclient.Header) HeaderID {
	return HeaderID{Height: header.Height(), Hash: header.Hash()}
}

// ParseHeaderID parses the result of HeaderID.String.
func ParseHeaderID(text string) (HeaderID, error) {
	heightText, hashText, hasSeparator := strings.Cut(strings.TrimSpace(text), ":")
	height, err := strconv.ParseUint(heightText, 10, 64)
	if err != nil || height == 0 || !hasSeparator {
		return HeaderID{}, errors.New("expected HEIGHT:HASH with a positive height")
	}
	hash, err := protocol.ParseHash("hash", hashText)
	return HeaderID{Height: height, Hash: hash}, err
}

func (id HeaderID) String() string { return fmt.Sprintf("%d:%s", id.Height, id.Hash) }

// trustedChain holds the header that an operator has pinned, and its ancestors. It says nothing about later blocks,
// so a pin that is left in place cannot make a retired set current.
type trustedChain struct {
	height uint64
	// hashes[n] is the hash of the block at height-n.
	hashes []protocol.Hash
}

// checkAncestor fails unless header, which is not above c.height, belongs to c. It follows parent hashes at source,
// and keeps them for the next call.
func (c *trustedChain) checkAncestor(ctx context.Context, source peersync.Source, header *lightclient.Header) error {
	ctx, cancel := context.WithTimeout(ctx, maxBackfillTurn)
	defer cancel()
	depth := c.height - header.Height()
	for knownDepth := uint64(len(c.hashes)) - 1; knownDepth < depth; knownDepth++ {
		child, _, err := fetchEventList(ctx, source, c.height-knownDepth)
		if err != nil {
			return err
		}
		if hash := child.Consensus.ComputeHash(); hash != c.hashes[knownDepth] {
			return fmt.Errorf("header %d has hash %s, but the trusted header requires %s", child.Height(), hash, c.hashes[knownDepth])
		}
		c.hashes = append(c.hashes, child.ParentHash())
	}
	if header.Hash() != c.hashes[depth] {
		return fmt.Errorf("header %d has hash %s, but the trusted header requires %s", header.Height(), header.Hash(), c.hashes[depth])
	}
	return nil
}
