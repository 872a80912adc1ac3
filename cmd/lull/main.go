// Lull is a debugger for fleets of Go services. It stops them all at a
// breakpoint, shows the stack across services, and erases the pause from their
// clocks.
package main

import (
	"os"

	"lull.example/lull/internal/front/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:], os.Stdin, os.Stdout, os.Stderr)) }
