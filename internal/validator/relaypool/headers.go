package relaypool

import (
	"cmp"
	"errors"
	"slices"

	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxNewerHeights is the number of newer verified heights at which a proof is about to go stale.
const maxNewerHeights = counterparty.RetainedHeightCount - 32

// headerList holds at most ledger.MaxBlockHeaders verified headers by ascending height, so one block
// can take all of them. Each is signed by the set that the client trusts after the ones before it.
type headerList []*ledger.Relay

func (l headerList) searchHeight(height uint64) (index int, found bool) {
	return slices.BinarySearchFunc(l, height, func(header *ledger.Relay, height uint64) int {
		return cmp.Compare(header.Message.Height, height)
	})
}

func (l headerList) findHeight(height uint64) *ledger.Relay {
	if index, found := l.searchHeight(height); found {
		return l[index]
	}
	return nil
}

// getTrustedSet returns the set that the client will trust at height, after the pooled set changes.
func (p *Pool) getTrustedSet(height uint64) (protocol.ValidatorSet, protocol.Hash) {
	set := p.state.Client().Validators()
	hash := p.state.Client().ValidatorsHash()
	for _, pooled := range p.headers {
		if pooled.Message.Height < height && p.changesTrustedSet(pooled) {
			set, hash = pooled.Header().NextValidators, pooled.Header().NextValidatorsHash()
		}
	}
	return set, hash
}

func (p *Pool) changesTrustedSet(header *ledger.Relay) bool {
	return header.Header().ChangesValidators() && header.Message.Height > p.state.Client().LatestHeight()
}

// checkSigners fails unless a header or evidence names the set that is trusted at its height, and has
// the protocol version of that height.
func (p *Pool) checkSigners(relay *ledger.Relay) error {
	if err := p.state.Client().CheckHeaderVersion(relay.Message.Height, relay.Header().Trailer.Version()); err != nil {
		return err
	}
	if _, hash := p.getTrustedSet(relay.Message.Height); hash != relay.Header().ValidatorsHash() {
		return lightclient.ErrUntrustedValidators
	}
	return nil
}

// getNewestHeight returns the highest counterparty height of the client and the pooled headers.
func (p *Pool) getNewestHeight() uint64 {
	height := p.state.Client().LatestHeight()
	if len(p.headers) > 0 {
		height = max(height, p.headers[len(p.headers)-1].Message.Height)
	}
	return height
}

// isStandaloneHeaderRequired reports whether a block takes header even if no message needs it.
func (p *Pool) isStandaloneHeaderRequired(header *ledger.Relay) bool {
	height := header.Message.Height
	isNewest := height > p.state.Client().LatestHeight() && height >= p.getNewestHeight()
	return isNewest || p.changesTrustedSet(header)
}

// findRoot returns the counterparty's protocol root at height, from the client or a pooled header.
func (p *Pool) findRoot(height uint64) (protocol.Hash, error) {
	root, err := p.state.Client().GetRoot(height)
	if header := p.headers.findHeight(height); header != nil && errors.Is(err, counterparty.ErrUnknownHeight) {
		return header.Header().Trailer.ProtocolRoot, nil
	}
	return root, err
}

func (p *Pool) checkFreshness(height uint64) error {
	if p.state.Client().CountNewerHeights(height) >= maxNewerHeights {
		return counterparty.ErrStaleHeight
	}
	return nil
}

// insertHeader pools a header whose signatures are verified.
func (p *Pool) insertHeader(header *ledger.Relay) error {
	if err := cmp.Or(p.checkKey(rankedKey{key: header.Key()}), p.checkSigners(header)); err != nil {
		return err
	}
	if len(p.headers) >= ledger.MaxBlockHeaders && !p.evictHeaderFor(header) {
		return relayapi.ErrPoolFull
	}
	index, _ := p.headers.searchHeight(header.Message.Height)
	p.headers = slices.Insert(p.headers, index, header)
	if p.changesTrustedSet(header) && index < len(p.headers)-1 {
		// The later headers were verified against the set that this one retires.
		p.evictObsolete()
	} else if index == len(p.headers)-1 {
		p.freeRecentReserve()
	}
	return nil
}
