package net

import (
	"context"
	"time"
)

// These replace Dialer.DialContext and ListenConfig.Listen. A zero deadline means none.
var (
	VirtualDial   func(ctx context.Context, deadline time.Time, address string) (Conn, error)
	VirtualListen func(address string) (Listener, error)
)
