package protocol

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
)

var (
	// ErrSignerRefused means that an external signer's policy refused one message. It comes with a *Rejection.
	ErrSignerRefused = errors.New("the signer refused")
	// ErrSignerUnavailable means that an external signer did not start, timed out, crashed or gave an invalid answer.
	ErrSignerUnavailable = errors.New("the signer is unavailable")
)

// Signer returns k as a crypto.Signer.
func (k PrivateKey) Signer() crypto.Signer { return ed25519.PrivateKey(k.key) }

// GetSignerKey returns the public key of signer, which must be an Ed25519 key.
func GetSignerKey(signer crypto.Signer) (PublicKey, error) {
	publicKey, ok := signer.Public().(ed25519.PublicKey)
	if !ok || len(publicKey) != PublicKeySize {
		return PublicKey{}, fmt.Errorf("signer has a public key of type %T, expected a crypto/ed25519.PublicKey", signer.Public())
	}
	return PublicKey(publicKey), nil
}

// SignMessage returns signer's key and its signature of message. It verifies the signature, so a faulty
// or misconfigured device fails here and not as a rejection by the ledger.
func SignMessage(signer crypto.Signer, message []byte) (Approval, error) {
	publicKey, err := GetSignerKey(signer)
	if err != nil {
		return Approval{}, err
	}
	signature, err := signer.Sign(rand.Reader, message, crypto.Hash(0))
	if err != nil {
		return Approval{}, fmt.Errorf("signer %s: %w", publicKey, err)
	}
	if len(signature) != SignatureSize || !publicKey.Verify(message, Signature(signature)) {
		return Approval{}, errors.New("signer " + publicKey.String() + " did not return a valid pure Ed25519 signature")
	}
	return Approval{PublicKey: publicKey, Signature: Signature(signature)}, nil
}
