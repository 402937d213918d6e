// Command proofrelay-bench applies load, faults and misbehaving relayers to a proofrelay network,
// checks every outcome and reports the figures.
package main

import (
	"os"

	"github.com/proofrelay/proofrelay/internal/bench/command"
)

func main() { os.Exit(command.Run(os.Args[1:])) }
