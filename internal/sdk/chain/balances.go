package chain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// balancePageLength keeps a page of proofs of up to 16 KB within maxResponseSize.
	balancePageLength = 1024
	// balanceDownloadCount is the number of pages that GetManyBalances requests and verifies at a time.
	balanceDownloadCount = 4
	// balanceProofSize is the typical size of a proof.
	balanceProofSize = 2 << 10
)

// Balances holds all nonzero balances of an account at Height.
type Balances struct {
	Height uint64
	Coins  []protocol.Coin
}

// GetAmount returns the balance of denom.
func (b Balances) GetAmount(denom string) protocol.Amount {
	for _, coin := range b.Coins {
		if coin.Denom == denom {
			return coin.Amount
		}
	}
	return protocol.Amount{}
}

// provenBalances is one endpoint's answer to GetBalances.
type provenBalances = LatestAnswer[[]lightclient.Balance]

// GetBalances returns the verified balances of address at the highest height that a quorum reports or, after
// a wait at a gateway, at the latest block that is due.
func (l *Ledger) GetBalances(ctx context.Context, address protocol.Address) (_ Balances, err error) {
	query := &proofrelayv1.GetBalancesRequest{
		Address:   protocol.FormatAddress(l.ID(), address),
		MinHeight: l.Tracker.GetVerifiedHeight(),
	}
	send := func(ctx context.Context, endpoint *remote.Endpoint) (answer provenBalances, err error) {
		requestTime := bootclock.Now()
		response, err := endpoint.GetBalances(ctx, query)
		if err == nil {
			answer, err = newLatestAnswer[[]lightclient.Balance](ctx, l, endpoint, requestTime, response.GetHeader())
		}
		if err == nil {
			answer.Value, err = lightclient.VerifyBalances(answer.Header.Trailer.BalancesRoot, address, response.GetProof())
		}
		return answer, err
	}
	latest, err := queryLatestAfterWait(ctx, l, send)
	if err != nil {
		return Balances{}, err
	}
	if len(latest.Value) > 0 && latest.endpoint.IsGateway() && l.findDenomNames(ctx) == nil {
		l.proveParametersAt(ctx, latest.endpoint)
	}
	return l.NameBalances(ctx, latest.Header, latest.Value)
}

// NameBalances replaces the denom indexes of balances, which header proves, by names.
func (l *Ledger) NameBalances(
	ctx context.Context, header *lightclient.Header, proven []lightclient.Balance,
) (_ Balances, err error) {
	balances := Balances{Height: header.Height()}
	parameters := l.findDenomNames(ctx)
	if parameters == nil && header.Trailer.Version() == protocol.Version1 {
		parameters = netconfig.BuildParameters(&l.config)
	}
	for _, balance := range proven {
		if parameters == nil || int(balance.DenomIndex) >= len(parameters.Denoms) {
			if parameters, err = l.GetParameters(ctx); err != nil {
				return Balances{}, err
			}
		}
		if int(balance.DenomIndex) >= len(parameters.Denoms) {
			return Balances{}, fmt.Errorf("denom index %d is not among the known denoms of ledger %s",
				balance.DenomIndex, l.ID())
		}
		balances.Coins = append(balances.Coins, protocol.Coin{Denom: parameters.Denoms[balance.DenomIndex].Name, Amount: balance.Amount})
	}
	return balances, nil
}

// GetManyBalances returns the verified balances of each of addresses, in order. All have the same height,
// which is at least that of GetTip when the call began.
func (l *Ledger) GetManyBalances(ctx context.Context, addresses []protocol.Address) ([]Balances, error) {
	if len(addresses) == 0 {
		return nil, nil
	}
	snapshot, err := l.QueryBalanceSnapshot(ctx, addresses, false)
	if err != nil {
		return nil, err
	}
	return snapshot.Balances, nil
}

// BalanceSnapshot has the balances of a list of addresses under one header, and optionally their proofs.
type BalanceSnapshot struct {
	Header   *lightclient.Header
	Balances []Balances
	Proofs   [][]byte
}

// QueryBalanceSnapshot returns the verified balances of addresses, which must not be empty, under one header.
func (l *Ledger) QueryBalanceSnapshot(ctx context.Context, addresses []protocol.Address, keepsProofs bool) (*BalanceSnapshot, error) {
	tip, err := queryLatest(ctx, l, l.requestTip)
	if err != nil {
		return nil, err
	}
	// Only the endpoint that chose a height keeps its state, so an attempt gets all pages from one endpoint.
	query := endpoints.Request[*remote.Endpoint, *BalanceSnapshot]{
		Timing:    endpoints.Timing{HedgeDelay: remote.HedgeDelay, Size: len(addresses) * balanceProofSize / balanceDownloadCount},
		Preferred: tip.endpoint,
		Send: func(ctx context.Context, endpoint *remote.Endpoint) (*BalanceSnapshot, error) {
			return l.downloadBalances(ctx, endpoint, tip.Header.Height(), addresses, keepsProofs)
		},
	}
	query.Timeout = remote.RequestTimeout + time.Duration(len(addresses))*time.Second/balancePageLength
	answer := remote.QueryInTurn(ctx, l.Group, query)
	return answer.Value, answer.Err
}

func (l *Ledger) downloadBalances(
	ctx context.Context, endpoint *remote.Endpoint, minimumHeight uint64, addresses []protocol.Address, keepsProofs bool,
) (*BalanceSnapshot, error) {
	first, err := downloadBalanceProofs(ctx, endpoint, 0, addresses[:1])
	if err != nil {
		return nil, err
	}
	header, err := l.VerifyHeader(ctx, endpoint, first.GetHeader())
	if err != nil {
		return nil, err
	}
	if header.Height() < minimumHeight {
		return nil, fmt.Errorf("balances are of height %d, expected at least %d", header.Height(), minimumHeight)
	}
	snapshot := &BalanceSnapshot{Header: header, Balances: make([]Balances, len(addresses))}
	if keepsProofs {
		snapshot.Proofs = make([][]byte, len(addresses))
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(balanceDownloadCount)
	for start := 0; start < len(addresses) && groupCtx.Err() == nil; start += balancePageLength {
		group.Go(func() error {
			page := addresses[start:min(start+balancePageLength, len(addresses))]
			response, err := downloadBalanceProofs(groupCtx, endpoint, header.Height(), page)
			if keepsProofs && err == nil {
				copy(snapshot.Proofs[start:], response.GetProofs())
			}
			for index := 0; index < len(page) && err == nil; index++ {
				var proven []lightclient.Balance
				if proven, err = lightclient.VerifyBalances(header.Trailer.BalancesRoot, page[index], response.GetProofs()[index]); err == nil {
					snapshot.Balances[start+index], err = l.NameBalances(groupCtx, header, proven)
				}
			}
			return err
		})
	}
	return snapshot, errors.Join(group.Wait(), ctx.Err())
}

// downloadBalanceProofs returns one unverified proof per address. It waits whenever a quota asks for that, and halves
// a page that is too large. height may be 0 only for a single address.
func downloadBalanceProofs(
	ctx context.Context, endpoint *remote.Endpoint, height uint64, addresses []protocol.Address,
) (*proofrelayv1.GetBalanceProofsResponse, error) {
	query := &proofrelayv1.GetBalanceProofsRequest{Height: height, Addresses: make([][]byte, len(addresses))}
	for index := range addresses {
		query.Addresses[index] = slices.Clone(addresses[index][:])
	}
	for {
		response, err := remote.GetBalanceProofsMethod.CallAt(ctx, endpoint, query)
		if delay, ok := remote.GetRetryDelay(err); ok && remote.SleepFor(ctx, max(delay, endpoints.MinBackoff)) == nil {
			continue
		}
		if half := len(addresses) / 2; half > 0 && remote.ExceedsSizeLimit(err) {
			if response, err = downloadBalanceProofs(ctx, endpoint, height, addresses[:half]); err != nil {
				return nil, err
			}
			rest, err := downloadBalanceProofs(ctx, endpoint, height, addresses[half:])
			response.Proofs = append(response.Proofs, rest.GetProofs()...)
			return response, err
		}
		if err == nil && len(response.GetProofs()) != len(addresses) {
			err = fmt.Errorf("response has %d proofs, expected %d", len(response.GetProofs()), len(addresses))
		}
		return response, err
	}
}
