package peer

import (
	"context"
)

const maxPaddingBytes = 256 * kibibyte

var padding [maxPaddingBytes]byte

// SendPadding sends byteCount bytes without a meaning, and returns once the peer has read them.
func (m *Mesh) SendPadding(ctx context.Context, to ID, byteCount int) error {
	message := frame{kind: kindMessage, messageType: TypePadding}
	sending, err := m.routeFrame(to, message)
	for ; err == nil && byteCount > 0; byteCount -= len(message.payload) {
		message.payload = padding[:min(byteCount, len(padding))]
		err = sending.queue.push(ctx, message)
	}
	if err != nil {
		return err
	}
	return sending.ping(ctx)
}
