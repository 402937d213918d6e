package approvalfile

import (
	"encoding/hex"
	"fmt"
	"io"
	"slices"

	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/protocol"
)

const approvalFormatVersion = 1

// approval is the file with one key's signature of a proposal or of a k-of-n transaction. The signed
// bytes name the network. It holds no secret.
type approval struct {
	Version   int                `toml:"version"`
	PublicKey protocol.PublicKey `toml:"public_key" required:"true"`
	Signature string             `toml:"signature"  required:"true"`
}

// Validate implements tomlfile.Document.
func (a *approval) Validate() error { return tomlfile.CheckVersion(a.Version, approvalFormatVersion) }

// Save writes signed to an approval file at path.
func Save(path string, signed protocol.Approval) error {
	signature := hex.EncodeToString(signed.Signature[:])
	return tomlfile.Save(path, &approval{Version: approvalFormatVersion, PublicKey: signed.PublicKey, Signature: signature})
}

// LoadAll returns one verified signature of message per key.
func LoadAll(paths []string, message []byte) (approvals []protocol.Approval, _ error) {
	for _, path := range paths {
		var loaded approval
		if err := tomlfile.Load(path, &loaded); err != nil {
			return nil, err
		}
		signature, err := hex.DecodeString(loaded.Signature)
		if err != nil || len(signature) != protocol.SignatureSize {
			return nil, fmt.Errorf("%s: signature is not %d hexadecimal digits", path, 2*protocol.SignatureSize)
		}
		if !loaded.PublicKey.Verify(message, protocol.Signature(signature)) {
			return nil, fmt.Errorf("%s: %w", path, protocol.Rejectf(protocol.CodeUnauthorized, "public_key", loaded.PublicKey,
				"signed other contents, or for another network"))
		}
		if !slices.Contains(ListSigners(approvals), loaded.PublicKey) {
			approvals = append(approvals, protocol.Approval{PublicKey: loaded.PublicKey, Signature: protocol.Signature(signature)})
		}
	}
	return approvals, nil
}

// ListSigners returns the public key of each approval, in the same order.
func ListSigners(approvals []protocol.Approval) []protocol.PublicKey {
	signers := make([]protocol.PublicKey, len(approvals))
	for index, signed := range approvals {
		signers[index] = signed.PublicKey
	}
	return signers
}

// WriteSigners writes one report line for each signer.
func WriteSigners(output io.Writer, signers []protocol.PublicKey) {
	for _, signer := range signers {
		fmt.Fprintf(output, "signed by\t%s\n", signer)
	}
}
