package report

// Keys of RoleCPU.
const (
	RoleWallets    = "wallets"
	RoleGateways   = "gateways"
	RoleValidators = "validators"
	RoleRelayers   = "relayers"
	RoleHarness    = "harness"
)

// RoleCPU holds the CPU time of all processes of each role, from the start of the load to the end of the drain.
type RoleCPU struct {
	Seconds map[string]float64 `json:"total_s" keys:"cpu_role"`
	// PerTransfer divides Seconds by the offered transfers.
	PerTransfer map[string]float64 `json:"per_transfer_us" keys:"cpu_role"`
}

// ComputeMeans sets c.PerTransfer.
func (c *RoleCPU) ComputeMeans(transferCount uint64) {
	c.PerTransfer = make(map[string]float64)
	for role, seconds := range c.Seconds {
		c.PerTransfer[role] = Divide(seconds*1e6, float64(transferCount))
	}
}
