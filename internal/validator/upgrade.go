package validator

import (
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// loadStoredVersion returns the protocol version of the latest stored block. The peer mesh needs it
// before the state is recovered. If that block is unreadable, the recovery reports it.
func (n *node) loadStoredVersion() protocol.Version {
	if latest, err := n.store.GetBlock(n.store.LatestHeight()); err == nil {
		if header, err := lightclient.DecodeHeader(latest.SignedHeader); err == nil {
			return header.Trailer.Version()
		}
	}
	return n.genesis.Version
}
