package balancecheck

import (
	"math/rand/v2"

	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/bench/workload"
	"github.com/proofrelay/proofrelay/protocol"
)

// Sample maps each address to check to whether it is funded in genesis.
type Sample map[protocol.Address]bool

// SelectSample returns the hottest accounts, accounts drawn at random, and the senders and receivers
// of the first transfers of load, which include first-time receivers.
func SelectSample(funded *accounts.Set, load *workload.Workload) Sample {
	sample := make(Sample)
	addAccount := func(index uint64) { sample[funded.GetAddress(index)] = index < funded.Count() }
	for index := range min(sampleGroupSize, funded.Count()) {
		addAccount(index)
		addAccount(rand.Uint64N(funded.Count()))
	}
	transferCount := 0
	for transfer, err := range load.Transfers {
		if transferCount++; err != nil || transferCount > sampleGroupSize {
			break // The load generator reports the error.
		}
		addAccount(transfer.Sender)
		addAccount(transfer.Receiver)
		if transfer.FirstTimeReceiver != (protocol.Address{}) {
			sample[transfer.FirstTimeReceiver] = false
		}
	}
	return sample
}
