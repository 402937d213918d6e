package upstream

import (
	"context"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// EncodedBlock is a verified block.
type EncodedBlock struct {
	Header *lightclient.Header
	Events []protocol.EncodedEvent
}

// GetEncodedBlocks returns the block at firstHeight.
func (s *Source) GetEncodedBlocks(ctx context.Context, _ *client.Endpoint, firstHeight uint64, _ int) ([]*EncodedBlock, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	for block, err := range s.FollowEvents(ctx, firstHeight, protocol.ListEventKinds()...) {
		if err != nil {
			return nil, err
		}
		encoded := &EncodedBlock{Header: block.Header}
		for _, event := range block.Events {
			encoded.Events = append(encoded.Events, protocol.EncodeEvent(event))
		}
		return []*EncodedBlock{encoded}, nil
	}
	return nil, ctx.Err()
}
