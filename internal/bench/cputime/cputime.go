// Package cputime measures and profiles the CPU time of the processes of a run.
package cputime

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"syscall"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

// GetOwn returns the user and system time of this process.
func GetOwn() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Profiler writes one CPU profile per process, in the format of `go tool pprof`. The zero value writes none.
type Profiler struct {
	Directory string
	// Duration is the length of each profile, from the start of the load.
	Duration time.Duration
}

// ProfileOwn profiles this process, at most until ctx ends.
func (p Profiler) ProfileOwn(ctx context.Context, processName string, startTime time.Time) error {
	return p.writeProfile(ctx, processName, startTime, func(output io.Writer) error {
		if err := pprof.StartCPUProfile(output); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		_ = poll.Sleep(ctx, time.Until(startTime.Add(p.Duration))) // A shorter profile is valid too.
		return nil
	})
}

// ProfileServer downloads the profile of the process that serves metrics at address.
func (p Profiler) ProfileServer(ctx context.Context, processName, address string, startTime time.Time) error {
	return p.writeProfile(ctx, processName, startTime, func(output io.Writer) error {
		url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", address, max(math.Floor(p.Duration.Seconds()), 1))
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if err != nil {
			return err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s answered with status %d", url, response.StatusCode)
		}
		_, err = io.Copy(output, response.Body)
		return err
	})
}

// writeProfile leaves no file after an error.
func (p Profiler) writeProfile(ctx context.Context, processName string, startTime time.Time, record func(io.Writer) error) error {
	if p.Directory == "" {
		return nil
	}
	if err := errors.Join(os.MkdirAll(p.Directory, 0o755), poll.Sleep(ctx, time.Until(startTime))); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(p.Directory, strings.ReplaceAll(processName, "/", "-")+".pprof"))
	if err != nil {
		return err
	}
	if err := errors.Join(record(file), file.Close()); err != nil {
		return errors.Join(fmt.Errorf("CPU profile of %s: %w", processName, err), os.Remove(file.Name()))
	}
	return nil
}
