package walletsocket

import (
	"bytes"
	"crypto/tls"
	"net"
	"reflect"
	"unsafe"
)

// tlsBufferOffsets locates the input buffers of a tls.Conn. Both keep the size of their largest message, which is 1.5 kB
// after the handshake and can be 16 kB later, and crypto/tls has no method that frees them. A field that another
// version of Go lacks is skipped, which costs only memory and fails a test.
var tlsBufferOffsets = findBufferOffsets("rawInput", "hand")

func findBufferOffsets(fieldNames ...string) (offsets []uintptr) {
	for _, name := range fieldNames {
		field, isFound := reflect.TypeFor[tls.Conn]().FieldByName(name)
		if isFound && len(field.Index) == 1 && field.Type == reflect.TypeFor[bytes.Buffer]() {
			offsets = append(offsets, field.Offset)
		}
	}
	return offsets
}

// releaseTLSBuffers frees the input buffers of connection that are empty, if it is a *tls.Conn. Only the reader uses
// them, so it must be the caller, and the handshake must be complete.
func releaseTLSBuffers(connection net.Conn) {
	encrypted, isTLS := connection.(*tls.Conn)
	if !isTLS {
		return
	}
	for _, offset := range tlsBufferOffsets {
		if buffer := (*bytes.Buffer)(unsafe.Add(unsafe.Pointer(encrypted), offset)); buffer.Len() == 0 {
			*buffer = bytes.Buffer{}
		}
	}
}
