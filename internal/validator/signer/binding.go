package signer

import (
	"bytes"
	"encoding/binary"
)

// A binding follows the slots, and ties them to one file while a validator runs. It is bindingVersion and the file's birth
// time, which no copy preserves. It is zeros or absent after a clean stop, so the data directory of a stopped validator can
// be moved, and on a file system without birth times. Older releases ignore it.
const (
	bindingVersion = 1
	bindingOffset  = slotCount * slotBytes
	bindingBytes   = 1 + 8
)

func computeBinding(path string) []byte {
	birthTime := readBirthTime(path)
	if birthTime == 0 {
		return make([]byte, bindingBytes)
	}
	return binary.BigEndian.AppendUint64([]byte{bindingVersion}, birthTime)
}

// hasForeignBinding reports whether contents, which were read from path, are a copy of a file that was in use.
func hasForeignBinding(contents []byte, path string) bool {
	stored := contents[min(bindingOffset, len(contents)):]
	return len(stored) == bindingBytes && stored[0] == bindingVersion && !bytes.Equal(stored, computeBinding(path))
}

// bindFile declares the file current. Every later copy of it is foreign, until releaseBinding.
func (f *stateFile) bindFile() error {
	f.isCopy = false
	return f.writeBinding(computeBinding(f.handle.Name()))
}

func (f *stateFile) releaseBinding() error {
	if f.isCopy {
		return nil
	}
	return f.writeBinding(make([]byte, bindingBytes))
}

func (f *stateFile) writeBinding(binding []byte) error {
	if _, err := f.handle.WriteAt(binding, bindingOffset); err != nil {
		return err
	}
	return f.handle.Sync()
}
