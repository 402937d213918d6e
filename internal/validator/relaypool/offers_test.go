package relaypool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi/senders"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestOneOfManyHonestRelayersIsAskedToUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		key := buildReceiveKey(0, 0)
		first := newSender()
		sendPackets(f.remote, 0, distantTimeout)
		require.True(t, f.offerKey(first, key, 0).IsMissing)
		for range 39 {
			require.Equal(t, relayapi.Answer{RetryAfter: senders.OfferInterval}, f.offerKey(newSender(), key, 0))
		}
		f.submitUpload(f.buildUpload(first, f.fetchRelay(key)))
		require.Zero(t, f.offerKey(newSender(), key, 0))
	})
}

func TestWithholdingDelayIsBoundedForAnyNumberOfIdentities(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		key := buildReceiveKey(0, 0)
		honest := newSender()
		start := time.Now()
		for answer := (relayapi.Answer{}); !answer.IsMissing; time.Sleep(answer.RetryAfter) {
			require.LessOrEqual(t, time.Since(start), senders.MaxOfferDelay)
			for range 100 {
				f.offerKey(newSender(), key, 0)
			}
			answer = f.offerKey(honest, key, 0)
		}
	})
}

func TestKnownWithholderDelaysNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		withholder := newSender()
		f.offerKey(withholder, buildReceiveKey(0, 0), 0)
		time.Sleep(2 * time.Second)
		f.offerKey(withholder, buildReceiveKey(0, 1), 0)
		require.True(t, f.offerKey(newSender(), buildReceiveKey(0, 1), 0).IsMissing)
	})
}

func TestUnrelatedOfferDoesNotExemptAFloodFromThrottling(t *testing.T) {
	f := newFixture(t)
	flooder := newSender()
	sendPackets(f.remote, 0, distantTimeout)
	relay := f.fetchRelay(buildReceiveKey(0, 0))
	f.requireOutcome(accepted, relay)
	f.offerKey(flooder, buildReceiveKey(0, 99), 0)
	require.Equal(t, senders.PriorityNew, flooder.GetPriority())
	f.submitUpload(f.buildUpload(flooder, relay))
	require.Equal(t, senders.PriorityLow, flooder.GetPriority())
}

func TestPoolWithoutStateIsNotReady(t *testing.T) {
	pool := New(Options{Tip: chain.NewTip()})
	_, err := pool.AnswerOffers(newSender(), nil)
	require.ErrorIs(t, err, ErrNotReady)
	_, err = pool.SubmitUpload(t.Context(), Upload{Sender: newSender()})
	require.ErrorIs(t, err, ErrNotReady)
}

func TestOffersOfOtherKeysDoNotRestartAWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		key := buildReceiveKey(0, 0)
		var flood []relayapi.Offer
		for index := range uint64(40_000) {
			flood = append(flood, relayapi.Offer{Key: buildReceiveKey(0, 1+index)})
		}
		f.offerKey(newSender(), key, 0)
		time.Sleep(senders.MaxOfferDelay)
		_, err := f.pool.AnswerOffers(newSender(), append(flood, relayapi.Offer{Key: key}))
		require.NoError(t, err)
		require.True(t, f.offerKey(newSender(), key, 0).IsMissing)

		time.Sleep(time.Minute)
		require.True(t, f.offerKey(newSender(), key, 0).IsMissing)
		require.Equal(t, senders.OfferInterval, f.offerKey(newSender(), key, 0).RetryAfter, "the flood's windows have expired")
	})
}

func TestPartialSettlementDoesNotRestartTheWindowOfAFullOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		sendPackets(f.host, 0, 2, 3)
		f.publishTip()
		f.remote.CommitEmptyBlocks(2)
		key := protocol.RelayKey{Kind: protocol.RelayTimeoutBatch, StreamID: getStreamID(0)}
		f.offerKey(newSender(), key, 2)
		time.Sleep(senders.MaxOfferDelay)
		f.requireOutcome(accepted, f.host.FetchRelay(key, 2))
		f.offerKey(newSender(), key, 2)
		require.True(t, f.offerKey(newSender(), key, 2).IsMissing)
	})
}

func TestKnownHeadersBeforeARequestedOneCostNoPenalty(t *testing.T) {
	f := newFixture(t)
	f.host.CommitLatestHeader()
	f.publishTip()
	f.remote.CommitEmptyBlocks(1)
	sender := newSender()
	f.offerKey(sender, buildHeaderKey(2), 0)
	require.Equal(t, []string{"known_height", accepted}, f.submitUpload(f.buildUpload(sender, f.host.FetchHeader(1), f.host.FetchHeader(2))))
	f.offerKey(sender, buildReceiveKey(0, 0), 0)
	require.Equal(t, senders.PriorityNew, sender.GetPriority())
}
