package relayer_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/relayer/relayertest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

func answerKnown(_ context.Context, response proto.Message) {
	if offer, ok := response.(*proofrelayv1.OfferRelayResponse); ok {
		for _, answer := range offer.Answers {
			answer.Status = proofrelayv1.OfferStatus_OFFER_STATUS_KNOWN
		}
	}
}

func postponeOffers(_ context.Context, response proto.Message) {
	if offer, ok := response.(*proofrelayv1.OfferRelayResponse); ok {
		for _, answer := range offer.Answers {
			answer.Status = proofrelayv1.OfferStatus_OFFER_STATUS_RETRY_AFTER
			answer.RetryAfterMs = 3_600_000
		}
	}
}

func hideEntries(_ context.Context, response proto.Message) {
	switch listing := response.(type) {
	case *proofrelayv1.ListOutgoingBatchesResponse:
		listing.Batches = nil
	case *proofrelayv1.ListReceiptsResponse:
		listing.Receipts = nil
	}
}

func inventReceipts(_ context.Context, response proto.Message) {
	if listing, ok := response.(*proofrelayv1.ListReceiptsResponse); ok {
		listing.Receipts = nil
		for batchIndex := range uint64(200) {
			listing.Receipts = append(listing.Receipts, &proofrelayv1.BatchReceipt{StreamId: unorderedStream, BatchIndex: batchIndex, Credited: []byte{1}})
		}
	}
}

func corruptMessages(_ context.Context, response proto.Message) {
	if download, ok := response.(*proofrelayv1.GetRelayMessagesResponse); ok {
		for _, message := range download.Messages {
			if len(message) > 0 {
				message[len(message)-1] ^= 1
			}
		}
	}
}

func omitMessages(_ context.Context, response proto.Message) {
	if download, ok := response.(*proofrelayv1.GetRelayMessagesResponse); ok {
		clear(download.Messages)
	}
}

func alterNotices(alter func(notice *proofrelayv1.WaitForBlockResponse)) relayertest.Interceptor {
	return func(_ context.Context, response proto.Message) {
		if notice, ok := response.(*proofrelayv1.WaitForBlockResponse); ok {
			alter(notice)
		}
	}
}

// liesOnBothLedgers misleads a relayer both as the source and as the destination of one transfer.
const liesOnBothLedgers = "hides entries and answers known"

// validatorFaults maps a name to an interceptor. The nil entry stands for a partition.
var validatorFaults = map[string]relayertest.Interceptor{
	"paused":            func(ctx context.Context, _ proto.Message) { <-ctx.Done() },
	"slow":              func(ctx context.Context, _ proto.Message) { _ = poll.Sleep(ctx, 3*time.Second) },
	"partitioned":       nil,
	"empty responses":   func(_ context.Context, response proto.Message) { proto.Reset(response) },
	"answers known":     answerKnown,
	"postpones offers":  postponeOffers,
	"hides entries":     hideEntries,
	"invents receipts":  inventReceipts,
	"corrupts messages": corruptMessages,
	"omits messages":    omitMessages,
	"future height":     alterNotices(func(notice *proofrelayv1.WaitForBlockResponse) { notice.Height += 1000 }),
	"claims frozen":     alterNotices(func(notice *proofrelayv1.WaitForBlockResponse) { notice.LightClient.Frozen = true }),
	liesOnBothLedgers: func(ctx context.Context, response proto.Message) {
		hideEntries(ctx, response)
		answerKnown(ctx, response)
	},
}

// Each period sends one transfer each way in the last block before the destination's slot, which
// leaves the relayer 1.8 s of virtual time. That is three rounds, of which two faulty validators on
// one side can spoil two, and those on both sides sometimes all.
func TestTwoFaultyValidatorsPerLedgerRarelyCostASlotAndNeverATransfer(t *testing.T) {
	const periodCount, period = 50, 12 * time.Second
	for name, intercept := range validatorFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
				network.RunUntil(period)
				for _, ledger := range []*relayertest.Ledger{network.Kestrel, network.Osprey} {
					for _, validator := range ledger.Validators[:2] {
						if validator.IsPartitioned = intercept == nil; intercept != nil {
							validator.SetInterceptor(intercept)
						}
					}
				}
				network.StartRelayer(relayer.Run)
				lateCount := 0
				for sentCount := 1; sentCount <= periodCount; sentCount++ {
					ospreySlot := time.Duration(sentCount+1) * period
					network.RunUntil(ospreySlot - 4*time.Second)
					network.Kestrel.SubmitTransfers(0, distantHeight)
					network.Osprey.SubmitTransfers(0, distantHeight)
					network.RunUntil(ospreySlot + 2*time.Second)
					lateCount += min(sentCount-network.Kestrel.CountCredited(), 1) + min(sentCount-network.Osprey.CountCredited(), 1)
				}
				t.Logf("%d of %d transfers missed their slot", lateCount, 2*periodCount)
				maxLateCount := 5
				if name == liesOnBothLedgers {
					maxLateCount = 40
				}
				require.LessOrEqual(t, lateCount, maxLateCount)

				network.RunUntil((periodCount + 8) * period)
				require.Equal(t, periodCount, network.Kestrel.CountCredited())
				require.Equal(t, periodCount, network.Osprey.CountCredited())
				network.RequireDrained()
			})
		})
	}
}

// The rotations of listings and of offers start in a random phase, so there are several starts.
func TestOneLyingEndpointOfTwoOnlyDelaysTransfers(t *testing.T) {
	for range 8 {
		simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
			for index, ledger := range []*relayertest.Ledger{network.Kestrel, network.Osprey} {
				listed := &network.BuildOptions().Network.Ledgers[index]
				listed.Endpoints = listed.Endpoints[:2]
				ledger.Validators[0].SetInterceptor(validatorFaults[liesOnBothLedgers])
				ledger.SubmitTransfers(0, distantHeight)
			}
			network.StartRelayer(relayer.Run)
			network.RunUntil(5 * time.Minute)
			require.Equal(t, 1, network.Kestrel.CountCredited())
			require.Equal(t, 1, network.Osprey.CountCredited())
			network.RequireDrained()
		})
	}
}

func TestListingsOlderThanTheRetainedHeightsStillLeadToDeliveries(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		network.SetInterceptor(func(ctx context.Context, response proto.Message) {
			if _, isListing := response.(*proofrelayv1.ListOutgoingBatchesResponse); isListing {
				_ = poll.Sleep(ctx, 7*time.Second)
			}
		})
		network.Kestrel.SubmitTransfers(0, distantHeight)
		network.StartRelayer(relayer.Run)
		network.RunUntil(2 * time.Minute)
		require.Equal(t, 1, network.Kestrel.CountCredited())
		network.RequireDrained()
	})
}

func corruptCommit(encoded []byte) []byte {
	header, _ := lightclient.DecodeHeader(encoded)
	for _, vote := range header.Commit.Votes {
		if vote != nil {
			vote.Signature[0] ^= 1
		}
	}
	return header.Encode()
}

// injectInvalidSetChange makes the first validator that serves relay messages the fastest. It corrupts the commit of the
// change at corruptIndex, and omits the genesis set. The others omit it too unless servesGenesisSet.
func injectInvalidSetChange(ledger *relayertest.Ledger, corruptIndex int, servesGenesisSet bool) {
	var lying atomic.Pointer[relayertest.Validator]
	for _, validator := range ledger.Validators {
		validator.SetInterceptor(func(ctx context.Context, response proto.Message) {
			if _, isDownload := response.(*proofrelayv1.GetRelayMessagesResponse); isDownload {
				lying.CompareAndSwap(nil, validator)
			}
			isHonest := lying.Load() != validator
			if isHonest {
				_ = poll.Sleep(ctx, 20*time.Millisecond)
			}
			page, ok := response.(*proofrelayv1.ListValidatorSetChangesResponse)
			if !ok || len(page.GetHeaders()) < 2 {
				return
			}
			if !isHonest || !servesGenesisSet {
				page.GenesisValidators = nil
			}
			if !isHonest {
				page.Headers[corruptIndex] = corruptCommit(page.GetHeaders()[corruptIndex])
			}
		})
	}
}

func countInvalidUploads(host *relayertest.Ledger) *atomic.Int32 {
	var invalidCount atomic.Int32
	for _, validator := range host.Validators {
		validator.SetInterceptor(func(_ context.Context, response proto.Message) {
			upload, _ := response.(*proofrelayv1.SubmitRelayResponse)
			for _, result := range upload.GetHeaderResults() {
				if result.GetReason() == "invalid_header" {
					invalidCount.Add(1)
				}
			}
		})
	}
	return &invalidCount
}

// relayWithInvalidSetChange runs a relayer with the third set in its network file until the first Osprey block after its
// start. It returns the number of credited transfers, and of headers that Osprey rejected as invalid.
func relayWithInvalidSetChange(t *testing.T, corruptIndex int, servesGenesisSet bool) (creditedCount int, invalidUploadCount int32) {
	simulateNetwork(t, func(_ *testing.T, network *relayertest.Network) {
		kestrel := network.Kestrel
		for _, firstIndex := range []int{4, 8} {
			kestrel.CommitGovernance(protocol.Governance{Action: protocol.ActionUpdateValidators, Validators: kestrel.DeriveValidators(firstIndex, 4)})
			kestrel.CommitEmptyBlocks(2)
		}
		kestrel.SubmitTransfers(0, distantHeight)
		network.RunUntil(12 * time.Second)
		laterSet := kestrel.DeriveValidators(8, 4)
		injectInvalidSetChange(kestrel, corruptIndex, servesGenesisSet)
		invalidCount := countInvalidUploads(network.Osprey)
		network.StartRelayer(func(ctx context.Context, options relayer.Options) error {
			options.Network.Ledgers[0].Validators = laterSet
			return relayer.Run(ctx, options)
		})
		network.RunUntil(24 * time.Second)
		creditedCount, invalidUploadCount = kestrel.CountCredited(), invalidCount.Load()
	})
	return creditedCount, invalidUploadCount
}

func TestRelayerWithALaterSetRefusesAnInvalidOlderSetChange(t *testing.T) {
	for corruptIndex := range 2 {
		creditedCount, invalidUploadCount := relayWithInvalidSetChange(t, corruptIndex, true)
		require.Equal(t, 1, creditedCount)
		require.Zero(t, invalidUploadCount, "uploads of the corrupt set change %d", corruptIndex)
	}
}

func TestRelayerRefusesTheFirstSetChangeWithoutTheGenesisSet(t *testing.T) {
	creditedCount, invalidUploadCount := relayWithInvalidSetChange(t, 0, false)
	require.Zero(t, invalidUploadCount)
	require.Zero(t, creditedCount)
}
