//go:build cgo

package main

import (
	"encoding/asn1"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/miekg/pkcs11"

	"github.com/proofrelay/proofrelay/protocol"
)

// CKK_EC_EDWARDS and CKM_EDDSA of PKCS#11 3.0, which package pkcs11 predates.
const (
	keyTypeEdwards = 0x40
	mechanismEdDSA = 0x1057
)

// maxSessionCount bounds how many signatures are in progress at a time.
const maxSessionCount = 8

var errLoginRefused = errors.New("the token refused the PIN")

type tokenOptions struct {
	modulePath, tokenLabel, keyLabel, pin string
}

// tokenKey is a key pair in a token. A session runs one operation at a time, so sessions holds the idle ones.
type tokenKey struct {
	module     *pkcs11.Ctx
	sessions   chan pkcs11.SessionHandle
	privateKey pkcs11.ObjectHandle
	publicKey  protocol.PublicKey
	// logIn is set for a key with CKA_ALWAYS_AUTHENTICATE, and authenticates the signature that session has begun.
	logIn func(session pkcs11.SessionHandle) error
}

func openTokenKey(options tokenOptions) (*tokenKey, error) {
	key := &tokenKey{module: pkcs11.New(options.modulePath), sessions: make(chan pkcs11.SessionHandle, maxSessionCount)}
	if key.module == nil {
		return nil, fmt.Errorf("--module %s is not a loadable PKCS#11 library", options.modulePath)
	}
	err := key.module.Initialize()
	if err == nil {
		err = key.openSessions(options.tokenLabel)
	}
	if err == nil {
		err = key.findKeyPair(options)
	}
	if err != nil {
		key.closeModule()
		return nil, err
	}
	return key, nil
}

func (k *tokenKey) closeModule() {
	_ = k.module.Finalize()
	k.module.Destroy()
}

func (k *tokenKey) openSessions(tokenLabel string) error {
	slots, err := k.module.GetSlotList(true)
	if err != nil {
		return fmt.Errorf("list slots: %w", err)
	}
	for _, slot := range slots {
		if token, err := k.module.GetTokenInfo(slot); err != nil || token.Label != tokenLabel {
			continue
		}
		for range min(maxSessionCount, runtime.GOMAXPROCS(0)) {
			session, err := k.module.OpenSession(slot, pkcs11.CKF_SERIAL_SESSION)
			if err != nil && len(k.sessions) == 0 {
				return fmt.Errorf("open session: %w", err)
			}
			if err == nil { // A token may allow fewer sessions.
				k.sessions <- session
			}
		}
		return nil
	}
	return fmt.Errorf("no token has the label %q", tokenLabel)
}

// findKeyPair also logs in, which applies to all sessions.
func (k *tokenKey) findKeyPair(options tokenOptions) (err error) {
	session := <-k.sessions
	defer func() { k.sessions <- session }()
	err = k.module.Login(session, pkcs11.CKU_USER, options.pin)
	if code, _ := errors.AsType[pkcs11.Error](err); code >= pkcs11.CKR_PIN_INCORRECT && code <= pkcs11.CKR_PIN_LOCKED {
		return fmt.Errorf("%w: %w", errLoginRefused, err)
	}
	if err != nil {
		return fmt.Errorf("log in: %w", err)
	}
	if k.privateKey, err = k.findObject(session, pkcs11.CKO_PRIVATE_KEY, options.keyLabel); err != nil {
		return fmt.Errorf("find private key: %w", err)
	}
	if k.needsLoginPerSignature(session) {
		k.logIn = k.buildContextLogin(options.pin)
	}
	publicKey, err := k.findObject(session, pkcs11.CKO_PUBLIC_KEY, options.keyLabel)
	if err != nil {
		return fmt.Errorf("find public key: %w", err)
	}
	attributes, err := k.module.GetAttributeValue(session, publicKey, []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_EC_POINT, nil)})
	if err != nil {
		return fmt.Errorf("read public key: %w", err)
	}
	// PKCS#11 3.0 wraps the point in a DER octet string, and 3.1 does not.
	point := attributes[0].Value
	if len(point) != protocol.PublicKeySize {
		_, err = asn1.Unmarshal(attributes[0].Value, &point)
	}
	if err != nil || len(point) != protocol.PublicKeySize {
		return fmt.Errorf("key %q is not an Ed25519 key", options.keyLabel)
	}
	k.publicKey = protocol.PublicKey(point)
	return nil
}

// needsLoginPerSignature reads CKA_ALWAYS_AUTHENTICATE. A token that lacks the feature may fail to read it.
func (k *tokenKey) needsLoginPerSignature(session pkcs11.SessionHandle) bool {
	attributes, err := k.module.GetAttributeValue(session, k.privateKey, []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_ALWAYS_AUTHENTICATE, nil)})
	return err == nil && slices.ContainsFunc(attributes[0].Value, func(value byte) bool { return value != 0 })
}

// buildContextLogin returns a function that runs one login at a time, and none after a failure. After a change of the PIN,
// concurrent logins would otherwise lock the token.
func (k *tokenKey) buildContextLogin(pin string) func(pkcs11.SessionHandle) error {
	var mutex sync.Mutex
	var failure error
	return func(session pkcs11.SessionHandle) error {
		mutex.Lock()
		defer mutex.Unlock()
		if failure == nil {
			failure = k.module.Login(session, pkcs11.CKU_CONTEXT_SPECIFIC, pin)
		}
		return failure
	}
}

func (k *tokenKey) findObject(session pkcs11.SessionHandle, class uint, label string) (pkcs11.ObjectHandle, error) {
	template := []*pkcs11.Attribute{
		pkcs11.NewAttribute(pkcs11.CKA_CLASS, class),
		pkcs11.NewAttribute(pkcs11.CKA_KEY_TYPE, keyTypeEdwards),
		pkcs11.NewAttribute(pkcs11.CKA_LABEL, label),
	}
	if err := k.module.FindObjectsInit(session, template); err != nil {
		return 0, err
	}
	objects, _, err := k.module.FindObjects(session, 2)
	if err = errors.Join(err, k.module.FindObjectsFinal(session)); err != nil {
		return 0, err
	}
	if len(objects) != 1 {
		return 0, fmt.Errorf("%d Edwards keys have the label %q, expected 1", len(objects), label)
	}
	return objects[0], nil
}

func (k *tokenKey) signBytes(signedBytes []byte) ([]byte, error) {
	session := <-k.sessions
	defer func() { k.sessions <- session }()
	if err := k.module.SignInit(session, []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanismEdDSA, nil)}, k.privateKey); err != nil {
		return nil, fmt.Errorf("start signature: %w", err)
	}
	if k.logIn != nil {
		if err := k.logIn(session); err != nil {
			return nil, fmt.Errorf("log in for the signature: %w", err)
		}
	}
	return k.module.Sign(session, signedBytes)
}
