package parallel

import "runtime"

// usesFrame is never true. The compiler cannot know that, so GrowStack has its frame but does not clear it.
var usesFrame bool

// GrowStack gives a new goroutine the 16 KiB of stack that a signature check or a TLS write needs. The runtime would
// otherwise double the stack up to three times inside those calls, and adjust each of their frames every time.
//
//go:noinline
func GrowStack() {
	if usesFrame {
		var frame [9 << 10]byte
		runtime.KeepAlive(&frame)
	}
}
