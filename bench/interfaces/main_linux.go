// Interfaces times the command line, the prompt and an editor on any program.
//
// The program must keep reaching a function by itself. For each interface it is started afresh, and
// stopped there again and again. The first time of each action, which loads what it needs, is reported apart.
//
//	go run ./bench/interfaces --function NAME [--lull BINARY] -- PROGRAM [ARGS]
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"syscall"
	"text/tabwriter"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

const (
	group = "subject"
	// thinkTime is between two actions.
	thinkTime = 30 * time.Millisecond
)

// An action is something that a user does through any interface.
type action string

const (
	setBreakpoint action = "break"
	runToStop     action = "run to a stop" // which takes as long as the program likes, and so is not timed
	look          action = "stack and locals"
	stepOver      action = "next"
	stepInto      action = "step"
	stepOut       action = "stepout"
)

// A user does an action, and returns when it has been answered.
type user func(action) error

// A session is what an interface is opened with. The interface ends with the context.
type session struct {
	ctx      context.Context
	lull     fleettest.Client
	function string
}

var interfaces = []struct {
	name string
	open func(session) (user, error)
}{{"command line", openCommandLine}, {"prompt", openPrompt}, {"editor", openEditor}}

func main() {
	log.SetFlags(0)
	log.SetPrefix("interfaces: ")
	lull := flag.String("lull", "", "the full path of the lull `binary` to measure (default: build this checkout's)")
	function := flag.String("function", "", "the `name` of the function to stop in")
	repeats := flag.Int("repeats", 100, "how many stops, after the first")
	flag.Parse()
	if *function == "" || flag.NArg() == 0 || *repeats < 1 {
		log.Fatal("give a --function, a program and at least one repeat: see -h")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, *lull, *function, *repeats)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, lull, function string, repeats int) error {
	folder, err := os.MkdirTemp("", "lull-bench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	if lull == "" {
		lull, err = fleettest.BuildLull(ctx, folder)
		if err != nil {
			return err
		}
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "in ms\t\tfirst\tmedian\tp99")
	for _, each := range interfaces {
		times, err := measure(ctx, lull, function, repeats, each.open)
		if err != nil {
			return fmt.Errorf("%s: %w", each.name, err)
		}
		report(table, each.name, times)
	}
	return table.Flush()
}

func measure(ctx context.Context, lull, function string, repeats int, open func(session) (user, error)) (map[action][]float64, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	folder, err := fleettest.TempDir()
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(folder)
	fleet, err := fleettest.Start(ctx, fleettest.Config{Lull: lull, Dir: folder, Hosts: 1})
	if err != nil {
		return nil, err
	}
	defer fleet.Close()
	_, err = fleet.Hosts[0].Launch(group, group, flag.Args()...)
	if err == nil {
		_, err = fleet.Until(ctx, func(s api.Status) bool { return len(s.Processes) > 0 })
	}
	if err != nil {
		return nil, err
	}
	do, err := open(session{ctx, fleet.Client, function})
	if err != nil {
		return nil, err
	}
	script, times := []action{setBreakpoint}, map[action][]float64{}
	for range 1 + repeats {
		script = append(script, runToStop, look, stepOver, look, stepInto, stepOut)
	}
	for _, next := range script {
		time.Sleep(thinkTime)
		began := time.Now()
		err := do(next)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", next, err)
		}
		times[next] = append(times[next], time.Since(began).Seconds()*1000)
	}
	return times, nil
}

func report(table io.Writer, name string, times map[action][]float64) {
	fmt.Fprintf(table, "%s\t%s\t%.1f\t\t\n", name, setBreakpoint, times[setBreakpoint][0])
	for _, each := range []action{look, stepOver, stepInto, stepOut} {
		later := fleettest.SpreadOf(times[each][1:])
		fmt.Fprintf(table, "\t%s\t%.1f\t%.1f\t%.1f\n", each, times[each][0], later.Median, later.P99)
	}
}
