package signer

import "encoding/binary"

const (
	bindingVersion = 1
	bindingOffset  = slotCount * slotBytes
)

// binding follows the slots, and ties them to one file while a validator runs. It is zero or absent after a clean stop, so the
// data directory of a stopped validator can be moved, and on a file system without birth times.
type binding struct {
	Version uint8
	// BirthTime is that of the file, which no copy preserves.
	BirthTime uint64
	// Position is that of the latest record when the binding was written.
	Position Position
}

// findForeignBinding returns the binding in contents, which were read from path, if it is that of another file.
func findForeignBinding(contents []byte, path string) *binding {
	var stored binding
	_, err := binary.Decode(contents[min(bindingOffset, len(contents)):], binary.BigEndian, &stored)
	if err != nil || stored.Version != bindingVersion || stored.BirthTime == readBirthTime(path) {
		return nil
	}
	return &stored
}

// coversRecord is false if an older release has written latest since. Those replace the file, and keep the binding unread.
func (b *binding) coversRecord(latest *record) bool {
	return b != nil && (latest.isBound || latest.position == b.Position)
}

// bindFile declares the file current. Every later copy of it is foreign, until releaseBinding.
func (f *stateFile) bindFile() error {
	f.isCopy = false
	birthTime := readBirthTime(f.handle.Name())
	if birthTime == 0 {
		return f.writeBinding(binding{})
	}
	return f.writeBinding(binding{Version: bindingVersion, BirthTime: birthTime, Position: f.latest.position})
}

func (f *stateFile) releaseBinding() error {
	if f.isCopy {
		return nil
	}
	return f.writeBinding(binding{})
}

func (f *stateFile) writeBinding(next binding) error {
	encoded, err := binary.Append(nil, binary.BigEndian, next)
	if err != nil {
		return err
	}
	if _, err := f.handle.WriteAt(encoded, bindingOffset); err != nil {
		return err
	}
	return f.handle.Sync()
}
