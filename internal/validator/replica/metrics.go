package replica

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

// nearTimeoutWindow is the time before its timeout from which a packet counts as near it.
const nearTimeoutWindow = time.Minute

type metrics struct {
	proposal, execution, votes, commit telemetry.Stage

	rejectedProposals prometheus.Counter
	adoptedPreviews   prometheus.Counter
	adoptedBundles    prometheus.Counter
	transactions      *prometheus.CounterVec
	packets           *prometheus.CounterVec
	state             *stateCollector
}

func newMetrics(options Options) *metrics {
	factory := promauto.With(options.Registerer)
	m := &metrics{
		proposal:  telemetry.NewStage(options.Registerer, "proposal"),
		execution: telemetry.NewStage(options.Registerer, "execution"),
		votes:     telemetry.NewStage(options.Registerer, "votes"),
		commit:    telemetry.NewStage(options.Registerer, "commit"),
		rejectedProposals: factory.NewCounter(prometheus.CounterOpts{
			Name: "proofrelay_rejected_proposals_total",
			Help: "Proposals that were invalid or omitted pooled transfers, or whose bodies did not arrive in time.",
		}),
		adoptedPreviews: factory.NewCounter(prometheus.CounterOpts{
			Name: "proofrelay_adopted_previews_total",
			Help: "Proposals that were executed ahead, from the proposer's preview.",
		}),
		adoptedBundles: factory.NewCounter(prometheus.CounterOpts{
			Name: "proofrelay_adopted_bundles_total",
			Help: "Bundles of others' proposals that were executed before the slot.",
		}),
		transactions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "proofrelay_finalized_transactions_total", Help: "User transactions in finalized blocks.",
		}, []string{"outcome"}),
		packets: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "proofrelay_finalized_packets_total",
			Help: "Packets that finalized blocks sent, credited or settled.",
		}, []string{"outcome"}),
		state: &stateCollector{tip: options.Tip, genesis: options.Genesis, now: options.Now},
	}
	options.Registerer.MustRegister(m.state)
	return m
}

func (m *metrics) recordBlock(block *ledger.Block, result *ledger.Result, commitTime time.Time) {
	m.transactions.WithLabelValues("executed").Add(float64(result.Counts.Transactions))
	m.transactions.WithLabelValues("skipped").Add(float64(len(result.Skipped)))
	m.packets.WithLabelValues("sent").Add(float64(result.Counts.SentPackets))
	m.packets.WithLabelValues("credited").Add(float64(result.Counts.CreditedPackets))
	m.packets.WithLabelValues("acknowledged").Add(float64(result.Counts.AcknowledgedPackets))
	m.packets.WithLabelValues("refunded").Add(float64(result.Counts.RefundedPackets))
	for _, relay := range block.Relays {
		if header := relay.Header(); header != nil && header.Height() == result.State.Client().LatestHeight() {
			m.state.clientHeader.Store(observeHeader(header.CommitTime(), commitTime))
		}
	}
}

// stateCollector derives gauges from the latest published state at each scrape.
type stateCollector struct {
	tip     *chain.Tip
	genesis genesis.View
	now     func() time.Time
	// latestCommit is set before the tip has a block.
	latestCommit atomic.Pointer[commitObservation]
	// clientHeader is when the counterparty finalized the light client's latest header. It is nil
	// while the light client has none.
	clientHeader atomic.Pointer[commitObservation]
}

// Describe sends nothing, because there are no gauges before the state is loaded.
func (*stateCollector) Describe(chan<- *prometheus.Desc) {}

func (c *stateCollector) Collect(output chan<- prometheus.Metric) {
	latest := c.tip.Latest()
	if latest == nil {
		return
	}
	gauges := gaugeWriter(output)
	client := latest.State.Client()
	gauges.writeGauge("ready", "1 at the tip of a ledger that advances.", convertBool(c.tip.CheckHealth() == nil), nil)
	gauges.writeGauge("synced", "1 if the validator answers queries, also on a halted ledger.",
		convertBool(c.tip.IsReady()), nil)
	gauges.writeGauge("height", "Latest finalized height.", float64(latest.Height), nil)
	gauges.writeGauge("block_age_seconds", "Time since the latest height was finalized.",
		c.getBlockAge(latest).Seconds(), nil)
	gauges.writeGauge("accounts", "Accounts with a nonzero balance.", float64(latest.State.AccountCount()), nil)
	gauges.writeGauge("light_client_height", "Latest verified counterparty height.", float64(client.LatestHeight()),
		nil)
	gauges.writeGauge("light_client_frozen", "1 if the light client is frozen.", convertBool(client.IsFrozen()), nil)
	voucherPrefix := protocol.FormatVoucherDenom(c.genesis.Counterparty.ID, "")
	for _, supply := range latest.State.ListSupplies() {
		if labels := (prometheus.Labels{"denom": supply.Denom}); !strings.HasPrefix(supply.Denom, voucherPrefix) {
			gauges.writeGauge("escrowed_units", "Escrowed base units of a native denom.", supply.Escrowed.Float64(),
				labels)
		} else {
			gauges.writeGauge("voucher_supply_units", "Outstanding base units of a voucher denom.",
				supply.Total.Float64(), labels)
		}
	}
	c.collectBacklog(gauges, latest.State)
	collectVersions(gauges, latest.State)
	collectDenoms(gauges, latest.State)
}

func collectDenoms(gauges gaugeWriter, state *ledger.State) {
	for _, denom := range state.DescribeDenoms() {
		gauges.writeGauge("denom_paused", "1 if governance has paused the denom.", convertBool(denom.Paused),
			prometheus.Labels{"denom": denom.Name})
		writeLimit := func(direction string, limit protocol.Amount, remaining *protocol.Amount) {
			labels := prometheus.Labels{"denom": denom.Name, "direction": direction}
			if !limit.IsZero() {
				gauges.writeGauge("flow_limit_units", "Net base units that may flow within a window.", limit.Float64(), labels)
			}
			if remaining != nil {
				gauges.writeGauge("flow_remaining_units", "What remains of that limit for the next block.", remaining.Float64(), labels)
			}
		}
		writeLimit("out", denom.FlowLimit.MaxOutflow, denom.RemainingOutflow)
		writeLimit("in", denom.FlowLimit.MaxInflow, denom.RemainingInflow)
	}
}

func collectVersions(gauges gaugeWriter, state *ledger.State) {
	upgrade, _ := state.ScheduledUpgrade()
	gauges.writeGauge("protocol_version", "Protocol version of the next block.", float64(state.Version()), nil)
	gauges.writeGauge("supported_protocol_version", "Highest version of this release.",
		float64(protocol.LatestVersion), nil)
	gauges.writeGauge("scheduled_protocol_version", "Version of the scheduled upgrade, or 0.",
		float64(upgrade.Version), nil)
	gauges.writeGauge("scheduled_upgrade_height", "First height of that version, or 0.",
		float64(upgrade.ActivationHeight), nil)
}

// getBlockAge is negative before the genesis time.
func (c *stateCollector) getBlockAge(latest *chain.PublishedBlock) time.Duration {
	if latest.Height == 0 {
		return c.now().Sub(latest.Time)
	}
	return c.latestCommit.Load().getAge(c.now())
}

func (c *stateCollector) collectBacklog(gauges gaugeWriter, state *ledger.State) {
	var headerAge time.Duration
	header := c.clientHeader.Load()
	if header != nil {
		headerAge = header.getAge(c.now())
	}
	backlog := state.MeasureBacklog(headerAge, nearTimeoutWindow)
	// Relayers carry a header only when a packet needs one, so an idle ledger has no lag.
	headerLag := backlog.Age
	if header != nil {
		headerLag = min(headerAge, backlog.Age)
	}
	gauges.writeGauge("backlog_packets", "Outgoing packets that wait for a relayer.", float64(backlog.PacketCount), nil)
	gauges.writeGauge("declined_packets", "Outgoing packets that the counterparty declined, until their timeout.",
		float64(backlog.DeclinedCount), nil)
	gauges.writeGauge("backlog_age_seconds", "Longest wait of a packet for a relayer: blocks times the block interval.",
		backlog.Age.Seconds(), nil)
	gauges.writeGauge("packets_near_timeout", "Backlog packets within a minute of their timeout, or past it.",
		float64(backlog.NearTimeoutCount), nil)
	gauges.writeGauge("header_lag_seconds", "Time for which unsettled packets have waited for a newer counterparty header.", headerLag.Seconds(), nil)
}

type gaugeWriter chan<- prometheus.Metric

func (w gaugeWriter) writeGauge(name, help string, value float64, labels prometheus.Labels) {
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc("proofrelay_"+name, help, nil, labels),
		prometheus.GaugeValue, value)
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
