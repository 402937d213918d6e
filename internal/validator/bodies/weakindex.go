package bodies

import (
	"runtime"
	"sync"
	"weak"

	"github.com/proofrelay/proofrelay/protocol"
)

// weakIndex maps references to prepared bodies without retaining them. An entry is deleted after
// its body is garbage collected. The zero value is empty.
type weakIndex[Body any] struct {
	mutex   sync.Mutex
	entries map[protocol.BodyReference]weakEntry[Body]
}

type weakEntry[Body any] struct {
	body         weak.Pointer[Body]
	verification Verification
	// isPooled is false if only a proposal or an announcement has named the body.
	isPooled bool
}

// findBody returns the body with the given reference, or nil.
func (w *weakIndex[Body]) findBody(reference protocol.BodyReference) (*Body, Verification) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	entry := w.entries[reference]
	return entry.body.Value(), entry.verification
}

// addVerified indexes a body that needs no further verification.
func (w *weakIndex[Body]) addVerified(reference protocol.BodyReference, body *Body) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.setEntry(reference, body, weakEntry[Body]{isPooled: true})
}

// markPooled requires that the caller retains the indexed body.
func (w *weakIndex[Body]) markPooled(reference protocol.BodyReference) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	entry := w.entries[reference]
	entry.isPooled = true
	w.entries[reference] = entry
}

func (w *weakIndex[Body]) isPooled(reference protocol.BodyReference) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	entry := w.entries[reference]
	return entry.isPooled && entry.body.Value() != nil
}

// addIfAbsent returns the indexed body if there is one. Otherwise it indexes body with verification.
func (w *weakIndex[Body]) addIfAbsent(
	reference protocol.BodyReference, body *Body, verification Verification,
) (*Body, Verification) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if existing := w.entries[reference].body.Value(); existing != nil {
		body = existing
	} else {
		w.setEntry(reference, body, weakEntry[Body]{verification: verification})
	}
	return body, w.entries[reference].verification
}

// setEntry requires w.mutex.
func (w *weakIndex[Body]) setEntry(reference protocol.BodyReference, body *Body, entry weakEntry[Body]) {
	if w.entries == nil {
		w.entries = make(map[protocol.BodyReference]weakEntry[Body])
	}
	entry.body = weak.Make(body)
	if w.entries[reference].body != entry.body {
		runtime.AddCleanup(body, w.deleteIfCollected, reference)
	}
	w.entries[reference] = entry
}

func (w *weakIndex[Body]) deleteIfCollected(reference protocol.BodyReference) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.entries[reference].body.Value() == nil {
		delete(w.entries, reference)
	}
}
