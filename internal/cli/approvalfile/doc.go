// Package approvalfile reads and writes approval files.
//
// An approval file holds the signature of one member of a k-of-n account on a transaction, or of one validator on
// a proposal. Each signer writes a separate file, so that signers need no connection to each other.
package approvalfile
