package client

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Balances holds all nonzero balances of an account at Height.
type Balances struct {
	Height uint64
	Coins  []protocol.Coin
}

func (b Balances) getHeight() uint64 { return b.Height }

// GetAmount returns the balance of denom.
func (b Balances) GetAmount(denom string) protocol.Amount {
	for _, coin := range b.Coins {
		if coin.Denom == denom {
			return coin.Amount
		}
	}
	return protocol.Amount{}
}

// GetBalances returns the verified balances of address at the highest height that a quorum reports.
func (l *Ledger) GetBalances(ctx context.Context, address protocol.Address) (Balances, error) {
	query := &proofrelayv1.GetBalancesRequest{Address: protocol.FormatAddress(l.ID(), address)}
	return queryLatest(ctx, l, func(ctx context.Context, endpoint *Endpoint) (Balances, error) {
		answer, err := endpoint.Service.GetBalances(ctx, connect.NewRequest(query))
		if err != nil {
			return Balances{}, err
		}
		header, err := l.VerifyHeader(ctx, endpoint, answer.Msg.GetHeader())
		if err != nil {
			return Balances{}, err
		}
		proven, err := lightclient.VerifyBalances(header.Trailer.BalancesRoot, address, answer.Msg.GetProof())
		balances := Balances{Height: header.Height()}
		for _, balance := range proven {
			if int(balance.DenomIndex) >= len(l.config.Denoms) {
				return Balances{}, fmt.Errorf("denom index %d is not in the network file", balance.DenomIndex)
			}
			balances.Coins = append(balances.Coins, protocol.Coin{Denom: l.config.Denoms[balance.DenomIndex].Name, Amount: balance.Amount})
		}
		return balances, err
	})
}

// StateEntry is a verified entry of the protocol tree at Height.
type StateEntry struct {
	Height uint64
	// Value is nil if the key is absent.
	Value []byte
}

func (e StateEntry) getHeight() uint64 { return e.Height }

// GetStateEntry returns the verified value of key at the highest height that a quorum reports. The
// protocol package builds the keys.
func (l *Ledger) GetStateEntry(ctx context.Context, key []byte) (StateEntry, error) {
	return queryLatest(ctx, l, func(ctx context.Context, endpoint *Endpoint) (StateEntry, error) {
		answer, err := endpoint.Service.GetStateProof(ctx, connect.NewRequest(&proofrelayv1.GetStateProofRequest{Key: key}))
		if err != nil {
			return StateEntry{}, err
		}
		header, err := l.VerifyHeader(ctx, endpoint, answer.Msg.GetHeader())
		if err != nil {
			return StateEntry{}, err
		}
		entry := StateEntry{Height: header.Height()}
		if len(answer.Msg.GetValue()) > 0 {
			entry.Value = answer.Msg.GetValue()
		}
		return entry, lightclient.VerifyEntry(header.Trailer.ProtocolRoot, lightclient.Entry{Key: key, Value: entry.Value}, answer.Msg.GetProof())
	})
}

// GetSummary returns the verified tip and its summary: the supply of each denom, the state of the
// light client and the governance sequence.
func (l *Ledger) GetSummary(ctx context.Context) (*lightclient.Header, *protocol.BlockSummary, error) {
	tip, err := l.GetTip(ctx)
	if err != nil {
		return nil, nil, err
	}
	page, err := l.downloadEventPage(ctx, defaultTiming, tip.Height(), []protocol.EventKind{protocol.EventBlockSummary})
	if err != nil {
		return nil, nil, err
	}
	summaries := selectEvents[*protocol.BlockSummary](page.blocks[0])
	if len(summaries) == 0 {
		return nil, nil, fmt.Errorf("block %d of ledger %s has no summary event", tip.Height(), l.ID())
	}
	return tip, summaries[0], nil
}
