// Interfaces times the command line, the prompt, an editor and the page on any program, and Delve beside them. The page needs Chromium.
//
// The program must keep reaching a function by itself. For each interface it is started afresh, and
// stopped there again and again. The first time of each action, which loads what it needs, is reported apart.
//
//	go run ./bench/interfaces --function NAME [--lull BINARY] [--delve BINARY] -- PROGRAM [ARGS]
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"strings"
	"sync"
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
	// pageThinkTime is that for the page, which draws at most five stops a second.
	pageThinkTime = 250 * time.Millisecond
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

// errPartOfStep says that an interface shows the stack and its variables unasked.
var errPartOfStep = errors.New("it is a part of each step")

// A session is what an interface is opened with. The interface ends with the context.
type session struct {
	ctx      context.Context
	lull     fleettest.Client
	delve    string
	function string
	ending   *sync.WaitGroup
}

func (s session) atEnd(tidy func()) {
	s.ending.Go(func() {
		<-s.ctx.Done()
		tidy()
	})
}

type frontEnd struct {
	name      string
	open      func(session) (user, error)
	thinkTime time.Duration
	isDelve   bool
}

var frontEnds = []frontEnd{
	{"command line", openCommandLine, thinkTime, false},
	{"prompt", openPrompt, thinkTime, false},
	{"editor", openEditor, thinkTime, false},
	{"page", openPage, pageThinkTime, false},
	{"Delve's prompt", openDelvesPrompt, thinkTime, true},
	{"Delve's editor", openDelvesEditor, thinkTime, true},
}

func main() {
	log.SetFlags(0)
	log.SetPrefix("interfaces: ")
	var s session
	flag.StringVar(&s.lull.Binary, "lull", "", "the full path of the lull `binary` to measure (default: build this checkout's)")
	flag.StringVar(&s.delve, "delve", "", "the `binary` of Delve, if that is to be measured too")
	only := flag.String("only", "", "measure only the interfaces whose names have this `text`")
	flag.StringVar(&s.function, "function", "", "the `name` of the function to stop in")
	repeats := flag.Int("repeats", 100, "how many stops, after the first")
	flag.Parse()
	if s.function == "" || flag.NArg() == 0 || *repeats < 1 {
		log.Fatal("give a --function, a program and at least one repeat: see -h")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, s, *only, *repeats)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, s session, only string, repeats int) error {
	folder, err := os.MkdirTemp("", "lull-bench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	if s.lull.Binary == "" {
		s.lull.Binary, err = fleettest.BuildLull(ctx, folder)
		if err != nil {
			return err
		}
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "in ms\t\tfirst\tmedian\tp99")
	for _, each := range frontEnds {
		if each.isDelve && s.delve == "" || !strings.Contains(each.name, only) {
			continue
		}
		times, err := measure(ctx, s, repeats, each)
		if err != nil {
			return fmt.Errorf("%s: %w", each.name, err)
		}
		report(table, each.name, times)
	}
	return table.Flush()
}

// startFleet runs the program under lull until the session ends.
func (s *session) startFleet() error {
	folder, err := fleettest.TempDir()
	if err != nil {
		return err
	}
	fleet, err := fleettest.Start(s.ctx, fleettest.Config{Lull: s.lull.Binary, Dir: folder, Hosts: 1})
	if err != nil {
		return errors.Join(err, os.RemoveAll(folder))
	}
	s.lull = fleet.Client
	s.atEnd(func() {
		fleet.Close()
		_ = os.RemoveAll(folder) // it is a temporary one
	})
	_, err = fleet.Hosts[0].Launch(group, group, flag.Args()...)
	if err == nil {
		_, err = fleet.Until(s.ctx, func(s api.Status) bool { return len(s.Processes) > 0 })
	}
	return err
}

func measure(ctx context.Context, s session, repeats int, front frontEnd) (map[action][]float64, error) {
	ctx, cancel := context.WithCancel(ctx)
	s.ctx, s.ending = ctx, new(sync.WaitGroup)
	defer s.ending.Wait()
	defer cancel()
	if !front.isDelve {
		err := s.startFleet()
		if err != nil {
			return nil, err
		}
	}
	do, err := front.open(s)
	if err != nil {
		return nil, err
	}
	script, times := []action{setBreakpoint}, map[action][]float64{}
	for range 1 + repeats {
		script = append(script, runToStop, look, stepOver, look, stepInto, stepOut)
	}
	for _, next := range script {
		time.Sleep(front.thinkTime)
		began := time.Now()
		err := do(next)
		if errors.Is(err, errPartOfStep) {
			continue
		}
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
		if times[each] == nil {
			continue
		}
		later := fleettest.SpreadOf(times[each][1:])
		fmt.Fprintf(table, "\t%s\t%.1f\t%.1f\t%.1f\n", each, times[each][0], later.Median, later.P99)
	}
}
