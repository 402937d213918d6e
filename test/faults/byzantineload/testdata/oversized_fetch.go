package bodies

import (
	"context"

	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// serveOversizedFetch replaces an answer without bodies by the largest one that the mesh carries.
func (c *Cache) serveOversizedFetch(ctx context.Context, from peer.ID, request []byte) ([]byte, error) {
	response, err := c.serveFetch(ctx, from, request)
	if len(response) == len(request)/protocol.HashSize {
		response = protocol.AppendBytes(nil, make([]byte, 16<<20-8))
	}
	return response, err
}
