// Path times what an engineer waits for on Fernhill: the first breakpoint, a stack of ten services, and steps.
//
// It first measures what the machine's primitives cost, and prints the limit that those set beside each of lull's figures.
// It checks every answer, and fails on a wrong one.
//
//	go run ./bench/path [--fleet near,far] [--lull BINARY]
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"lull.example/lull/bench/stage"
	"lull.example/lull/internal/fleettest"
)

var shapes = map[string]stage.Shape{"near": stage.Near, "far": stage.Far}

func main() {
	log.SetFlags(0)
	log.SetPrefix("path: ")
	var o stage.Options
	o.AddFlags()
	fleets := flag.String("fleet", "near,far", "the `kinds` of fleet, with commas")
	hosts := flag.Int("hosts", 0, "how many agents run services (default: 3, or 5 if far)")
	repeats := flag.Int("repeats", 12, "how many times to measure each wait; its 99th percentile needs 100")
	age := flag.Duration("age", settleTime, "the fleet's age at its first breakpoint; after a minute, its builds have been prepared")
	flag.Parse()
	if flag.NArg() > 0 || *repeats < 1 {
		log.Fatal("give at least one repeat, and no arguments: see -h")
	}
	for kind := range strings.SplitSeq(*fleets, ",") {
		shape, isKnown := shapes[kind]
		if !isKnown {
			log.Fatalf("a fleet is near or far, not %q", kind)
		}
		o.Shape = shape
		o.Hosts = cmp.Or(*hosts, shape.Hosts)
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		err := run(ctx, kind, o, *repeats, *age)
		stop()
		if err != nil {
			log.Fatal(err)
		}
	}
}

func run(ctx context.Context, kind string, o stage.Options, repeats int, age time.Duration) error {
	return stage.Run(ctx, o, func(s *stage.Stage) error {
		e := &engineer{ctx: ctx, stage: s, times: samples{}}
		began := fleettest.Now()
		e.work(repeats, age)
		if e.err != nil {
			return e.err
		}
		verdict, err := s.Judge(ctx, began, fleettest.Now())
		if err != nil {
			return err
		}
		costs, err := measurePrimitives(ctx, s.Fernhill, o.Size)
		if err != nil {
			return err
		}
		report(kind, e.times, costs, limitsOf(costs, o.Shape, e.times.median(request)))
		fmt.Printf("checker: clean: %v; worst skew %.1f ms; largest jump %.1f ms %.300q\n\n", verdict.Clean, verdict.WorstSkew, verdict.Jumps.Max, verdict.Problems)
		if !verdict.Clean {
			return stage.ErrNoticed
		}
		return nil
	})
}

func report(kind string, times samples, costs primitives, limits []limit) {
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%s, in ms\tlimit\tmedian\tp99\tcount\n", kind)
	for _, l := range limits {
		spread := fleettest.SpreadOf(times[l.wait])
		fmt.Fprintf(w, "%s\t%.1f\t%.1f\t%.1f\t%d\n", l.wait, l.ms, spread.Median, spread.P99, len(times[l.wait]))
	}
	w.Flush()
	fmt.Println(costs)
}
