// Package keyderive derives Ed25519 keys from a seed (SLIP-10) or a mnemonic (BIP-39).
//
// A mnemonic and an account index must give the same key in every release and SDK. No error contains a seed or a word
// of a mnemonic.
package keyderive
