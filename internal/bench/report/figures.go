package report

// RelayFigures are computed from the finalized blocks of both ledgers.
type RelayFigures struct {
	// ClosedChannels counts, by source ledger, the ordered channels that a refund has closed.
	ClosedChannels map[string]int `json:"closed_channels"`
	// DeletedChannels counts the channels that the source has deleted, whatever closed them.
	DeletedChannels        map[string]int    `json:"deleted_channels" keys:"ledger"`
	RedundantRelayMessages uint64            `json:"redundant_relay_messages"`
	RelayBytesPerTransfer  float64           `json:"relay_bytes_per_transfer"`
	MaxHeaderDelayBlocks   int               `json:"max_header_delay_blocks"`
	RelayBytes             map[string]uint64 `json:"relay_bytes" keys:"ledger"`

	// FailedRounds counts, by ledger, the consensus rounds from the start of the load that committed no block.
	FailedRounds map[string]uint64 `json:"failed_rounds" keys:"ledger"`
	// SlotToCommit runs from the start of a block's slot to the votes that finalize it, and
	// CommitToClient from there until the harness has verified the block.
	SlotToCommit   map[string]*Quantiles `json:"slot_to_commit_ms" keys:"ledger"`
	CommitToClient map[string]*Quantiles `json:"commit_to_client_ms" keys:"ledger"`
	Fees           Fees                  `json:"fees"`
}

// Fees holds relayer income, in base units summed over all denoms.
type Fees struct {
	ByBehavior map[string]*BehaviorFees `json:"by_behavior" keys:"behavior"`
	// ByRelayer is keyed by process name, or by address for a fee receiver of no known process.
	ByRelayer map[string]float64 `json:"by_relayer"`
}

// BehaviorFees is the income of the relayers with one behavior.
type BehaviorFees struct {
	RelayerCount int     `json:"relayers"`
	Total        float64 `json:"total"`
	Mean         float64 `json:"mean"`
	Max          float64 `json:"max"`
	// RatioToHonest is Mean over the Mean of the honest relayers.
	RatioToHonest *float64 `json:"ratio_to_honest,omitempty"`
}

// ProcessFigures are computed from the metrics of validators, relayers and gateways.
type ProcessFigures struct {
	RelayIngressRatio float64           `json:"relay_ingress_ratio"`
	Rejections        map[string]uint64 `json:"rejections"`
	// DoubleSigns counts the conflicting votes that validators have observed.
	DoubleSigns uint64 `json:"double_signs"`
	// RejectedProposals counts, by ledger, how often a validator rejected a proposal. All validators are honest.
	RejectedProposals map[string]uint64 `json:"rejected_proposals" keys:"ledger"`
	// CPUPerTransfer is the mean CPU time of a ledger's validators while it was a source of load,
	// over the transfers that it saved.
	CPUPerTransfer map[string]float64 `json:"cpu_per_transfer_us" keys:"ledger"`
	// Roles is keyed by ledger ID for validators, by behavior for relayers, and by "gateway".
	Roles      map[string]*RoleFigures          `json:"roles" keys:"role"`
	Stages     map[string]map[string]*Quantiles `json:"stages_ms" keys:"ledger"`
	Growth     map[string]*Growth               `json:"growth,omitempty" keys:"ledger"`
	Validators map[string]*ProcessUsage         `json:"validators"`
	Gateways   map[string]*ProcessUsage         `json:"gateways,omitempty"`
	Series     []SeriesPoint                    `json:"series"`
}

// ProcessUsage is the resource use of one process since its first start.
type ProcessUsage struct {
	CPUSeconds float64 `json:"cpu_s"`
	// LoadCPUSeconds excludes the time before the load: the start, and the preparation of channels.
	LoadCPUSeconds    float64 `json:"load_cpu_s"`
	PeakResidentBytes uint64  `json:"peak_resident_bytes"`
	DiskBytes         uint64  `json:"disk_bytes,omitempty"`
	IngressBytes      uint64  `json:"ingress_bytes,omitempty"`
	EgressBytes       uint64  `json:"egress_bytes,omitempty"`
	RelayIngressBytes uint64  `json:"relay_ingress_bytes,omitempty"`
}

// RoleFigures holds the maximum of each figure over the processes of one role.
type RoleFigures struct {
	ProcessCount   int     `json:"processes"`
	MeanCPUSeconds float64 `json:"mean_cpu_s"`
	ProcessUsage
}

// Quantiles describes a distribution, in milliseconds.
type Quantiles struct {
	Count uint64  `json:"count"`
	Mean  float64 `json:"mean"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
}

// SeriesPoint is one sample of the time series.
type SeriesPoint struct {
	// Time is the offset from the start of the load.
	Time float64 `json:"time_s"`
	// Transfers is the number of transfers saved so far on both ledgers.
	Transfers uint64                  `json:"transfers"`
	Ledgers   map[string]LedgerSample `json:"ledgers"`
}

// LedgerSample describes a ledger's validators over a period. A duration is 0 if nothing was timed.
type LedgerSample struct {
	ProofP99      float64 `json:"proof_p99_ms"`
	ExecutionMean float64 `json:"execution_mean_ms"`
	// ResidentBytes and DiskBytes are means over the validators.
	ResidentBytes uint64 `json:"resident_bytes"`
	DiskBytes     uint64 `json:"disk_bytes"`
}

// Growth compares the two windows of a scenario's growth key. A ratio is Last over First, and is
// absent if either window has no measurement.
type Growth struct {
	ProofP99       float64      `json:"proof_p99,omitempty"`
	ExecutionTime  float64      `json:"execution_time,omitempty"`
	ResidentMemory float64      `json:"resident_memory,omitempty"`
	Disk           float64      `json:"disk,omitempty"`
	First          LedgerSample `json:"first"`
	Last           LedgerSample `json:"last"`
}
