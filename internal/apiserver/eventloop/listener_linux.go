package eventloop

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

type listener struct {
	// socket is the listening socket, which is readable while a connection waits.
	socket *conn
}

// AdoptListener replaces original, if it is a *net.TCPListener, by a listener whose connections are each a Conn.
// Closing that listener also closes those that are not detached.
func AdoptListener(original net.Listener) (net.Listener, error) {
	tcp, isTCP := original.(*net.TCPListener)
	if !isTCP {
		return original, nil
	}
	descriptor, err := duplicateDescriptor(tcp)
	if err != nil {
		return nil, fmt.Errorf("adopt the listener on %s: %w", tcp.Addr(), err)
	}
	events, err := startLoop()
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	adopted := &listener{socket: newConn(events, descriptor, tcp.Addr(), nil)}
	// Accepted sockets inherit the option.
	if err := errors.Join(unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1), tcp.Close()); err != nil {
		return nil, errors.Join(err, adopted.Close())
	}
	return adopted, nil
}

func duplicateDescriptor(tcp *net.TCPListener) (duplicate int, err error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, errors.Join(controlErr, err)
}

func (l *listener) Accept() (net.Conn, error) {
	s := l.socket
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		if err := s.waitForInput(new(time.Time)); err != nil {
			return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: s.localAddress, Err: err}
		}
		var peer unix.RawSockaddrAny
		peerSize := uint32(unix.SizeofSockaddrAny)
		descriptor, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(s.descriptor),
			uintptr(unsafe.Pointer(&peer)), uintptr(unsafe.Pointer(&peerSize)), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		switch errno {
		case 0:
			return newConn(s.loop, int(descriptor), s.localAddress, convertAddress(&peer)), nil
		case unix.EAGAIN:
			s.isReadable = false
		case unix.EINTR, unix.ECONNABORTED:
		default:
			return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: s.localAddress, Err: os.NewSyscallError("accept4", errno)}
		}
	}
}

func convertAddress(peer *unix.RawSockaddrAny) net.Addr {
	// Both families have the port at the same offset, in network byte order.
	ipv4 := (*unix.RawSockaddrInet4)(unsafe.Pointer(peer))
	port := binary.BigEndian.Uint16(binary.NativeEndian.AppendUint16(nil, ipv4.Port))
	address := netip.AddrFrom4(ipv4.Addr)
	if peer.Addr.Family == unix.AF_INET6 {
		address = netip.AddrFrom16((*unix.RawSockaddrInet6)(unsafe.Pointer(peer)).Addr).Unmap()
	}
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(address, port))
}

func (l *listener) Addr() net.Addr { return l.socket.localAddress }

func (l *listener) Close() error {
	_ = l.socket.loop.alarm.Close() // It fails only if it is repeated.
	return l.socket.Close()
}
