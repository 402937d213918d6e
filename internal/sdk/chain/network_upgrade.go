package chain

import (
	"context"
	"errors"
	"fmt"

	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// UpgradeNetwork is AddNetworkID without the genesis, for a network of which a ledger has activated protocol
// version 2. It takes the ID that a quorum reports, if the pinned validators verify a header that has it. It
// changes nothing if network already has an ID.
func UpgradeNetwork(ctx context.Context, network *netconfig.Network, options ...remote.Option) error {
	if !network.NetworkID.IsZero() {
		return nil
	}
	outdated, err := New(network, options...)
	if err != nil {
		return err
	}
	defer outdated.Close()
	var failures error
	for ledgerIndex, ledger := range outdated.ledgers {
		upgraded := *network
		networkID, err := ledger.queryNetworkID(ctx)
		if err == nil {
			err = upgraded.AddNetworkID(networkID, protocol.Version1)
		}
		if err == nil {
			err = verifyTip(ctx, &upgraded, ledgerIndex, options)
		}
		if err == nil {
			*network = upgraded
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// queryNetworkID returns the ID in the latest headers of a quorum. Signatures alone would not do, because
// another network can have the same validator keys and chain ID.
func (l *Ledger) queryNetworkID(ctx context.Context) (networkID protocol.Hash, err error) {
	send := func(ctx context.Context, endpoint *remote.Endpoint) (LatestAnswer[struct{}], error) {
		header, err := remote.DownloadHeader(ctx, endpoint, 0)
		return LatestAnswer[struct{}]{endpoint: endpoint, Header: header}, err
	}
	tallies := make(map[protocol.Hash]trust.Tally)
	err = remote.QueryQuorum(ctx, l.Group, remote.AwaitAll, send, func(answer LatestAnswer[struct{}]) remote.QuorumAction {
		claimed := answer.Header.Trailer.NetworkID
		tally := tallies[claimed]
		tally.Add(answer.endpoint.Party)
		tallies[claimed] = tally
		if claimed.IsZero() || !l.HasQuorum(tally) {
			return remote.AwaitAll
		}
		networkID = claimed
		return remote.StopWaiting
	})
	if err == nil && networkID.IsZero() {
		err = fmt.Errorf("ledger %s has not activated protocol version 2, so only the genesis has its network ID",
			l.ID())
	}
	return networkID, err
}

func verifyTip(ctx context.Context, network *netconfig.Network, ledgerIndex int, options []remote.Option) error {
	upgraded, err := New(network, options...)
	if err != nil {
		return err
	}
	defer upgraded.Close()
	tip, err := upgraded.ledgers[ledgerIndex].GetTip(ctx)
	if err == nil && tip.Trailer.NetworkID != network.NetworkID {
		err = fmt.Errorf("%w: the verified header %d does not have network_id %s",
			sdkerr.ErrUnavailable, tip.Height(), network.NetworkID)
	}
	return err
}
