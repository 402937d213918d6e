// Package netconfig reads, validates and writes network.toml, and imports checkpoints into it. It sends no request.
//
// The network ID, the validator sets, the checkpoints and the gateway keys in that file are the root of a client's trust.
// Its URLs are not trusted. Validation refuses a repeated URL or key, because one party would then count twice in a quorum.
package netconfig
