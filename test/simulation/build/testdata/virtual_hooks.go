package virtual

import (
	"context"
	"net"
	"runtime"
	"time"
)

func init() {
	setCurrentProcess = func(process *Process) { runtime.SetVirtualProcess(process) }
	net.VirtualDial = func(ctx context.Context, deadline time.Time, address string) (net.Conn, error) {
		return runtime.GetVirtualProcess().(*Process).Dial(ctx, deadline, address)
	}
	net.VirtualListen = func(address string) (net.Listener, error) {
		return runtime.GetVirtualProcess().(*Process).Listen(address)
	}
}
