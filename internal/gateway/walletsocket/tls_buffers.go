package walletsocket

import (
	"bytes"
	"crypto/tls"
	"net"
	"reflect"
	"sync"
	"unsafe"
)

// The input buffers of a tls.Conn keep the size of their largest message, which is 1.5 kB after the handshake and can be
// 16 kB later, and crypto/tls has no method that frees them. This file replaces the empty ones by zero values, which
// behave the same, under the mutex with which crypto/tls guards them. If another version of Go lacks one of those
// private fields, or changes its type, nothing is freed. That costs only memory, and fails a test.

// tlsInputLayout holds offsets within a tls.Conn.
type tlsInputLayout struct {
	mutexOffset   uintptr
	bufferOffsets [2]uintptr
}

// tlsInput is nil if tls.Conn has other fields than expected.
var tlsInput = findInputLayout(reflect.TypeFor[tls.Conn]())

func findInputLayout(connectionType reflect.Type) *tlsInputLayout {
	mutexOffset, hasMutex := findFieldOffset[sync.Mutex](connectionType, "in", "Mutex")
	recordOffset, hasRecordBuffer := findFieldOffset[bytes.Buffer](connectionType, "rawInput")
	handshakeOffset, hasHandshakeBuffer := findFieldOffset[bytes.Buffer](connectionType, "hand")
	if !hasMutex || !hasRecordBuffer || !hasHandshakeBuffer {
		return nil
	}
	return &tlsInputLayout{mutexOffset: mutexOffset, bufferOffsets: [2]uintptr{recordOffset, handshakeOffset}}
}

// findFieldOffset follows fieldNames through nested structs, but through no pointer, to a field of type T.
func findFieldOffset[T any](container reflect.Type, fieldNames ...string) (offset uintptr, isFound bool) {
	for _, name := range fieldNames {
		if container.Kind() != reflect.Struct {
			return 0, false
		}
		field, hasField := container.FieldByName(name)
		if !hasField || len(field.Index) != 1 {
			return 0, false
		}
		offset += field.Offset
		container = field.Type
	}
	return offset, container == reflect.TypeFor[T]()
}

// releaseTLSBuffers frees the input buffers of connection that are empty, if it is a *tls.Conn. It waits for a running Read.
func releaseTLSBuffers(connection net.Conn) {
	encrypted, isTLS := connection.(*tls.Conn)
	if !isTLS || tlsInput == nil {
		return
	}
	mutex := (*sync.Mutex)(unsafe.Add(unsafe.Pointer(encrypted), tlsInput.mutexOffset))
	mutex.Lock()
	defer mutex.Unlock()
	for _, offset := range tlsInput.bufferOffsets {
		if buffer := (*bytes.Buffer)(unsafe.Add(unsafe.Pointer(encrypted), offset)); buffer.Len() == 0 {
			*buffer = bytes.Buffer{}
		}
	}
}
