package catchup

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/replica"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// A source that fails is skipped for minBackoff plus backoffFactor times the time it took.
	minBackoff    = time.Second
	backoffFactor = 4
	// failureLifetime is how long after its backoff a source still ranks below the others.
	failureLifetime = 5 * time.Minute
)

type sourceFailures struct {
	count   int
	retryAt time.Time
	// maxElapsed is the duration of the longest failed attempt.
	maxElapsed time.Duration
}

func (s *Syncer) recordFailure(source protocol.PublicKey, elapsed time.Duration) {
	previous := s.failures[source]
	s.failures[source] = sourceFailures{
		count:      previous.count + 1,
		retryAt:    time.Now().Add(minBackoff + backoffFactor*elapsed),
		maxElapsed: max(previous.maxElapsed, elapsed),
	}
}

// getDownloadSource returns the source of blocks or a snapshot, whose timeouts follow its failures.
func (s *Syncer) getDownloadSource(peerKey protocol.PublicKey) peersync.Source {
	source := s.options.getSource(peerKey)
	source.FailureCount = s.failures[peerKey].count
	return source
}

// selectSource prefers the peers with the fewest failures, so that faulty peers cannot take turns
// and keep the honest ones from being asked.
func (s *Syncer) selectSource(responses peersync.StatusResponses, validators protocol.ValidatorSet, height uint64, canApplyBlocks bool) (source peersync.StatusResponse, useSnapshot, isFound bool) {
	maps.DeleteFunc(s.failures, func(_ protocol.PublicKey, failures sourceFailures) bool {
		return time.Since(failures.retryAt) > failureLifetime
	})
	s.isRebuilding = s.isRebuilding || height == 0
	maxSnapshotBytes := computeSnapshotLimit(responses, len(s.options.Peers))
	peerStatuses := s.addEmptyPeers(responses)
	byFailureCount := make(map[int]peersync.StatusResponses)
	for _, response := range responses {
		if response.SnapshotBytes > maxSnapshotBytes || (canApplyBlocks && !s.isSnapshotJustified(peerStatuses, validators, height, response.SnapshotHeight)) {
			response.SnapshotHeight = 0
		}
		if failures := s.failures[response.PublicKey]; time.Now().After(failures.retryAt) {
			byFailureCount[failures.count] = append(byFailureCount[failures.count], response)
		}
	}
	for _, count := range slices.Sorted(maps.Keys(byFailureCount)) {
		if source, useSnapshot, isFound = s.selectMethod(byFailureCount[count], height, canApplyBlocks); isFound {
			break
		}
	}
	return source, useSnapshot, isFound
}

// addEmptyPeers returns a copy of responses in which each peer that has lost its data has height 0. Only the choice of
// a snapshot may count those peers. They confirm neither a download nor the tip.
func (s *Syncer) addEmptyPeers(responses peersync.StatusResponses) peersync.StatusResponses {
	extended := slices.Clone(responses)
	if s.options.ListEmptyPeers == nil {
		return extended
	}
	for _, key := range s.options.ListEmptyPeers() {
		if !slices.ContainsFunc(responses, func(response peersync.StatusResponse) bool { return response.PublicKey == key }) {
			extended = append(extended, peersync.StatusResponse{PublicKey: key})
		}
	}
	return extended
}

// isSnapshotJustified reports whether more than a third of the ledger's nodes, or of the voting power,
// give a reason to skip from height to snapshotHeight. Nodes count too because validators, the set at
// height, may have been replaced since.
func (s *Syncer) isSnapshotJustified(responses peersync.StatusResponses, validators protocol.ValidatorSet, height, snapshotHeight uint64) bool {
	var peerCount int
	power := responses.SumPower(validators, func(response peersync.StatusResponse) bool {
		hasPrunedNextBlock := response.FirstHeight > height+1
		// If most nodes have lost their data, the few others are the only sources.
		isEquallyBehind := response.Height <= height && snapshotHeight > height+maxLag
		if !hasPrunedNextBlock && !isEquallyBehind && !s.isSnapshotFaster(response, height) {
			return false
		}
		peerCount++
		return true
	})
	return 3*peerCount > len(s.options.Peers) || validators.ExceedsOneThird(power)
}

// isSnapshotFaster reports whether the peer's snapshot saves much time and costs no history.
func (s *Syncer) isSnapshotFaster(response peersync.StatusResponse, height uint64) bool {
	isFarAhead := response.SnapshotHeight > height+s.options.Genesis.Schedule.CountBlocks(replica.BlockSyncWindow)
	return response.SnapshotHeight > height && (s.isRebuilding || isFarAhead)
}

// selectMethod prefers block sync, which leaves no gap in the history. It selects a snapshot if no
// candidate has the next block, or if isSnapshotFaster.
func (s *Syncer) selectMethod(candidates peersync.StatusResponses, height uint64, canApplyBlocks bool) (source peersync.StatusResponse, useSnapshot, isFound bool) {
	var blockSources peersync.StatusResponses
	var newest peersync.StatusResponse
	for _, response := range candidates {
		if canApplyBlocks && response.Height > height && response.FirstHeight <= height+1 {
			blockSources = append(blockSources, response)
		}
		if response.SnapshotHeight > newest.SnapshotHeight {
			newest = response
		}
	}
	if newest.SnapshotHeight > height && (len(blockSources) == 0 || s.isSnapshotFaster(newest, height)) {
		return newest, true, true
	}
	if len(blockSources) == 0 {
		return peersync.StatusResponse{}, false, false
	}
	return blockSources[rand.N(len(blockSources))], false, true
}

// computeSnapshotLimit bounds the memory that a false snapshot can occupy before it fails
// verification, from the size that more than a third of the configured peers report at least.
func computeSnapshotLimit(responses peersync.StatusResponses, peerCount int) uint64 {
	const slackBytes = 16 << 20
	const unconfirmedLimit = 256 << 20
	sizes := make([]uint64, max(len(responses), peerCount, 1))
	for index, response := range responses {
		sizes[index] = response.SnapshotBytes
	}
	slices.Sort(sizes)
	if confirmedSize := sizes[len(sizes)-1-peerCount/3]; confirmedSize > 0 {
		return 2*confirmedSize + slackBytes
	}
	return unconfirmedLimit
}
