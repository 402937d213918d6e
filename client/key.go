package client

import (
	"crypto"

	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/protocol"
)

// LoadKey reads a key file of `proofrelay keys`. passphrase is ignored if the file is not encrypted.
func LoadKey(path, passphrase string) (protocol.PrivateKey, error) {
	return keyfile.Read(path, func() (string, error) { return passphrase, nil })
}

// LoadSigner is LoadKey for a key file or a signer file. A signer file names a program that will be run, so load only a
// file that you trust. The result is then an *externalsigner.Process, which the caller must close.
func LoadSigner(path, passphrase string) (crypto.Signer, error) {
	return keyfile.LoadSigner(path, func() (string, error) { return passphrase, nil })
}
