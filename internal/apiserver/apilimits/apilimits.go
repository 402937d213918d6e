// Package apilimits holds the limits of the public API on which servers and clients must agree.
package apilimits

// Limits of request fields.
const (
	MaxWaitMilliseconds = 30_000
	MaxEventKinds       = 32
	MaxEventIndexes     = 16
	MaxStateKeyBytes    = 64
	MaxBalanceAddresses = 4096
)

// Limits of pages.
const (
	MaxBlocksPerPage              = 256
	MaxBatchEventBlocks           = 64
	MaxValidatorSetChangesPerPage = 64
	MaxChannelsPerPage            = 1000
	// EventPageBytes ends a page of blocks after the block that passes it.
	EventPageBytes = 8 << 20
	// LargeBodyBytes is the size above which omit_large_bodies omits a body. Requesting smaller ones
	// separately would cost more than sending them.
	LargeBodyBytes = 4 << 10
	// MaxResponseBytes bounds the protobuf encoding of every response.
	MaxResponseBytes = 64 << 20
)
