package ledger

import (
	"errors"
	"fmt"

	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// Block is the prepared contents of the block that follows a State, without its trailer.
type Block struct {
	// Proposer is the consensus address of the block's proposer.
	Proposer protocol.Address
	// Relays are in the order of CompareRelays. Their items precede those of Bundles.
	Relays  []*Relay
	Bundles []*Bundle
}

// EncodeItems returns the block's consensus transactions, which name the bodies by digest.
func (b *Block) EncodeItems(trailer protocol.Trailer) [][]byte {
	items := make([][]byte, 0, len(b.Relays)+len(b.Bundles)+1)
	for _, relay := range b.Relays {
		item := relay.BuildItem()
		item.Body = nil
		items = append(items, item.Encode())
	}
	for _, bundle := range b.Bundles {
		item := protocol.BlockItem{Kind: protocol.ItemBundle, Reference: bundle.Reference}
		items = append(items, item.Encode())
	}
	return append(items, trailer.Encode())
}

// BlockItems is a block's consensus transactions, decoded but not prepared.
type BlockItems struct {
	Relays  []protocol.BlockItem
	Bundles []protocol.BlockItem
	Trailer protocol.Trailer
}

// DecodeItems parses consensus transactions. It requires relay messages, then bundles, then exactly
// one trailer. The caller must pass the result to BlockLimits.CheckItems before it fetches any body.
func DecodeItems[T ~[]byte](encodedItems []T) (*BlockItems, error) {
	if len(encodedItems) == 0 {
		return nil, errors.New("block has no trailer")
	}
	lastIndex := len(encodedItems) - 1
	reader := protocol.NewReader(encodedItems[lastIndex])
	items := &BlockItems{Trailer: reader.ReadTrailer()}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("item %d must be the trailer: %w", lastIndex, err)
	}
	for index, encoded := range encodedItems[:lastIndex] {
		item, err := protocol.DecodeBlockItem(encoded)
		if err == nil {
			err = items.appendItem(item)
		}
		if err != nil {
			return nil, fmt.Errorf("item %d: %w", index, err)
		}
	}
	return items, nil
}

func (b *BlockItems) appendItem(item protocol.BlockItem) error {
	switch {
	case item.Kind == protocol.ItemTrailer:
		return errors.New("a trailer must be the last item")
	case item.Kind == protocol.ItemBundle:
		b.Bundles = append(b.Bundles, item)
	case len(b.Bundles) > 0:
		return errors.New("a relay message follows a bundle")
	default:
		b.Relays = append(b.Relays, item)
	}
	if len(b.Relays) > maxBlockRelays || len(b.Bundles) > MaxBlockBundles {
		return fmt.Errorf("block has more than %d relay messages or %d bundles", maxBlockRelays, MaxBlockBundles)
	}
	return nil
}

// SkippedTransaction is a user transaction that failed in execution, and so had no effect.
type SkippedTransaction struct {
	ID protocol.Hash
	// Reason is a *protocol.Rejection.
	Reason error
}

// Result is the outcome of a valid block.
type Result struct {
	State   *State
	Trailer protocol.Trailer
	// Events are the leaves of Trailer.EventsRoot, with their bodies.
	Events []protocol.EncodedEvent
	// EntriesHashes are the leaves of Trailer.EntriesRoot, or nil in version 1.
	EntriesHashes []protocol.Hash
	// PaymentRecords are what the block appends to the payment log.
	PaymentRecords []paymentlog.Record
	// Skipped is in block order. It is not part of consensus.
	Skipped []SkippedTransaction
	Counts  Counts
}

// Counts summarizes a block for metrics and logs.
type Counts struct {
	Transactions        int // executed, not skipped
	SentPackets         int
	CreditedPackets     int
	AcknowledgedPackets int
	RefundedPackets     int
}
