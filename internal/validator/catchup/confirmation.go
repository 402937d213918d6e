package catchup

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// confirmationTimeout bounds how long a silent peer delays one round of requests to all configured peers.
const confirmationTimeout = time.Second

// confirmer applies the rule of package trust to downloaded headers. Its parties are the configured peers. Others can
// connect too, with any key of the local validator set, but that set may have retired and leaked all of its keys.
type confirmer struct {
	*Options
	roster  trust.Roster
	tracker *trust.Tracker
	// latestChanges has, for each of Peers, the claim of the last set change that it has listed.
	latestChanges []trust.Claim
	// latestChangeHeaders has the unverified header of each such change, or nil.
	latestChangeHeaders []*lightclient.Header
	// isChangeVerified marks the elements of latestChangeHeaders that verifyLastChange has accepted.
	isChangeVerified []bool
	// pendingChains caches, by the hash of a change, the ancestors that leadsToPendingChange has downloaded.
	pendingChains map[protocol.Hash]*trustedChain
}

// newConfirmer starts from the latest validator set that the local store has verified.
func newConfirmer(options *Options) (*confirmer, error) {
	identity := options.Genesis.HostIdentity()
	pinned := options.Genesis.Host.Validators
	start := trust.Claim{SigningState: trust.SigningState{ValidatorsHash: lightclient.HashValidators(pinned)}}
	if identity.GenesisVersion > protocol.Version1 {
		start.ActivationHeight = 1
	}
	change, err := loadLatestChange(options.Store)
	if change != nil {
		pinned = change.NextValidators
		start = trust.NewClaim(change, bootclock.Time{})
	}
	roster := trust.Roster{ValidatorCount: len(options.Peers)}
	return &confirmer{
		Options:             options,
		roster:              roster,
		tracker:             trust.NewTracker(identity, pinned, roster),
		latestChanges:       slices.Repeat([]trust.Claim{start}, len(options.Peers)),
		latestChangeHeaders: make([]*lightclient.Header, len(options.Peers)),
		isChangeVerified:    make([]bool, len(options.Peers)),
		pendingChains:       make(map[protocol.Hash]*trustedChain),
	}, err
}

// confirmCurrentSet returns the set that a quorum calls current. A peer below localHeight knows less than this
// validator, and does not count.
func (c *confirmer) confirmCurrentSet(
	ctx context.Context, responses peersync.StatusResponses, localHeight uint64,
) (current trust.Claim, found bool) {
	cutoff := bootclock.Now().Add(-trust.ConfirmationLifetime)
	if current, found = c.tracker.FindConfirmed(cutoff); found {
		return current, true
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	// This waits for all peers instead of a quorum. The first answers may come from peers that are also catching up,
	// and a single peer with a later set change voids their claims.
	var requests sync.WaitGroup
	var genesisPeers []int
	requestTime := bootclock.Now()
	for _, response := range responses {
		switch peerIndex := slices.Index(c.Peers, response.PublicKey); {
		case peerIndex < 0 || response.Height < localHeight:
		case response.Height == 0 && c.IsAtGenesis != nil && c.IsAtGenesis():
			genesisPeers = append(genesisPeers, peerIndex)
		default:
			requests.Go(func() { c.requestClaim(ctx, peerIndex, response.Height) })
		}
	}
	requests.Wait()
	c.recordGenesisClaims(genesisPeers, requestTime.Add(-peersync.ResponseLifetime))
	return c.tracker.FindConfirmed(cutoff)
}

// recordGenesisClaims records a claim of the genesis set for each peer at height 0, unless a set change is known. The
// tracker ignores claims at height 0, so they are recorded at height 1. That is safe because neither side has lost its
// blocks: a validator reports height 0, and counts a peer's report of it, only if its signing state shows that it has
// never had a block.
func (c *confirmer) recordGenesisClaims(peerIndexes []int, requestTime bootclock.Time) {
	if slices.ContainsFunc(c.latestChanges, func(change trust.Claim) bool { return change.Height > 0 }) {
		return
	}
	for _, peerIndex := range peerIndexes {
		claim := trust.Claim{SigningState: c.latestChanges[peerIndex].SigningState, Height: 1, RequestTime: requestTime}
		c.tracker.RecordClaim(trust.Party{Index: peerIndex}, claim)
	}
}

// requestClaim records the set after the peer's last change as its claim at height. A failure records no claim, and
// the next call continues after the changes that this one has read.
func (c *confirmer) requestClaim(ctx context.Context, peerIndex int, height uint64) {
	requestTime := bootclock.Now()
	latest := &c.latestChanges[peerIndex]
	for {
		encoded, err := c.getSource(c.Peers[peerIndex]).FetchValidatorSetChange(ctx, latest.Height+1)
		if err != nil {
			return
		}
		if len(encoded) == 0 {
			c.verifyLastChange(peerIndex) // Before the changes of other peers can evict its signers from c.tracker.
			claim := trust.Claim{SigningState: latest.SigningState, Height: height, RequestTime: requestTime}
			c.tracker.RecordClaim(trust.Party{Index: peerIndex}, claim)
			return
		}
		change, err := lightclient.DecodeHeader(encoded)
		if err != nil || change.Height() <= latest.Height || c.tracker.LearnChange(change) != nil {
			return
		}
		*latest = trust.NewClaim(change, requestTime)
		c.latestChangeHeaders[peerIndex], c.isChangeVerified[peerIndex] = change, false
	}
}

// confirmHeader checks step 2 of package trust for a header with valid signatures of a set that c.tracker knows.
func (c *confirmer) confirmHeader(
	ctx context.Context, header *lightclient.Header, responses peersync.StatusResponses, localHeight uint64,
) error {
	var noChanges trust.SetChanges // requestClaim has learned them.
	if current, found := c.confirmCurrentSet(ctx, responses, localHeight); found && c.tracker.HasHonestSigner(header, current, noChanges) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	fetchHeader := func(ctx context.Context, peerKey protocol.PublicKey) (*lightclient.Header, error) {
		served, _, err := fetchEventList(ctx, c.getSource(peerKey), header.Height())
		return served, err
	}
	var confirming trust.Tally
	for answer := range endpoints.AskAll(ctx, c.Peers, fetchHeader) {
		if answer.Err == nil && answer.Value.Hash() == header.Hash() {
			for _, peerKey := range append(c.listWaitingVoters(header, answer.Endpoint, responses), answer.Endpoint) {
				confirming.Add(trust.Party{Index: slices.Index(c.Peers, peerKey)})
			}
		}
		if c.roster.IsQuorum(confirming) {
			return nil
		}
	}
	return fmt.Errorf("no quorum of the %d configured peers confirms header %s", len(c.Peers), NewHeaderID(header))
}

// listWaitingVoters returns the configured peers that signed header and report the height below it, if header is the
// latest one of servingPeer. After a crash, servingPeer may be the only peer that has stored header. If header is the
// first block or changes the set, the claims of the peers at the height below do not count, so nothing else could
// confirm it. These voters therefore count as if they served header. That is no weaker, because whoever can forge the
// vote of a peer can also answer as that peer.
func (c *confirmer) listWaitingVoters(
	header *lightclient.Header, servingPeer protocol.PublicKey, responses peersync.StatusResponses,
) []protocol.PublicKey {
	reportsHeight := func(peerKey protocol.PublicKey, height uint64) bool {
		return slices.ContainsFunc(responses, func(response peersync.StatusResponse) bool {
			return response.PublicKey == peerKey && response.Height == height
		})
	}
	if !reportsHeight(servingPeer, header.Height()) {
		return nil
	}
	return slices.DeleteFunc(header.ListVoters(c.tracker.FindSet(header.ValidatorsHash())), func(voter protocol.PublicKey) bool {
		return !slices.Contains(c.Peers, voter) || !reportsHeight(voter, header.Height()-1)
	})
}
