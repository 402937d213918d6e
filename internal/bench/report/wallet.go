package report

// Wallet holds the figures of the transfers that wallets sent.
type Wallet struct {
	// Completed wallets got the result that the checkers found. Failed ones got an error, another
	// result, or none before the end of the drain.
	Completed uint64 `json:"completed"`
	Failed    uint64 `json:"failed"`
	// Retried wallets repeated a call that returned client.ErrUnavailable.
	Retried uint64 `json:"retried"`
	// Errors describes the earliest failures.
	Errors []string `json:"errors,omitempty"`

	RequestsPerTransfer    float64 `json:"requests_per_transfer"`
	BytesPerTransfer       float64 `json:"bytes_per_transfer"`
	ConnectionsPerTransfer float64 `json:"connections_per_transfer"`
	// GatewayCPUPerTransfer is nil where the gateways' metrics addresses are unknown.
	GatewayCPUPerTransfer *float64 `json:"gateway_cpu_per_transfer_us,omitempty"`

	// Multiplexed states that up to WalletsPerConnection wallets shared each connection.
	Multiplexed          bool `json:"multiplexed"`
	WalletsPerConnection int  `json:"wallets_per_connection"`
	ProcessCount         int  `json:"processes"`
	// PeakConcurrent is the most wallets that ran at once. Of several shards, it is the sum of their peaks.
	PeakConcurrent int `json:"peak_concurrent"`

	// The totals behind the means.
	Requests          uint64   `json:"requests"`
	Bytes             uint64   `json:"bytes"`
	Connections       uint64   `json:"connections"`
	GatewayCPUSeconds *float64 `json:"gateway_cpu_s,omitempty"`
	// CPUSeconds is the CPU time of the wallets' own processes.
	CPUSeconds float64 `json:"cpu_s"`
}

// ComputeMeans sets the figures per transfer from the totals.
func (w *Wallet) ComputeMeans() {
	walletCount := float64(w.Completed + w.Failed)
	w.RequestsPerTransfer = Divide(float64(w.Requests), walletCount)
	w.BytesPerTransfer = Divide(float64(w.Bytes), walletCount)
	w.ConnectionsPerTransfer = Divide(float64(w.Connections), walletCount)
	if w.GatewayCPUSeconds != nil {
		w.GatewayCPUPerTransfer = new(Divide(*w.GatewayCPUSeconds*1e6, walletCount))
	}
}

func (w *Wallet) addShard(shard *Wallet) {
	w.Completed += shard.Completed
	w.Failed += shard.Failed
	w.Retried += shard.Retried
	w.Errors = append(w.Errors, shard.Errors...)
	w.ProcessCount += shard.ProcessCount
	w.PeakConcurrent += shard.PeakConcurrent
	w.Requests += shard.Requests
	w.Bytes += shard.Bytes
	w.Connections += shard.Connections
	w.CPUSeconds = Round(w.CPUSeconds + shard.CPUSeconds)
	w.ComputeMeans()
}

func (w *Wallet) addSummaryLines(addLine func(string, ...any), usesTLS bool) {
	addLine("wallets: %d completed, %d failed, %d retried; %d at once in %d processes, %d per connection, TLS %t; %.0f CPU s",
		w.Completed, w.Failed, w.Retried, w.PeakConcurrent, w.ProcessCount, w.WalletsPerConnection, usesTLS, w.CPUSeconds)
	addLine("per wallet: %.2f requests, %.0f bytes, %.2f connections",
		w.RequestsPerTransfer, w.BytesPerTransfer, w.ConnectionsPerTransfer)
	if w.GatewayCPUPerTransfer != nil {
		addLine("gateway CPU us/wallet: %.0f", *w.GatewayCPUPerTransfer)
	}
	for _, failure := range w.Errors[:min(len(w.Errors), maxPrintedViolations)] {
		addLine("failed wallet: %s", failure)
	}
}
