package catchup

import (
	"context"
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Validators 0 to 3 are replaced by 4 to 7. Validator 0 is the source, and 7 is the local one.
func TestSetChangeThatOnePeerHasStoredIsConfirmed(t *testing.T) {
	const changeHeight, localIndex = 3, 7
	pair, history := buildHistory(t, protocol.Version2, 1)
	forkedPair, forkedHistory := buildHistory(t, protocol.Version2, 2)
	view, err := pair.Genesis.GetView(pair.Kestrel.ID)
	require.NoError(t, err)
	var publicKeys []protocol.PublicKey
	var meshKeys []ed25519.PrivateKey
	for index := range localIndex + 1 {
		publicKeys = append(publicKeys, pair.Kestrel.DeriveValidators(index, 1)[0].PublicKey)
		seed := pair.Kestrel.GetValidatorKey(publicKeys[index]).Seed()
		meshKeys = append(meshKeys, ed25519.NewKeyFromSeed(seed[:]))
	}
	change := pair.Kestrel.GetBlock(changeHeight).Header
	parent := pair.Kestrel.GetBlock(changeHeight - 1).Header
	minorityTemplate := pair.Kestrel.GetHeaderTemplate(changeHeight)
	minorityTemplate.Height++
	minorityTemplate.SignerCount = 1
	minorityChange := pair.Kestrel.SignHeader(minorityTemplate)

	for name, test := range map[string]struct {
		header *lightclient.Header
		// heights has the running peers, except the source, validator 0, and the one of listedByValidator1.
		heights            map[int]uint64
		listedByValidator1 *lightclient.Header
		absentPeerCount    int
		expectConfirmed    bool
	}{
		"change":                     {header: change, heights: map[int]uint64{4: 2, 5: 2}, expectConfirmed: true},
		"ancestor":                   {header: parent, heights: map[int]uint64{4: 1, 5: 1}, expectConfirmed: true},
		"forged ancestor":            {header: forkedPair.Kestrel.GetBlock(2).Header, heights: map[int]uint64{4: 1, 5: 1}},
		"descendant":                 {header: pair.Kestrel.GetBlock(4).Header, heights: map[int]uint64{4: 2, 5: 2}},
		"wiped peers":                {header: pair.Kestrel.GetBlock(1).Header, heights: map[int]uint64{4: 0, 5: 0, 6: 0}},
		"peers below the local one":  {header: change, heights: map[int]uint64{4: 1, 5: 1, 6: 1}},
		"no quorum of the next set":  {header: parent, heights: map[int]uint64{2: 1, 3: 1, 4: 1}},
		"a third of the peers":       {header: change, heights: map[int]uint64{4: 2, 5: 2}, absentPeerCount: 2},
		"conflicting change":         {header: change, heights: map[int]uint64{4: 2, 5: 2}, listedByValidator1: forkedPair.Kestrel.GetBlock(changeHeight).Header},
		"change without a quorum":    {header: change, heights: map[int]uint64{4: 2, 5: 2}, listedByValidator1: minorityChange, expectConfirmed: true},
		"ordinary block as a change": {header: parent, heights: map[int]uint64{4: 1, 5: 1}, listedByValidator1: pair.Kestrel.GetBlock(4).Header, expectConfirmed: true},
	} {
		t.Run(name, func(t *testing.T) {
			stores := map[int]*store.Store{0: copyHistory(t, history, changeHeight)}
			for index, height := range test.heights {
				stores[index] = copyHistory(t, history, height)
			}
			if listed := test.listedByValidator1; listed != nil {
				stores[1] = copyHistory(t, forkedHistory, changeHeight-1)
				require.NoError(t, stores[1].AppendBlock(&store.LoggedBlock{
					Height: changeHeight, SignedHeader: listed.Encode(), ChangesValidatorSet: true,
				}))
				require.NoError(t, stores[1].AppendEvents(changeHeight, nil))
			}
			meshes := peertest.StartMeshes(t, len(meshKeys), meshKeys...)
			options := Options{Genesis: view, Mesh: meshes[localIndex], Peers: slices.Clone(publicKeys[:localIndex]), Store: openTestStore(t)}
			for range test.absentPeerCount {
				options.Peers = append(options.Peers, protocol.GeneratePrivateKey().PublicKey())
			}
			attempt := syncAttempt{height: min(test.header.Height(), changeHeight) - 1, validators: view.Host.Validators}
			attempt.source.PublicKey = publicKeys[0]
			attempt.fetchHeader = func(context.Context, uint64) (*lightclient.Header, error) { return nil, errSourceFailed }
			for index, storage := range stores {
				(&peersync.Server{Store: storage}).RegisterHandlers(meshes[index])
				status := peersync.Status{Height: storage.LatestHeight()}
				attempt.responses = append(attempt.responses, peersync.StatusResponse{PublicKey: publicKeys[index], Status: status})
			}
			syncer := NewSyncer(options)
			syncer.confirmer, err = newConfirmer(&syncer.options)
			require.NoError(t, err)
			// Without confirmationTimeout, so that the result does not depend on the speed of the machine.
			for index, storage := range stores {
				syncer.confirmer.requestClaim(t.Context(), index, storage.LatestHeight())
			}

			err := syncer.confirmDownload(t.Context(), attempt, test.header)
			if test.expectConfirmed {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "no quorum of the")
			}
		})
	}
}

// Validators 4 to 7 replace 0 to 3, and are replaced by them again. The local validator 2 has missed both changes, like
// validators 0 and 1. Validator 4 is the source. Four more peers have retired or are not yet started.
func TestHeaderMustLeadToTheLastChangeOfEveryPeer(t *testing.T) {
	const localIndex, sourceIndex, absentPeerCount = 2, 4, 4
	pair, history := buildHistory(t, protocol.Version2, 1)
	forkedPair, forkedHistory := buildHistory(t, protocol.Version2, 2)
	changes, err := history.ListValidatorSetChanges(0, 0)
	require.NoError(t, err)
	require.Len(t, changes, 2)
	first, second := changes[0].Height, changes[1].Height
	view, err := pair.Genesis.GetView(pair.Kestrel.ID)
	require.NoError(t, err)
	var publicKeys []protocol.PublicKey
	var meshKeys []ed25519.PrivateKey
	for index := range 8 {
		publicKeys = append(publicKeys, pair.Kestrel.DeriveValidators(index, 1)[0].PublicKey)
		seed := pair.Kestrel.GetValidatorKey(publicKeys[index]).Seed()
		meshKeys = append(meshKeys, ed25519.NewKeyFromSeed(seed[:]))
	}
	var absentKeys []protocol.PublicKey
	for range absentPeerCount {
		absentKeys = append(absentKeys, protocol.GeneratePrivateKey().PublicKey())
	}
	change, forgedChange := pair.Kestrel.GetBlock(first).Header, forkedPair.Kestrel.GetBlock(first).Header
	currentPeers := map[int]uint64{4: first + 1, 5: first + 1, 6: first + 1, 7: first + 1}
	retiredTemplate, minorityTemplate := forkedPair.Kestrel.GetHeaderTemplate(first+1), forkedPair.Kestrel.GetHeaderTemplate(first+1)
	retiredTemplate.Validators, retiredTemplate.NextValidators = view.Host.Validators, view.Host.Validators
	minorityTemplate.SignerCount = 1
	retiredSuccessor, minoritySuccessor := forkedPair.Kestrel.SignHeader(retiredTemplate), forkedPair.Kestrel.SignHeader(minorityTemplate)
	require.Equal(t, forgedChange.Hash(), retiredSuccessor.ParentHash())
	require.Equal(t, forgedChange.Hash(), minoritySuccessor.ParentHash())

	for name, test := range map[string]struct {
		header *lightclient.Header
		// heights has the running peers, except validators 0 and 1. forkedHeights has those on the chain of leaked keys.
		heights, forkedHeights map[int]uint64
		// restoredPeers have only their latest block. The signers of the last change of unverifiablePeer are unknown.
		restoredPeers    []int
		unverifiablePeer int
		// successor replaces the source's header above its last change.
		successor *lightclient.Header
		// evictsSets removes all sets but the pinned one from the tracker after the peers have listed their changes.
		evictsSets      bool
		expectConfirmed bool
	}{
		"same last change":                       {header: change, heights: map[int]uint64{4: first + 1, 5: first + 1, 6: first + 1}, expectConfirmed: true},
		"source has both changes":                {header: change, heights: map[int]uint64{4: second, 5: second - 1, 6: second - 1}, expectConfirmed: true},
		"source lacks the second change":         {header: change, heights: map[int]uint64{4: second - 1, 5: second, 6: first + 1}, expectConfirmed: true},
		"no quorum of the intermediate set":      {header: change, heights: map[int]uint64{4: second, 5: first + 1}, expectConfirmed: true},
		"ancestor":                               {header: pair.Kestrel.GetBlock(first - 1).Header, heights: map[int]uint64{4: second, 5: first + 1}, expectConfirmed: true},
		"a third of the peers":                   {header: change, heights: map[int]uint64{4: second}},
		"forged, a peer has the first":           {header: forgedChange, heights: map[int]uint64{5: first}, forkedHeights: map[int]uint64{4: second, 6: first + 1}},
		"forged, a peer has both":                {header: forgedChange, heights: map[int]uint64{5: second}, forkedHeights: map[int]uint64{4: second, 6: first + 1}},
		"forged, only a peer has the second":     {header: forgedChange, heights: map[int]uint64{5: second}, forkedHeights: map[int]uint64{4: first + 1, 6: first + 1}},
		"forged, from an honest source":          {header: forgedChange, heights: map[int]uint64{4: second}, forkedHeights: map[int]uint64{5: first + 1, 6: first + 1}},
		"forged, above a peer's last change":     {header: forkedPair.Kestrel.GetBlock(second).Header, heights: map[int]uint64{5: first}, forkedHeights: map[int]uint64{4: second}},
		"forged, the peer's signers are evicted": {header: forkedPair.Kestrel.GetBlock(first - 1).Header, heights: map[int]uint64{3: second}, forkedHeights: map[int]uint64{4: first + 1, 6: first + 1, 7: first + 1}, evictsSets: true},
		"forged, the peer's signers are unknown": {header: forgedChange, heights: map[int]uint64{5: second}, forkedHeights: map[int]uint64{4: second}, unverifiablePeer: 5},
		"forged, in the snapshot of a peer":      {header: forgedChange, forkedHeights: map[int]uint64{4: second, 5: first + 1}, restoredPeers: []int{5}},
		"snapshot at the change":                 {header: change, heights: map[int]uint64{4: first, 5: first, 6: first - 1}, restoredPeers: []int{5}, expectConfirmed: true},
		"pruned change":                          {header: change, heights: currentPeers, restoredPeers: []int{5, 6, 7}, expectConfirmed: true},
		"ancestor of a pruned change":            {header: pair.Kestrel.GetBlock(first - 1).Header, heights: currentPeers, restoredPeers: []int{5, 6, 7}, expectConfirmed: true},
		"forged, no quorum names the next set":   {header: forgedChange, forkedHeights: map[int]uint64{4: first + 1, 5: first + 1}, restoredPeers: []int{5}},
		"forged, successor has another parent":   {header: forgedChange, forkedHeights: currentPeers, restoredPeers: []int{5, 6, 7}, successor: pair.Kestrel.GetBlock(first + 1).Header},
		"forged, retired set signed successor":   {header: forgedChange, forkedHeights: currentPeers, restoredPeers: []int{5, 6, 7}, successor: retiredSuccessor},
		"forged, minority signed successor":      {header: forgedChange, forkedHeights: currentPeers, restoredPeers: []int{5, 6, 7}, successor: minoritySuccessor},
		"signers are evicted":                    {header: pair.Kestrel.GetBlock(first - 1).Header, heights: map[int]uint64{3: second, 4: second - 1}, evictsSets: true, expectConfirmed: true},
		"above a peer's last change":             {header: pair.Kestrel.GetBlock(first + 1).Header, heights: map[int]uint64{4: second, 5: first}},
	} {
		t.Run(name, func(t *testing.T) {
			localHeight := min(test.header.Height(), first) - 1
			stores := map[int]*store.Store{0: copyHistory(t, history, localHeight), 1: copyHistory(t, history, localHeight)}
			for index, height := range test.heights {
				stores[index] = copyHistory(t, history, height)
			}
			for index, height := range test.forkedHeights {
				stores[index] = copyHistory(t, forkedHistory, height)
			}
			for _, index := range test.restoredPeers {
				listed, err := stores[index].ListValidatorSetChanges(0, 0)
				require.NoError(t, err)
				stores[index] = importLatestBlock(t, pair, stores[index], listed, nil).Store
			}
			stores[sourceIndex] = replaceLatestHeader(t, stores[sourceIndex], test.successor, pair, forkedPair)
			meshes := peertest.StartMeshes(t, len(meshKeys), meshKeys...)
			options := Options{Genesis: view, Mesh: meshes[localIndex], Store: openTestStore(t)}
			options.Peers = slices.Concat(publicKeys[:localIndex], publicKeys[localIndex+1:], absentKeys)
			attempt := syncAttempt{height: localHeight, validators: view.Host.Validators}
			attempt.source.PublicKey = publicKeys[sourceIndex]
			attempt.fetchHeader = func(context.Context, uint64) (*lightclient.Header, error) { return nil, errSourceFailed }
			syncer := NewSyncer(options)
			syncer.confirmer, err = newConfirmer(&syncer.options)
			require.NoError(t, err)
			if test.unverifiablePeer != 0 {
				template := pair.Kestrel.GetHeaderTemplate(second)
				template.Height++
				template.Validators = pair.Kestrel.DeriveValidators(8, 4)
				require.NoError(t, stores[test.unverifiablePeer].AppendBlock(&store.LoggedBlock{
					Height: template.Height, SignedHeader: pair.Kestrel.SignHeader(template).Encode(), ChangesValidatorSet: true,
				}))
				require.NoError(t, stores[test.unverifiablePeer].AppendEvents(template.Height, pair.Kestrel.GetBlock(second).Events))
			}
			for index, storage := range stores {
				(&peersync.Server{Store: storage}).RegisterHandlers(meshes[index])
				status := peersync.Status{Height: storage.LatestHeight()}
				if slices.Contains(test.restoredPeers, index) {
					status.FirstHeight = status.Height + 1 // As in peersync.Server.serveStatus.
				}
				attempt.responses = append(attempt.responses, peersync.StatusResponse{PublicKey: publicKeys[index], Status: status})
				// Without confirmationTimeout, so that the result does not depend on the speed of the machine.
				syncer.confirmer.requestClaim(t.Context(), slices.Index(options.Peers, publicKeys[index]), status.Height)
			}
			if test.evictsSets {
				evictLaterSets(syncer.confirmer)
			}

			err := syncer.confirmDownload(t.Context(), attempt, test.header)
			if test.expectConfirmed {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "no quorum of the")
			}
		})
	}
}

// replaceLatestHeader returns a copy of source that ends with header, or source if header is nil.
func replaceLatestHeader(t *testing.T, source *store.Store, header *lightclient.Header, pair, forkedPair *ledgertest.Pair) *store.Store {
	if header == nil {
		return source
	}
	storage := copyHistory(t, source, header.Height()-1)
	require.NoError(t, storage.AppendBlock(&store.LoggedBlock{Height: header.Height(), SignedHeader: header.Encode()}))
	events := pair.Kestrel.GetBlock(header.Height()).Events
	if header.VerifyEvents(events) != nil {
		events = forkedPair.Kestrel.GetBlock(header.Height()).Events
	}
	require.NoError(t, header.VerifyEvents(events), "a store does not serve a block whose events differ from its header")
	require.NoError(t, storage.AppendEvents(header.Height(), events))
	return storage
}

// evictLaterSets replaces c.tracker by one that has the same claims, but knows only the genesis set.
func evictLaterSets(c *confirmer) {
	tracker := trust.NewTracker(c.Genesis.HostIdentity(), c.Genesis.Host.Validators, c.roster)
	for peerIndex := range c.Peers {
		claim, _ := c.tracker.FindClaim(trust.Party{Index: peerIndex}, bootclock.Time{})
		tracker.RecordClaim(trust.Party{Index: peerIndex}, claim)
	}
	c.tracker = tracker
}
