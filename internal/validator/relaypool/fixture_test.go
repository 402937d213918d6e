package relaypool

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi/senders"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	distantTimeout = 100_000
	orderedChannel = 1
	accepted       = ""
)

// bodyRecorder is a BodyCache that records digests.
type bodyRecorder struct{ digests sync.Map }

func (r *bodyRecorder) AddBatchBody(body *ledger.BatchBody) {
	r.digests.Store(body.Reference.Digest, true)
}

// fixture is a pool on the host ledger, whose counterparty is remote.
type fixture struct {
	t            testing.TB
	host, remote *ledgertest.Ledger
	tip          *chain.Tip
	bodies       *bodyRecorder
	pool         *Pool
	schedule     protocol.Schedule
}

func newFixture(t testing.TB) *fixture {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	f := &fixture{t: t, host: pair.Osprey, remote: pair.Kestrel, tip: chain.NewTip(), bodies: new(bodyRecorder)}
	f.schedule = protocol.Schedule{GenesisTime: time.Now(), BlockInterval: time.Hour}
	f.pool = New(Options{Tip: f.tip, Bodies: f.bodies})
	open := &protocol.OpenChannel{Ordered: true, FeeDenom: "ukes", Fee: f.remote.BuildTransfer(1).Fee}
	f.remote.CommitTransactions(f.remote.SignOperation(0, open))
	f.publishTip()
	f.pool.advanceState(f.host.State())
	return f
}

func (f *fixture) publishTip() {
	f.tip.Publish(&chain.PublishedBlock{Height: f.host.Height(), State: f.host.State()})
}

// commitCandidates proposes a host block from the pool, and returns its relay messages' keys.
func (f *fixture) commitCandidates() []protocol.RelayKey {
	candidates := &ledger.Block{Relays: f.pool.ListCandidates(f.host.State())}
	block, _ := f.host.CommitProposal(candidates, ledger.ProposalOptions{MaxBytes: 64 << 20})
	f.publishTip()
	return listKeys(block.Block.Relays)
}

// sendPackets commits one block with a packet for each of timeoutHeights.
func sendPackets(source *ledgertest.Ledger, channelID uint64, timeoutHeights ...uint64) {
	var transactions []protocol.SignedTransaction
	for _, timeoutHeight := range timeoutHeights {
		transfer := source.BuildTransfer(10)
		transfer.ChannelID = channelID
		transfer.TimeoutHeight = timeoutHeight
		transactions = append(transactions, source.SignOperation(0, transfer))
	}
	source.CommitTransactions(transactions...)
}

func (f *fixture) fetchRelay(key protocol.RelayKey) *ledger.Relay {
	return f.host.FetchRelay(key, f.remote.Height())
}

// buildUpload returns the upload of relays, each preceded by the header of its proof height.
func (f *fixture) buildUpload(sender *senders.Sender, relays ...*ledger.Relay) Upload {
	upload := Upload{Sender: sender, Priority: sender.GetPriority()}
	for index, relay := range relays {
		message := &relay.Message
		if message.Kind == protocol.RelayHeader {
			upload.Headers = append(upload.Headers, message.Header)
			continue
		}
		if message.Kind != protocol.RelayEvidence && (index == 0 || relays[index-1].Message.Height != message.Height) {
			upload.Headers = append(upload.Headers, f.host.FetchHeader(message.Height).Message.Header)
		}
		item := relay.BuildItem()
		upload.Messages = append(upload.Messages, item.Encode())
	}
	return upload
}

// submitUpload returns the reasons for the upload's messages or, if it has none, its headers.
func (f *fixture) submitUpload(upload Upload) (reasons []string) {
	results, err := f.pool.SubmitUpload(context.Background(), upload)
	require.NoError(f.t, err)
	outcomes := results.Messages
	if len(outcomes) == 0 {
		outcomes = results.Headers
	}
	for _, outcome := range outcomes {
		reasons = append(reasons, relayapi.GetReason(outcome))
	}
	return reasons
}

// requireOutcome uploads relays without an offer, and requires the same reason for each.
func (f *fixture) requireOutcome(expectedReason string, relays ...*ledger.Relay) {
	f.t.Helper()
	for index, reason := range f.submitUpload(f.buildUpload(newSender(), relays...)) {
		require.Equal(f.t, expectedReason, reason, "item %d", index)
	}
}

func (f *fixture) offerKey(sender *senders.Sender, key protocol.RelayKey, progress uint64) relayapi.Answer {
	answers, err := f.pool.AnswerOffers(sender, []relayapi.Offer{{Key: key, Progress: progress}})
	require.NoError(f.t, err)
	return answers[0]
}

func newSender() *senders.Sender { return senders.NewSender(senders.ID{}) }

func buildReceiveKey(channelID, batchIndex uint64) protocol.RelayKey {
	return protocol.RelayKey{Kind: protocol.RelayReceiveBatch, StreamID: getStreamID(channelID), Index: batchIndex}
}

func getStreamID(channelID uint64) uint64 {
	return protocol.BuildStreamID(0, channelID == orderedChannel)
}

func buildHeaderKey(height uint64) protocol.RelayKey {
	return protocol.RelayKey{Kind: protocol.RelayHeader, Index: height}
}

func listKeys(relays []*ledger.Relay) (keys []protocol.RelayKey) {
	for _, relay := range relays {
		keys = append(keys, relay.Key())
	}
	return keys
}
