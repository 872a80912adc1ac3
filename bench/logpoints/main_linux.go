// Logpoints floods a fleet's logpoints, and checks each listed hit against what the services did. It works with any release of lull.
//
//	go run ./bench/logpoints --rate 100000
//	go run ./bench/logpoints --rate 1000 --logpoints 100 --users 10
//	go run ./bench/logpoints --rate 100000 --faults --lull /path/to/lull
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/signal"
	"slices"

	"lull.example/lull/internal/fleettest"
)

func main() {
	var t trial
	flag.StringVar(&t.lull, "lull", "", "the binary to measure; by default this checkout's")
	flag.StringVar(&t.dir, "dir", "", "a folder for the fleet's disks; by default one in memory")
	flag.IntVar(&t.hosts, "hosts", 2, "hosts, each with one service")
	flag.IntVar(&t.rate, "rate", 100_000, "passes a second, in all services together")
	flag.IntVar(&t.seconds, "seconds", 10, "for how long")
	flag.IntVar(&t.logpoints, "logpoints", 1, "logpoints, which are spread over up to ten lines")
	flag.IntVar(&t.captures, "captures", 0, "captures, likewise")
	flag.IntVar(&t.users, "users", 1, "users, who own them in turn")
	flag.StringVar(&t.role, "role", "debug", "their role; the replies to the role snapshot are masked")
	flag.BoolVar(&t.follows, "follow", false, "check what `hits --follow` prints during the flood, in place of a list after it")
	flag.BoolVar(&t.faults, "faults", false, "kill each agent and then the leader, over and over")
	flag.Parse()
	if err := run(t); err != nil {
		log.Fatal(err)
	}
}

func run(t trial) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if t.dir == "" {
		t.dir, err = fleettest.TempDir()
	} else {
		t.dir, err = os.MkdirTemp(t.dir, "fleet")
	}
	if err != nil {
		return err
	}
	defer os.RemoveAll(t.dir)
	r, err := t.run(ctx)
	if err != nil {
		return err
	}
	seconds := r.real.Seconds()
	fmt.Printf("%d hits in %.2f s: %d have their values, %d are unread, %d undecided, %d missing, %d repeated, %d wrong, %d out of order; `breakpoints` counts %d\n",
		r.expected, seconds, r.read, r.unread, r.undecided, r.missing(), r.repeated, r.wrong, r.disordered, r.counted)
	fmt.Printf("a pass took %.2f µs; the last hit was counted %.2f s after the flood; listing took %.2f s more; %d kills\n",
		r.passTime.Seconds()*1e6, r.settling.Seconds(), r.listing.Seconds(), r.kills)
	for _, part := range slices.Sorted(maps.Keys(r.cpu)) {
		fmt.Printf("%s: %.3f cores, %.2f µs a hit\n", part, r.cpu[part].Seconds()/seconds, r.cpu[part].Seconds()*1e6/float64(r.expected))
	}
	fmt.Printf("clock rate %.3f; %.0f hits/s with values\n", r.clockRate, float64(r.read)/seconds)
	if r.repeated+r.wrong > 0 {
		return fmt.Errorf("some hits are wrong, such as %s", r.firstWrong)
	}
	return nil
}
