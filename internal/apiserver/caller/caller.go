// Package caller carries the network identity of an API client in a request context. The server
// sets it from the socket or from a trusted proxy's header, so a client cannot choose it.
package caller

import (
	"context"
	"net/netip"
)

// Identity identifies the connection on which a request arrived.
type Identity struct {
	// Address is the remote IPv4 address, or the /64 prefix of the remote IPv6 address.
	Address netip.Addr
	// ConnectionID is unique within the process. It is 0 for a request that a trusted proxy forwarded.
	ConnectionID uint64
}

type contextKey struct{}

// NewContext returns a copy of ctx that carries identity.
func NewContext(ctx context.Context, identity Identity) context.Context {
	return context.WithValue(ctx, contextKey{}, identity)
}

// FromContext returns the identity in ctx, or the zero Identity if there is none.
func FromContext(ctx context.Context) Identity {
	identity, _ := ctx.Value(contextKey{}).(Identity)
	return identity
}
