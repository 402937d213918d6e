package eventloop

import (
	"errors"
	"maps"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// The loop sleeps between polls, so that one wake-up of a thread serves several connections. It sleeps for
	// intervalPerConnection times their number, up to maxBatchInterval, and not at all below minBatchedConnections,
	// since a few clients gain nothing from it.
	intervalPerConnection = 4 * time.Microsecond
	maxBatchInterval      = 6 * time.Millisecond
	minBatchedConnections = 256
	maxBatchLength        = 256
	// tasksPerWorker messages take about a millisecond.
	tasksPerWorker = 32

	readEvents = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET
)

// loop delivers the events of an edge-triggered epoll instance to its connections.
//
// Every system call on a connection is nonblocking and raw. An ordinary one would wake the runtime's monitor thread,
// which then polls every 20 µs.
type loop struct {
	workers workerPool
	// epoll belongs to the goroutine of run, which closes it under the mutex.
	epoll int
	// alarm is a second epoll instance, in Go's poller, on which an idle loop waits. It holds epoll as a one-shot event.
	// If Go's poller held epoll itself, each event would wake a thread even during batchInterval.
	alarm *os.File

	// mutex may be taken with a connection's mutex held, but not the reverse.
	mutex       sync.Mutex
	connections map[int32]*conn
	isClosed    bool
}

func startLoop() (*loop, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	alarm, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_create1", err), unix.Close(epoll))
	}
	if err := errors.Join(unix.SetNonblock(alarm, true), controlEpoll(alarm, unix.EPOLL_CTL_ADD, epoll, unix.EPOLLONESHOT)); err != nil {
		return nil, errors.Join(err, unix.Close(epoll), unix.Close(alarm))
	}
	l := &loop{epoll: epoll, alarm: os.NewFile(uintptr(alarm), "epoll"), connections: map[int32]*conn{}}
	go l.run()
	return l, nil
}

func controlEpoll(epoll, operation, descriptor int, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(epoll, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)}))
}

// pollEvents does not block.
func pollEvents(epoll int, events []unix.EpollEvent) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return events[:count]
}

func (l *loop) run() {
	defer l.releaseResources()
	alarm, _ := l.alarm.SyscallConn() // It fails only for a nil file.
	buffer := make([]unix.EpollEvent, maxBatchLength)
	var events []unix.EpollEvent
	var isArmed bool
	pollOrArmAlarm := func(descriptor uintptr) (hasEvents bool) {
		if isArmed {
			pollEvents(int(descriptor), buffer[:1]) // Consuming the alarm disables it.
		}
		events = pollEvents(l.epoll, buffer)
		if isArmed = len(events) == 0; isArmed {
			_ = controlEpoll(int(descriptor), unix.EPOLL_CTL_MOD, l.epoll, unix.EPOLLIN|unix.EPOLLONESHOT) // Both are open.
		}
		return len(events) > 0
	}
	for alarm.Read(pollOrArmAlarm) == nil {
		tasks, connectionCount := l.deliverEvents(events)
		batch := &taskBatch{tasks: tasks}
		if connectionCount < minBatchedConnections || len(events) == maxBatchLength {
			batch.startRemaining(&l.workers)
			runtime.Gosched()
			continue
		}
		for range (len(tasks) + tasksPerWorker - 1) / tasksPerWorker {
			l.workers.startTask(batch.runTasks)
		}
		time.Sleep(min(time.Duration(connectionCount)*intervalPerConnection, maxBatchInterval))
		// A task that blocks delays the others by one interval at most.
		batch.startRemaining(&l.workers)
	}
}

// deliverEvents returns the tasks of the parked connections that have input. It may give a closed connection's event to
// the next one with its descriptor, which then finds no input.
func (l *loop) deliverEvents(events []unix.EpollEvent) (tasks []func(), connectionCount int) {
	var targets [maxBatchLength]*conn
	l.mutex.Lock()
	for index, event := range events {
		targets[index] = l.connections[event.Fd]
	}
	connectionCount = len(l.connections)
	l.mutex.Unlock()
	tasks = make([]func(), 0, len(events))
	for index, event := range events {
		if targets[index] == nil {
			continue
		}
		if resume := targets[index].handleEvents(event.Events); resume != nil {
			tasks = append(tasks, resume)
		}
	}
	return tasks, connectionCount
}

// setEvents registers c, or changes its events. It needs the mutex of c.
func (l *loop) setEvents(c *conn, events uint32) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return net.ErrClosed
	}
	operation := unix.EPOLL_CTL_MOD
	if c.events == 0 {
		operation = unix.EPOLL_CTL_ADD
	}
	err := controlEpoll(l.epoll, operation, c.descriptor, events)
	if err == nil {
		l.connections[int32(c.descriptor)] = c
		c.events = events
	}
	return err
}

// removeConnection needs the mutex of c. Closing the descriptor ends its events only if it has no duplicate.
func (l *loop) removeConnection(c *conn, hasDuplicate bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.connections, int32(c.descriptor))
	if hasDuplicate && !l.isClosed {
		_ = controlEpoll(l.epoll, unix.EPOLL_CTL_DEL, c.descriptor, 0) // It fails if c was never registered.
	}
}

// releaseResources closes the registered connections. The others fail when they first have to wait.
func (l *loop) releaseResources() {
	l.mutex.Lock()
	l.isClosed = true
	_ = unix.Close(l.epoll)
	connections := slices.Collect(maps.Values(l.connections))
	l.mutex.Unlock()
	for _, c := range connections {
		c.closeUnlessDetached()
	}
	l.workers.close()
}
