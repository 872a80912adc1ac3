// Fernhill plans, runs and checks the sample fleet.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
)

// A command declares its flags, and returns what to do once they are parsed.
type command func(*flag.FlagSet) func(context.Context) error

var commands = []struct {
	name, summary string
	declare       command
}{
	{"build", "build a large program for each group, for `plan --real-size`", buildCommand},
	{"plan", "write the fleet file for a size and some hosts", planCommand},
	{"run", "run a fleet file's processes, with no debugger", runCommand},
	{"surge", "add members to a group of a running fleet", surgeCommand},
	{"wait", "return once the fleet has started", waitCommand},
	{"check", "judge a run from its record", checkCommand},
	{"postgres", "create a PostgreSQL cluster if need be, and become its server", postgresCommand},
}

func main() {
	log.SetFlags(0)
	log.SetPrefix("fernhill: ")
	for _, c := range commands {
		if len(os.Args) < 2 || os.Args[1] != c.name {
			continue
		}
		flags := flag.NewFlagSet("fernhill "+c.name, flag.ExitOnError)
		run := c.declare(flags)
		_ = flags.Parse(os.Args[2:]) // exits on an error
		if flags.NArg() > 0 {
			log.Fatalf("unexpected argument %q: see `fernhill %s -h`", flags.Arg(0), c.name)
		}
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		err := run(ctx)
		stop()
		if err != nil {
			log.Fatal(err)
		}
		return
	}
	fmt.Fprintln(os.Stderr, "Usage: fernhill COMMAND [FLAGS]")
	for _, c := range commands {
		fmt.Fprintf(os.Stderr, "  %-9s %s\n", c.name, c.summary)
	}
	os.Exit(2)
}
