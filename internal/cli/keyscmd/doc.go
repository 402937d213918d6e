// Package keyscmd implements "proofrelay keys", which generates, imports, derives and shows keys and addresses.
//
// These commands send no request to a ledger, and never overwrite an existing file.
package keyscmd
