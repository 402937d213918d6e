package gateway

import (
	"net/netip"
	"runtime"
	"syscall"

	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/protocol"
)

// docs/gateway.md states these limits.
const (
	// reservedFiles are the descriptors of both indexes and of the upstream connections.
	reservedFiles        = 1200
	maxConnections       = 1 << 18
	maxConcurrentStreams = 4096
	// maxRequestBytes fits the largest transaction in base64.
	maxRequestBytes = 2 * protocol.MaxTransactionSize
)

var (
	// streamClass admits 262,144 watches.
	streamClass = admission.Class{MemoryBytes: 4 << 30, MaxRequestBytes: maxRequestBytes, IsStream: true}
	// walletClass has the requests that every wallet needs, so that readers of history cannot starve them.
	walletClass = admission.Class{MemoryBytes: 512 << 20, MaxRequestBytes: maxRequestBytes}
	lookupClass = admission.Class{MemoryBytes: 256 << 20, MaxRequestBytes: maxRequestBytes}
)

func buildLedgerClasses() apiserver.Classes {
	classes := apiserver.DefaultClasses
	// All the wallets that one block credits read a balance at once.
	classes.Query.MemoryBytes = 2 << 30
	classes.Submit.MemoryBytes = 256 << 20
	return classes
}

func buildLimits(trustedProxies []netip.Prefix) admission.Limits {
	limits := admission.DefaultLimits
	limits.TrustedProxies = trustedProxies
	limits.MaxConcurrentStreams = maxConcurrentStreams
	// A gateway has no consensus to protect, and another gateway may be copying its history.
	limits.MaxConcurrentReads = max(limits.MaxConcurrentReads, runtime.GOMAXPROCS(0)/2)
	limits.AddressReadBytesPerSecond = 128 << 20
	var openFiles syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &openFiles) == nil {
		fileCount := int(min(openFiles.Cur, maxConnections+reservedFiles))
		limits.MaxConnections = max(fileCount-reservedFiles, fileCount/4)
	}
	return limits
}
