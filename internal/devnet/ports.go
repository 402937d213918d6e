package devnet

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

// ReservePorts searches below the kernel's ephemeral range, in which any outbound connection could
// take the port of a validator that is restarting.
const (
	ephemeralRangePath    = "/proc/sys/net/ipv4/ip_local_port_range"
	defaultEphemeralStart = 32768
	firstUnprivilegedPort = 1024
	reservablePortCount   = 4768
	reserveAttemptCount   = 200
)

// computeFirstReservablePort takes the contents of ephemeralRangePath. It assumes Linux's default
// range if they are empty, as on other systems, or leave no room below.
func computeFirstReservablePort(ephemeralRange string) int {
	var ephemeralStart int
	if _, err := fmt.Sscan(ephemeralRange, &ephemeralStart); err != nil || ephemeralStart < firstUnprivilegedPort+reservablePortCount {
		ephemeralStart = defaultEphemeralStart
	}
	return min(ephemeralStart, defaultEphemeralStart) - reservablePortCount
}

// ReservePorts finds count consecutive free TCP ports on the loopback interface. Until release is
// called or this program exits, no other call in any program returns one of them: the reservation
// holds the UDP ports of the same numbers.
func ReservePorts(count int) (basePort int, release func(), err error) {
	if count < 1 || count > reservablePortCount {
		return 0, nil, fmt.Errorf("port count is %d, expected 1 to %d", count, reservablePortCount)
	}
	ephemeralRange, _ := os.ReadFile(ephemeralRangePath) // Only Linux has it.
	firstReservablePort := computeFirstReservablePort(string(ephemeralRange))
	for range reserveAttemptCount {
		basePort = firstReservablePort + rand.IntN(reservablePortCount-count+1)
		if release, err = reserveRange(basePort, count); err == nil {
			return basePort, release, nil
		}
	}
	return 0, nil, fmt.Errorf("found no range of %d free ports: %w", count, err)
}

func reserveRange(basePort, count int) (release func(), err error) {
	var reservations []io.Closer
	release = func() {
		for _, reservation := range reservations {
			_ = reservation.Close()
		}
	}
	for port := basePort; port < basePort+count; port++ {
		reservation, err := reservePort(net.JoinHostPort(loopbackHost, strconv.Itoa(port)))
		if err != nil {
			release()
			return nil, err
		}
		reservations = append(reservations, reservation)
	}
	return release, nil
}

func reservePort(address string) (io.Closer, error) {
	reservation, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		_ = reservation.Close()
		return nil, err
	}
	_ = listener.Close()
	return reservation, nil
}
