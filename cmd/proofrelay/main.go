// Command proofrelay runs every role of a proofrelay network and its client commands.
package main

import (
	"os"

	"github.com/proofrelay/proofrelay/internal/cli"
)

func main() { os.Exit(cli.Run(os.Args[1:])) }
