package keyfile

import (
	"context"
	"crypto"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/externalsigner"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
)

// WriteSigner asks the external signer that command starts for its public key, and creates its signer file at path.
func WriteSigner(ctx context.Context, path string, command []string, timeout time.Duration) (err error) {
	contents := document{Version: FormatVersion, Command: command, Timeout: tomlfile.Duration{Duration: timeout}}
	if contents.PublicKey, err = externalsigner.QueryPublicKey(ctx, contents.buildSignerConfig(path)); err != nil {
		return err
	}
	text, err := json.MarshalIndent(contents, "", "  ")
	if err != nil {
		return err
	}
	return createFile(path, text)
}

// LoadSigner is Read for a key file or a signer file. For the latter it returns an *externalsigner.Process.
func LoadSigner(path string, getPassphrase func() (string, error)) (crypto.Signer, error) {
	contents, err := readDocument(path)
	if err != nil {
		return nil, err
	}
	signer, err := contents.buildSigner(path, getPassphrase)
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	return signer, nil
}

func (d document) buildSigner(path string, getPassphrase func() (string, error)) (crypto.Signer, error) {
	if d.Command != nil {
		return externalsigner.NewProcess(d.buildSignerConfig(path), d.PublicKey)
	}
	key, err := d.decodeKey(getPassphrase)
	return key.Signer(), err
}

// buildSignerConfig runs the command in the directory of path, so that relative paths in it do not depend on the caller's.
func (d document) buildSignerConfig(path string) externalsigner.Config {
	isPassphrase := func(variable string) bool { return strings.HasPrefix(variable, PassphraseVariable+"=") }
	return externalsigner.Config{
		Command: d.Command, Directory: filepath.Dir(path), Environment: slices.DeleteFunc(os.Environ(), isPassphrase), Timeout: d.Timeout.Duration,
	}
}
