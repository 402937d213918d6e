package gateway

import (
	"runtime"

	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/membudget"
	"github.com/proofrelay/proofrelay/internal/gateway/operator"
	"github.com/proofrelay/proofrelay/protocol"
)

// docs/gateway.md states these limits.
const (
	// reservedFiles are the descriptors of both indexes and of the upstream connections.
	reservedFiles = 1000
	// watchesPerCore is what one core can finish within about two seconds of a block, and hold in 500 MB.
	watchesPerCore = 14_000
	// intakeRatePerCore leaves one client about a quarter of the CPU time for the smallest requests.
	intakeRatePerCore = 2000
	// spareConnections are for clients without a watch.
	spareConnections    = 4096
	maxRelayConnections = 512
	// spareHandshakeRate is the TLS handshakes per second that a gateway at its limit of watches still makes. It
	// cannot tell a wallet from a health check or a reader of history before the handshake.
	spareHandshakeRate   = 50
	maxConcurrentStreams = 4096
	// maxRequestBytes fits the largest transaction in base64.
	maxRequestBytes = 2 * protocol.MaxTransactionSize
)

var operatorClass = admission.Class{MemoryBytes: 64 << 20, MaxRequestBytes: operator.MaxRequestBytes}

// memoryClasses are a gateway's classes. Each ledger and listener has a budget of its own, and a pool bounds their sum.
type memoryClasses struct {
	// wallet has the requests that every wallet needs, so that readers of history cannot starve them.
	wallet, lookup admission.Class
	// The classes of a ledger's API differ by listener, so that wallets cannot use the relayers' memory.
	walletListener, relayListener apiserver.Classes
}

func buildMemoryClasses(coreCount int) memoryClasses {
	addPool := func(class admission.Class) admission.Class {
		class.Pool = &membudget.Pool{CapacityBytes: class.MemoryBytes}
		return class
	}
	// The number of wallets grows with the cores, and all that one block credits read a balance at once.
	scale := int64(max(coreCount, 2))
	shared := apiserver.DefaultClasses
	shared.Query.MemoryBytes = min(scale*(64<<20), 2<<30)
	shared.Submit.MemoryBytes = min(scale*(32<<20), 256<<20)
	shared.Query = addPool(shared.Query)
	shared.Submit = addPool(shared.Submit)
	shared.History = addPool(shared.History)
	buildListenerClasses := func() apiserver.Classes {
		classes := shared
		classes.RelayQuery = addPool(classes.RelayQuery)
		classes.RelayUpload = addPool(classes.RelayUpload)
		return classes
	}
	return memoryClasses{
		wallet:         admission.Class{MemoryBytes: min(scale*(64<<20), 512<<20), MaxRequestBytes: maxRequestBytes},
		lookup:         addPool(admission.Class{MemoryBytes: 256 << 20, MaxRequestBytes: maxRequestBytes}),
		walletListener: buildListenerClasses(),
		relayListener:  buildListenerClasses(),
	}
}

// buildStreamClass returns the class of at most requestCount requests that last as long as their watches.
func buildStreamClass(requestCount int) admission.Class {
	return admission.Class{MemoryBytes: int64(requestCount) * admission.RequestOverheadBytes, MaxRequestBytes: maxRequestBytes, IsStream: true}
}

func buildRelayLimits(options Options) admission.Limits {
	limits := admission.DefaultLimits
	limits.TrustedProxies = options.TrustedProxies
	limits.MaxConnections = maxRelayConnections
	limits.MaxConcurrentStreams = maxConcurrentStreams
	limits.AddressIntakeRate = intakeRatePerCore * runtime.GOMAXPROCS(0)
	// A gateway has no consensus to protect, and another gateway may be copying its history.
	limits.MaxConcurrentReads = max(2, runtime.GOMAXPROCS(0)/2)
	limits.AddressReadBytesPerSecond = 128 << 20
	return limits
}

func buildWalletLimits(options Options) admission.Limits {
	limits := buildRelayLimits(options)
	limits.MaxConnections = options.MaxWatches + spareConnections
	limits.FitOpenFileLimit(reservedFiles + maxRelayConnections + admission.MaxQueuedConnections)
	return limits
}
