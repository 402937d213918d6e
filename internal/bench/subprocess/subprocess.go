// Package subprocess runs a subcommand of the current executable, and exchanges typed messages with it
// over its standard input and output. The child ends when its input closes, so it cannot outlive its parent.
package subprocess

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"
)

// Stream sends messages of type S and receives messages of type R, each in order.
type Stream[S, R any] struct {
	decoder *gob.Decoder

	mutex   sync.Mutex
	changed sync.Cond
	queue   []S
	// isDue is set once queue must be written.
	isDue, isClosed bool
}

// NewStream returns a stream over input and output. The caller must Close it.
func NewStream[S, R any](input io.Reader, output io.WriteCloser) *Stream[S, R] {
	stream := &Stream[S, R]{decoder: gob.NewDecoder(input)}
	stream.changed.L = &stream.mutex
	go stream.writeMessages(output)
	return stream
}

// Send queues message. It never blocks, so a slow peer cannot turn an open loop into a closed one.
func (s *Stream[S, R]) Send(message S) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue = append(s.queue, message)
	s.isDue = true
	s.changed.Signal()
}

// Queue adds message to those that the next Send or Flush writes. One write for many messages saves both processes a
// system call and a thread's wake-up for each.
func (s *Stream[S, R]) Queue(message S) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue = append(s.queue, message)
}

// Flush starts to write the queued messages, if there are any.
func (s *Stream[S, R]) Flush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) > 0 {
		s.isDue = true
		s.changed.Signal()
	}
}

// Close closes the output once the queued messages are written.
func (s *Stream[S, R]) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.changed.Signal()
}

func (s *Stream[S, R]) takeQueue() []S {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for !s.isDue && !s.isClosed {
		s.changed.Wait()
	}
	messages := s.queue
	s.queue = nil
	s.isDue = false
	return messages
}

// writeMessages drops a write error, because it means that the peer has exited, which also ends Receive.
func (s *Stream[S, R]) writeMessages(output io.WriteCloser) {
	defer output.Close()
	encoder := gob.NewEncoder(output)
	for {
		if messages := s.takeQueue(); len(messages) == 0 || encoder.Encode(messages) != nil {
			return
		}
	}
}

// Receive calls handle for each message until the peer closes its output.
func (s *Stream[S, R]) Receive(handle func(message *R)) error {
	for {
		var messages []R
		if err := s.decoder.Decode(&messages); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for index := range messages {
			handle(&messages[index])
		}
	}
}

// Child is a running subcommand.
type Child[S, R any] struct {
	*Stream[S, R]
	command *exec.Cmd
}

// Start starts subcommand with the KEY=VALUE entries of environment as defaults.
func Start[S, R any](subcommand string, environment ...string) (*Child[S, R], error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.Command(executable, subcommand)
	command.Env = slices.Concat(environment, command.Environ())
	command.Stderr = os.Stderr
	// Ctrl-C must reach only the parent, which would otherwise report the child's exit as a failure. A process group
	// would suffice for that, but Linux can divide CPU time among sessions (sched_autogroup_enabled). Each devnet process
	// has its own, so the harness's checkers and all wallets together would get no more than one gateway.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	return &Child[S, R]{Stream: NewStream[S, R](output, input), command: command}, nil
}

// Wait calls handle for each message until the child exits, and returns its CPU time.
func (c *Child[S, R]) Wait(handle func(message *R)) (cpuTime time.Duration, err error) {
	receiveErr := c.Receive(handle)
	c.Close()
	if err := errors.Join(receiveErr, c.command.Wait()); err != nil {
		return 0, fmt.Errorf("%s process %d: %w", c.command.Args[1], c.command.Process.Pid, err)
	}
	return c.command.ProcessState.UserTime() + c.command.ProcessState.SystemTime(), nil
}
