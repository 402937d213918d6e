package virtual

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"
)

// minRetransmissionTimeout is that of Linux. It doubles with each loss.
const minRetransmissionTimeout = 200 * time.Millisecond

// Network connects hosts with a delay and unlimited bandwidth.
type Network struct {
	getDelay func(sourceSite, destinationSite int) time.Duration

	// mutex guards all hosts, listeners and connections.
	mutex       sync.Mutex
	random      *rand.Rand
	hosts       map[netip.Addr]*Host
	lastAddress netip.Addr
}

// Host is a machine with one IP address.
type Host struct {
	Name    string
	Address netip.Addr

	network   *Network
	site      int
	listeners map[uint16]*listener
	lastPort  uint16
	// cutEndTimes has, by destination, the time until which this host's packets are lost.
	cutEndTimes      map[*Host]time.Time
	isolationEndTime time.Time
}

// NewNetwork returns a network whose one-way delays are getDelay plus a jitter of up to a quarter of that.
func NewNetwork(seed uint64, getDelay func(sourceSite, destinationSite int) time.Duration) *Network {
	return &Network{
		getDelay: getDelay, random: rand.New(rand.NewPCG(seed, 0)), hosts: make(map[netip.Addr]*Host),
		lastAddress: netip.MustParseAddr("198.18.0.0"), // RFC 2544 reserves this range for tests.
	}
}

// AddHost returns a host with the next address.
func (n *Network) AddHost(name string, site int) *Host {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.lastAddress = n.lastAddress.Next()
	host := &Host{
		Name: name, Address: n.lastAddress, network: n, site: site,
		listeners: make(map[uint16]*listener), cutEndTimes: make(map[*Host]time.Time),
	}
	n.hosts[host.Address] = host
	return host
}

// GetHostName returns the name of the host at address (IP:PORT), which must exist.
func (n *Network) GetHostName(address string) string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.hosts[netip.MustParseAddrPort(address).Addr()].Name
}

// CutLink drops the packets from h to destination for duration. The other direction is unaffected.
func (h *Host) CutLink(destination *Host, duration time.Duration) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.cutEndTimes[destination] = time.Now().Add(duration)
}

// Isolate drops all packets from and to h for duration.
func (h *Host) Isolate(duration time.Duration) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.isolationEndTime = time.Now().Add(duration)
}

// canReach requires Network.mutex.
func (h *Host) canReach(destination *Host, sendTime time.Time) bool {
	return !sendTime.Before(h.cutEndTimes[destination]) && !sendTime.Before(h.isolationEndTime) &&
		!sendTime.Before(destination.isolationEndTime)
}

// drawDelay requires Network.mutex.
func (h *Host) drawDelay(destination *Host) time.Duration {
	delay := h.network.getDelay(h.site, destination.site)
	return delay + time.Duration(h.network.random.Int64N(int64(delay/4)+1))
}

// computeTransmissionTime returns the time of the first transmission that is not lost, of a segment that is first
// sent at sendTime. A connection can thus stay silent for up to twice the duration of a cut. It requires Network.mutex.
func (h *Host) computeTransmissionTime(destination *Host, sendTime time.Time) time.Time {
	for timeout := minRetransmissionTimeout; !h.canReach(destination, sendTime); timeout *= 2 {
		sendTime = sendTime.Add(timeout)
	}
	return sendTime
}
