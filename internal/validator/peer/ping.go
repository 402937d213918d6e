package peer

import (
	"context"
	"errors"
	"fmt"
	"sync"
)

// ping returns nil once the remote process has handled every earlier message of the connection. It is
// a request of a one-way type, which every release answers at once with an error.
func (c *connection) ping(ctx context.Context) error {
	_, err := c.sendRequest(ctx, frame{kind: kindRequest, messageType: TypeBundle})
	if _, isAnswered := errors.AsType[*RemoteError](err); isAnswered {
		return nil
	}
	return err
}

// Ping returns nil once the peer's process has answered.
func (m *Mesh) Ping(ctx context.Context, id ID) error {
	control := m.findConnection(id, classControl)
	if control == nil {
		return fmt.Errorf("%w: %s", ErrNotConnected, id)
	}
	return control.ping(ctx)
}

// Flush waits until every connected peer has handled the messages of messageType that were sent to
// it, or until ctx ends.
func (m *Mesh) Flush(ctx context.Context, messageType MessageType) {
	var group sync.WaitGroup
	for _, id := range m.ConnectedPeers() {
		group.Go(func() { m.FlushPeer(ctx, id, messageType) })
	}
	group.Wait()
}

// FlushPeer is Flush for the peer id.
func (m *Mesh) FlushPeer(ctx context.Context, id ID, messageType MessageType) {
	if sending := m.findConnection(id, typeSpecs[messageType].class); sending != nil {
		_ = sending.ping(ctx)
	}
}
