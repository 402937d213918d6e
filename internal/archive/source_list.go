package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A sourceList tries one source at a time, so a slow answer never multiplies requests. It first gives each source
// shortTimeout per request, and only then retries those that timed out with longTimeout. If that succeeds, the reader's
// own link is probably slow, so it starts with longTimeout for a while. A source that fails or is slow moves to the end
// of the list. One that only lacks a file keeps its position.
const (
	// maxRequestSize bounds one request, so that one timeout suits all of them.
	maxRequestSize   = 1 << 20
	slowRequestTime  = time.Second
	shortTimeout     = 3 * time.Second
	longTimeout      = 30 * time.Second
	slowLinkDuration = time.Minute
	// suspensionDuration applies only with ReaderOptions.SuspendsSilentSources.
	suspensionDuration = 2 * time.Minute
)

var errTimeout = errors.New("timed out")

type sourceList struct {
	mutex         sync.Mutex
	sources       []*Source
	slowLinkUntil time.Time
	// suspendedUntil is nil unless sources are suspended after longTimeout.
	suspendedUntil map[*Source]time.Time
}

func newSourceList(sources []Source, suspendsSilentSources bool) *sourceList {
	list := new(sourceList)
	if suspendsSilentSources {
		list.suspendedUntil = make(map[*Source]time.Time)
	}
	for _, source := range sources {
		list.sources = append(list.sources, &source)
	}
	return list
}

// listSources omits the suspended sources.
func (l *sourceList) listSources() (sources []Source) {
	l.mutex.Lock()
	all := slices.Clone(l.sources)
	l.mutex.Unlock()
	for _, source := range all {
		if !l.isSuspended(source) {
			sources = append(sources, *source)
		}
	}
	return sources
}

func (l *sourceList) isSuspended(source *Source) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Now().Before(l.suspendedUntil[source])
}

func (l *sourceList) suspendSource(source *Source) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.suspendedUntil != nil {
		l.suspendedUntil[source] = time.Now().Add(suspensionDuration)
	}
}

// unavailableError is the ErrUnavailable of sourceList.try. It does not unwrap to its causes, which concern single sources.
type unavailableError struct {
	subject string
	causes  []error
}

func (e *unavailableError) Error() string {
	reasons := make([]string, len(e.causes))
	for index, cause := range e.causes {
		reasons[index] = cause.Error()
	}
	return fmt.Sprintf("%s %s: %s", ErrUnavailable, e.subject, cmp.Or(strings.Join(reasons, "; "), "none is configured"))
}

func (e *unavailableError) Unwrap() error { return ErrUnavailable }

// requestError is a failure of Source.ReadRange, as opposed to invalid content.
type requestError struct{ error }

func (e requestError) Unwrap() error { return e.error }

// isFailedRequest reports whether err leaves open that the source has the file.
func isFailedRequest(err error) bool {
	_, hasFailed := errors.AsType[requestError](err)
	return hasFailed && !errors.Is(err, fs.ErrNotExist)
}

// HasEverySourceAnswered reports whether err is an ErrUnavailable for which each source lacked the data or sent invalid data.
func HasEverySourceAnswered(err error) bool {
	unavailable, isUnavailable := errors.AsType[*unavailableError](err)
	return isUnavailable && !slices.ContainsFunc(unavailable.causes, isFailedRequest)
}

// finalError ends sourceList.try with err, because no other source can change it.
type finalError struct{ err error }

func (e finalError) Error() string { return e.err.Error() }

// timedSource is a source during one attempt.
type timedSource struct {
	source  Source
	timeout time.Duration
	wasSlow atomic.Bool
}

// read is Source.ReadRange for any size. It allocates only as much as the source sends.
func (s *timedSource) read(ctx context.Context, name string, offset, size int64) (content []byte, err error) {
	for size > 0 {
		requestSize := min(size, maxRequestSize)
		part, err := s.readPart(ctx, name, offset, requestSize)
		if err != nil {
			return nil, err
		}
		if content == nil {
			content = part
		} else {
			content = append(content, part...)
		}
		if int64(len(part)) < requestSize {
			break
		}
		offset += requestSize
		size -= requestSize
	}
	return content, nil
}

func (s *timedSource) readPart(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, s.timeout, errTimeout)
	defer cancel()
	startedAt := time.Now()
	part, err := s.source.ReadRange(ctx, name, offset, size)
	if time.Since(startedAt) > slowRequestTime {
		s.wasSlow.Store(true)
	}
	if err != nil && errors.Is(context.Cause(ctx), errTimeout) {
		err = fmt.Errorf("%w after %s", errTimeout, s.timeout)
	}
	if err != nil {
		return nil, requestError{err}
	}
	return part, nil
}

// try calls attempt with one source after another until it succeeds. subject names the data in ErrUnavailable.
func (l *sourceList) try(ctx context.Context, subject string, attempt func(*timedSource) error) error {
	l.mutex.Lock()
	candidates := slices.Clone(l.sources)
	timeouts := []time.Duration{shortTimeout, longTimeout}
	if time.Now().Before(l.slowLinkUntil) {
		timeouts = timeouts[1:]
	}
	l.mutex.Unlock()
	unavailable := &unavailableError{subject: subject}
	for passIndex, timeout := range timeouts {
		var timedOut []*Source
		for _, source := range candidates {
			if l.isSuspended(source) {
				unavailable.causes = append(unavailable.causes, fmt.Errorf("%s: %w", *source, requestError{errTimeout}))
				continue
			}
			timed := &timedSource{source: *source, timeout: timeout}
			err := attempt(timed)
			if err != nil && ctx.Err() != nil {
				return context.Cause(ctx)
			}
			if final, isFinal := errors.AsType[finalError](err); isFinal {
				return final.err
			}
			l.recordAttempt(source, timed.wasSlow.Load() || err != nil && !errors.Is(err, fs.ErrNotExist), err == nil && passIndex > 0)
			switch {
			case err == nil:
				return nil
			case errors.Is(err, errTimeout) && timeout < longTimeout:
				timedOut = append(timedOut, source)
			default:
				if errors.Is(err, errTimeout) {
					l.suspendSource(source)
				}
				unavailable.causes = append(unavailable.causes, fmt.Errorf("%s: %w", *source, err))
			}
		}
		candidates = timedOut
	}
	return unavailable
}

func (l *sourceList) recordAttempt(source *Source, shouldDemote, isLinkSlow bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if shouldDemote {
		l.sources = append(slices.DeleteFunc(l.sources, func(other *Source) bool { return other == source }), source)
	}
	if isLinkSlow {
		l.slowLinkUntil = time.Now().Add(slowLinkDuration)
	}
}
