package externalsigner

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"time"
)

// exitTimeout is how long a signer has to exit after the end of its input, before it is killed.
const exitTimeout = time.Second

// child is one run of a signer's command. Its pipes have deadlines, so neither it nor a process that has inherited
// them can block a call beyond the timeout.
type child struct {
	command *exec.Cmd
	// exited receives the result of command.Wait.
	exited        <-chan error
	input, output *os.File
	lines         *bufio.Scanner
	timeout       time.Duration
	// stopWatching ends the watch that closes the pipes on Process.Close.
	stopWatching func() bool
}

// startChild runs the command of config. Once ctx ends, every read and write fails.
func startChild(ctx context.Context, config *Config) (*child, error) {
	childInput, input, inputErr := os.Pipe()
	output, childOutput, outputErr := os.Pipe()
	defer childInput.Close()
	defer childOutput.Close()
	command := exec.Command(config.Command[0], config.Command[1:]...)
	command.Dir, command.Env = config.Directory, config.Environment
	command.Stdin, command.Stdout, command.Stderr = childInput, childOutput, os.Stderr
	closePipes := func() { _, _ = input.Close(), output.Close() }
	var exited <-chan error
	err := cmp.Or(inputErr, outputErr)
	if err == nil {
		exited, err = startCommand(command)
	}
	if err != nil {
		closePipes()
		return nil, err
	}
	return &child{
		command: command, exited: exited, input: input, output: output, lines: newLineScanner(output, maxResponseSize),
		timeout: cmp.Or(config.Timeout, DefaultTimeout), stopWatching: context.AfterFunc(ctx, closePipes),
	}, nil
}

// startCommand starts command on a thread that lives as long as the new process, because the parent-death signal is
// sent when that thread ends. It returns the channel of the result of Wait.
func startCommand(command *exec.Cmd) (<-chan error, error) {
	command.SysProcAttr = buildProcessAttributes()
	started, exited := make(chan error), make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		if started <- err; err == nil {
			exited <- command.Wait()
		}
	}()
	return exited, <-started
}

// exchangeLines sends question, unless it is nil, and decodes the next line into answer.
func (c *child) exchangeLines(question, answer any) error {
	deadline := time.Now().Add(c.timeout)
	err := errors.Join(c.input.SetWriteDeadline(deadline), c.output.SetReadDeadline(deadline))
	if err == nil && question != nil {
		err = json.NewEncoder(c.input).Encode(question)
	}
	if err == nil {
		c.lines.Scan()
		err = c.lines.Err()
	}
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return fmt.Errorf("no answer within the timeout of %s", c.timeout)
	case errors.Is(err, bufio.ErrTooLong):
		return fmt.Errorf("its answer exceeds %d bytes", maxResponseSize)
	case err != nil:
		return fmt.Errorf("it stopped before its answer: %w", err)
	case len(c.lines.Bytes()) == 0:
		return fmt.Errorf("it stopped before its answer: %w", io.ErrUnexpectedEOF)
	}
	// The error of Unmarshal can quote the line, which may hold a secret if the command is not a signer.
	if json.Unmarshal(c.lines.Bytes(), answer) != nil {
		return errors.New("its answer is not a JSON object of the signer protocol")
	}
	return nil
}

// stop ends the process, and returns the error of an exit status other than 0.
func (c *child) stop() error {
	c.stopWatching()
	_, _ = c.input.Close(), c.output.Close()
	timer := time.AfterFunc(exitTimeout, func() { _ = c.command.Process.Kill() })
	defer timer.Stop()
	return <-c.exited
}
