package client

import (
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/protocol"
)

// LoadKey reads a key file of `proofrelay keys`. passphrase is ignored if the file is not encrypted.
func LoadKey(path, passphrase string) (protocol.PrivateKey, error) {
	return keyfile.Read(path, func() (string, error) { return passphrase, nil })
}
