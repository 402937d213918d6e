package workload

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// zipfExponent gives account 0 a share of 11.8% among 5 million accounts, and more among fewer.
	zipfExponent = 1.1
	// Amounts are log-uniform between minAmount and maxAmount.
	minAmount = 100
	maxAmount = 10_000_000
)

// NewSynthetic returns one shard of the load phases of definition. Each shard is an independent
// Poisson process with its share of the rate, so their union is a Poisson process with the full rate.
func NewSynthetic(definition *scenario.Scenario, seed uint64, shard Shard) *Workload {
	workload := newWorkload()
	for _, phase := range definition.Load {
		workload.Duration = max(workload.Duration, (phase.Start + phase.Duration).Duration())
		workload.PhaseNames = append(workload.PhaseNames, phase.Name)
		workload.UsesWallets = workload.UsesWallets || phase.Client.IsWallet()
		workload.OnlineCount = max(workload.OnlineCount, shard.divideCount(phase.OnlineWallets))
		for _, sender := range listChannelOwners(&phase, shard) {
			workload.ChannelOwners[getSourceIndex(&phase)][sender] = true
		}
		if phase.OrderedFraction > 0 {
			workload.UsesOrdered[getSourceIndex(&phase)] = true
		}
	}
	workload.Transfers = func(yield func(Transfer, error) bool) {
		streams := make([]*phaseStream, len(definition.Load))
		for index := range streams {
			streams[index] = newPhaseStream(definition, index, seed, shard)
		}
		for stream := findEarliest(streams); stream != nil; stream = findEarliest(streams) {
			if !yield(stream.drawTransfer(), nil) {
				return
			}
		}
	}
	return workload
}

func getSourceIndex(phase *scenario.Phase) int {
	index, _ := scenario.GetLedgerIndex(phase.Source) // The scenario is validated.
	return index
}

// listChannelOwners returns the senders of phase that use a channel of their own in shard.
func listChannelOwners(phase *scenario.Phase, shard Shard) (senders []uint64) {
	for sender := range phase.OwnChannels {
		senders = append(senders, sender)
	}
	if phase.OwnChannels > 0 && phase.Sender != nil {
		senders = []uint64{*phase.Sender}
	}
	return slices.DeleteFunc(senders, func(sender uint64) bool { return !shard.hasSender(sender) })
}

// phaseStream draws the transfers of one phase.
type phaseStream struct {
	phase                   *scenario.Phase
	phaseIndex, sourceIndex int
	onlineCount             int
	rate                    float64
	source                  *rand.ChaCha8
	random                  *rand.Rand
	accounts                *rand.Zipf
	channelOwners           []uint64
	nextOffset              scenario.Seconds
}

func newPhaseStream(definition *scenario.Scenario, phaseIndex int, seed uint64, shard Shard) *phaseStream {
	var key [32]byte
	binary.BigEndian.PutUint64(key[0:], seed)
	binary.BigEndian.PutUint64(key[8:], uint64(phaseIndex))
	binary.BigEndian.PutUint64(key[16:], uint64(shard.Index))
	phase := &definition.Load[phaseIndex]
	stream := &phaseStream{
		phase: phase, phaseIndex: phaseIndex, sourceIndex: getSourceIndex(phase), onlineCount: shard.divideCount(phase.OnlineWallets),
		rate: shard.divideRate(phase.Rate), source: rand.NewChaCha8(key), nextOffset: phase.Start,
	}
	if phase.OwnChannels > 0 {
		stream.channelOwners = listChannelOwners(phase, shard)
		stream.rate = phase.Rate * float64(len(stream.channelOwners)) / float64(len(listChannelOwners(phase, Unsharded)))
	}
	stream.random = rand.New(stream.source)
	stream.accounts = rand.NewZipf(stream.random, zipfExponent, 1, uint64(definition.Accounts-1))
	stream.advanceOffset()
	return stream
}

// findEarliest returns the stream with the next arrival, or nil if all phases have ended.
func findEarliest(streams []*phaseStream) (earliest *phaseStream) {
	for _, stream := range streams {
		if stream.nextOffset < stream.phase.Start+stream.phase.Duration && (earliest == nil || stream.nextOffset < earliest.nextOffset) {
			earliest = stream
		}
	}
	return earliest
}

func (s *phaseStream) advanceOffset() {
	s.nextOffset += scenario.Seconds(s.random.ExpFloat64() / s.rate)
}

func (s *phaseStream) drawTransfer() Transfer {
	isOrdered := s.random.Float64() < s.phase.OrderedFraction
	transfer := Transfer{
		Offset:         s.nextOffset.Duration(),
		SourceIndex:    s.sourceIndex,
		PhaseIndex:     s.phaseIndex,
		IsWallet:       s.phase.Client.IsWallet(),
		OnlineCount:    s.onlineCount,
		Sender:         s.accounts.Uint64(),
		Receiver:       s.accounts.Uint64(),
		Denom:          Denom{HomeIndex: uint8(s.sourceIndex), Index: uint8(s.random.IntN(len(scenario.Ledgers[s.sourceIndex].Denoms)))},
		PrefersVoucher: true,
		Amount:         protocol.NewAmount(uint64(minAmount * math.Pow(maxAmount/minAmount, s.random.Float64()))),
		Timeout:        s.drawTimeout(),
		HasPaymentID:   s.phase.HasPaymentIDs,
		FeeMultiple:    s.phase.FeeMultiple,
		// A phase without repeats draws nothing, so that a seed gives the load that earlier reports measured.
		IsRepeated: s.phase.RepeatedFraction > 0 && s.random.Float64() < s.phase.RepeatedFraction,
	}
	if s.phase.OwnChannels > 0 {
		transfer.Channel = ChannelOwn
		transfer.TransfersPerChannel = s.phase.TransfersPerChannel
		transfer.Sender = s.channelOwners[s.random.IntN(len(s.channelOwners))]
	}
	if isOrdered {
		transfer.Channel = ChannelOrdered
	}
	if s.phase.Sender != nil {
		transfer.Sender = *s.phase.Sender
	}
	if s.random.Float64() < s.phase.GetFirstTimeFraction() {
		_, _ = s.source.Read(transfer.FirstTimeReceiver[:]) // ChaCha8.Read never returns an error.
	}
	s.advanceOffset()
	return transfer
}

func (s *phaseStream) drawTimeout() time.Duration {
	bounds := s.phase.Timeout
	if bounds == nil {
		return 0
	}
	return (bounds[0] + scenario.Seconds(s.random.Float64())*(bounds[1]-bounds[0])).Duration()
}
