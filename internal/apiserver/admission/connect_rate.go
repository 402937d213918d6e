package admission

import (
	"net"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
)

const (
	// connectRatePerCore is above the rate at which a gateway's intake rate serves the new wallets of one address.
	connectRatePerCore = 1000
	// maxConnectDelay is below the SDKs' timeout of a handshake.
	maxConnectDelay = 2 * time.Second
)

type connectRateListener struct {
	net.Listener
	controller *Controller
}

// LimitConnectRate returns a listener whose connections obey Limits.AddressConnectRate and Limits.AddressIntakeRate.
// Above the first rate, a connection is not read until its turn, or is closed if that would take over maxConnectDelay.
func (c *Controller) LimitConnectRate(listener net.Listener) net.Listener {
	return connectRateListener{Listener: NewPacedListener(listener), controller: c}
}

func (l connectRateListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil || l.controller.chargeConnect(socket.(*pacedConnection)) {
			return socket, err
		}
		resetConnection(socket)
	}
}

// chargeConnect reports false if socket must be closed. A proxy's clients pay for its connections with their requests.
func (c *Controller) chargeConnect(socket *pacedConnection) bool {
	remoteAddress := socket.RemoteAddr().String()
	if c.limits.AddressConnectRate == 0 || caller.IsTrustedProxy(remoteAddress, c.limits.TrustedProxies) {
		return true
	}
	now := time.Now()
	reservation := c.getQuota(caller.ParseAddress(remoteAddress)).connects.ReserveN(now, 1)
	delay := reservation.DelayFrom(now)
	if delay == 0 {
		return true
	}
	c.refusals.WithLabelValues("connect_rate").Inc()
	if delay > maxConnectDelay {
		reservation.CancelAt(now)
		return false
	}
	socket.resumeTime.Store(new(now.Add(delay)))
	return true
}
