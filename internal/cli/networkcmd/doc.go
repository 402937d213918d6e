// Package networkcmd implements the commands that set up a network: genesis writes the files of a new one, network
// maintains a network file, devnet runs a network on this machine, and demo shows transfers on a temporary devnet.
package networkcmd
