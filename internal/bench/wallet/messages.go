// Package wallet sends each transfer as a new, independent user of the public SDK.
//
//	Pool    in the harness: spreads jobs over worker processes, and starts more as wallets accumulate
//	worker  in each process: runs one wallet per job, and counts requests and bytes
//	wallet  opens a client, signs, submits, waits, reads the receiver's balance, and closes
//
// A worker queues a signature before it submits the transaction. Pool.Synchronize therefore makes every
// transaction of an existing block known to the tracker, without a wallet ever waiting for the harness.
package wallet

import (
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/cputime"
	"github.com/proofrelay/proofrelay/internal/bench/dialer"
	"github.com/proofrelay/proofrelay/internal/bench/tracker"
	"github.com/proofrelay/proofrelay/protocol"
)

// WorkerCommand is the subcommand of proofrelay-bench that calls RunWorker.
const WorkerCommand = "wallet-worker"

// Config is what all wallets of a run have in common.
type Config struct {
	// NetworkPath is the wallets' network.toml.
	NetworkPath string
	// Checkpoints, if set, refresh that file. They are indexed like its ledgers.
	Checkpoints []client.LedgerCheckpoint
	Links       dialer.Links
	// WalletsPerConnection consecutive wallets of a worker share their connections.
	WalletsPerConnection int
	// ForwardsAddresses gives each wallet an address in X-Forwarded-For, where it cannot have a socket address
	// of its own.
	ForwardsAddresses bool
	// ShardIndex keeps the forwarded addresses of several load machines apart.
	ShardIndex int
	// OnlineCount wallets connect before the load, and stay connected.
	OnlineCount int
	// DropOnOverload ends a wallet that is refused before it has signed.
	DropOnOverload bool
	Profiler       cputime.Profiler
}

// Job is the transfer of one wallet.
type Job struct {
	WalletID    uint64
	SourceIndex int
	// OnlineCount, if set, selects the next of that many online wallets instead of a new wallet. The Pool then sets
	// OnlineIndex, which counts within one worker.
	OnlineCount, OnlineIndex int
	// Sender is an account index.
	Sender uint64
	// Receiver is an address of the destination.
	Receiver protocol.Address
	Denom    string
	// Amount and Fee are decimal.
	Amount, Fee string
	ChannelID   uint64
	Timeout     time.Duration
	// HasPaymentID makes the wallet call Pay with a new ID. With IsRepeated, a second new wallet does the same at once.
	HasPaymentID, IsRepeated bool
	// IsFirstTimeReceiver means that the receiver holds nothing but this transfer.
	IsFirstTimeReceiver bool
}

// Usage is the traffic and the CPU time of a set of wallets.
type Usage struct {
	Requests, Bytes, Connections uint64
	// LoadCPUTime excludes the time before the start time was known, in which the online wallets connect.
	LoadCPUTime time.Duration
}

// request is a message to a worker. With no field set, it asks for a response with Usage.
type request struct {
	// Config and Online are set in the first request.
	Config    *Config
	Online    onlineShare
	StartTime time.Time
	Job       *Job
}

// response is a message from a worker. One of its pointers is set.
type response struct {
	WalletID  uint64
	Signature *tracker.WalletSignature
	Result    *tracker.WalletResult
	Usage     *Usage
}
