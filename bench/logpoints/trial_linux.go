package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/fleettest"
)

type trial struct {
	lull, dir, role                                  string
	hosts, rate, seconds, logpoints, captures, users int
	follows, faults                                  bool

	fleet    *fleettest.Fleet
	first    fleettest.Client // the user who lists the hits
	services []string         // their addresses
}

type result struct {
	*tally
	counted, kills                    int
	real, passTime, settling, listing time.Duration
	clockRate                         float64
	cpu                               map[string]time.Duration // during the flood, and until its last hit was counted
}

// patience bounds each wait for hits that may never come.
const patience = 30 * time.Second

func (t *trial) run(ctx context.Context) (r result, err error) {
	if err = t.start(ctx); t.fleet != nil {
		defer t.fleet.Close()
	}
	if err != nil {
		return r, err
	}
	r.tally = newTally(min(10, t.logpoints+t.captures))
	if err := t.arm(ctx, r.tally); err != nil {
		return r, err
	}
	followed := new(lineCounter)
	stopFollowing := func() {}
	if t.follows {
		following, stop := context.WithCancel(ctx)
		defer stop()
		cmd := t.first.Command(following, "hits", "--follow", "--json")
		if cmd.Stdout = followed; cmd.Start() != nil {
			return r, errors.New("cannot follow the hits")
		}
		stopFollowing = func() { stop(); _ = cmd.Wait() } // it was killed
	}
	before := t.cpuTimes()
	if err := t.flood(ctx, &r); err != nil {
		return r, err
	}
	ended := time.Now()
	t.awaitCounted(ctx, &r)
	r.settling, r.cpu = time.Since(ended), t.cpuTimes()
	for part := range r.cpu {
		r.cpu[part] -= before[part]
	}
	if t.faults { // killed processes take their times with them
		r.cpu = nil
	}
	if !t.follows {
		return r, t.list(ctx, &r)
	}
	ended = time.Now()
	for int(followed.lines.Load()) < r.counted && time.Since(ended) < patience && fleettest.Sleep(ctx, 10*time.Millisecond) == nil {
	}
	r.listing = time.Since(ended)
	stopFollowing()
	for line := range bytes.Lines(bytes.Join(followed.parts, nil)) {
		var hit api.Hit
		if json.Unmarshal(line, &hit) == nil { // the last may be cut short
			r.add(hit)
		}
	}
	return r, nil
}

// A lineCounter keeps what a follower prints, so that checking it takes no CPU from the flood.
type lineCounter struct {
	parts [][]byte
	lines atomic.Int64
}

func (c *lineCounter) Write(data []byte) (int, error) {
	c.parts = append(c.parts, bytes.Clone(data))
	c.lines.Add(int64(bytes.Count(data, []byte("\n"))))
	return len(data), nil
}

func (t *trial) start(ctx context.Context) (err error) {
	if t.lull == "" {
		if t.lull, err = fleettest.BuildLull(ctx, t.dir); err != nil {
			return err
		}
	}
	hot := filepath.Join(t.dir, "hot")
	if err := fleettest.Build(ctx, t.lull, "bench/logpoints/hot", "-o", hot, "."); err != nil {
		return err
	}
	if t.fleet, err = fleettest.Start(ctx, fleettest.Config{Lull: t.lull, Dir: t.dir, Hosts: t.hosts, Coordinators: 3}); err != nil {
		return err
	}
	for _, host := range t.fleet.Hosts {
		address, err := fleettest.FreeAddress()
		if err != nil {
			return err
		}
		if _, err := host.Launch("hot", "hot-"+host.Name, hot, address.String()); err != nil {
			return err
		}
		t.services = append(t.services, address.String())
	}
	starting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, address := range t.services {
		for _, err := call(starting, address, ""); err != nil; _, err = call(starting, address, "") {
			if fleettest.Sleep(starting, 20*time.Millisecond) != nil {
				return err
			}
		}
	}
	_, err = t.fleet.Until(starting, func(s api.Status) bool { return len(s.Processes) == t.hosts })
	return err
}

func (t *trial) arm(ctx context.Context, hits *tally) error {
	var users []fleettest.Client
	for i := range t.users {
		user := fleettest.Client{Binary: t.lull, Home: filepath.Join(t.dir, fmt.Sprint("user", i))}
		ticket, err := t.fleet.Run(ctx, "invite", "--user", fmt.Sprint("user", i), "--role", t.role)
		if err != nil {
			return err
		}
		if _, err := user.Run(ctx, "login", strings.TrimSpace(ticket)); err != nil {
			return err
		}
		users = append(users, user)
	}
	t.first = users[0]
	for i := range t.logpoints + t.captures {
		args := []string{"hot", fmt.Sprint("main.line", i%hits.lines), "--capture"}
		if i < t.logpoints {
			args = append(args[:2], "--log", message)
		}
		b, err := fleettest.Ask[api.Breakpoint](ctx, users[i*len(users)/(t.logpoints+t.captures)], "break", args...)
		if err != nil {
			return err
		}
		hits.lineOf[b.ID] = i % hits.lines
	}
	return fleettest.Sleep(ctx, time.Second) // arming may have slowed the clock
}

// An answer is a service's own account of a flood, by its own clock.
type answer struct {
	Passes     int
	Took, Busy time.Duration
}

func call(ctx context.Context, address, query string) (a answer, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/run?"+query, nil)
	if err != nil {
		return a, err
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return a, err
	}
	defer reply.Body.Close()
	return a, json.NewDecoder(reply.Body).Decode(&a)
}

func (t *trial) flood(ctx context.Context, r *result) error {
	answers := make([]answer, len(t.services))
	var floods, faults errgroup.Group
	began := time.Now()
	for i, address := range t.services {
		floods.Go(func() (err error) {
			answers[i], err = call(ctx, address, fmt.Sprintf("rate=%d&seconds=%d&lines=%d", t.rate/t.hosts, t.seconds, r.lines))
			return err
		})
	}
	flooding, end := context.WithCancel(ctx)
	defer end()
	if t.faults {
		faults.Go(func() error { return t.kill(ctx, flooding, &r.kills) })
	}
	err := floods.Wait()
	r.real = time.Since(began)
	end()
	for _, a := range answers {
		r.clockRate = max(r.clockRate, a.Took.Seconds()/r.real.Seconds())
		r.passTime += a.Busy / time.Duration(max(1, a.Passes)*len(answers))
		for _, line := range r.lineOf {
			r.expected += (a.Passes - line + r.lines - 1) / r.lines
		}
	}
	return errors.Join(err, faults.Wait())
}

// kill kills each agent and then the leader, until the flood ends. An agent's watchdog starts the next.
func (t *trial) kill(ctx, flooding context.Context, kills *int) error {
	for turn := 0; fleettest.Sleep(flooding, time.Second) == nil; turn++ {
		if i := turn % (t.hosts + 1); i < t.hosts {
			if pid, err := t.fleet.Hosts[i].AgentPID(ctx); err == nil && syscall.Kill(pid, syscall.SIGKILL) == nil {
				*kills++
			}
			continue
		}
		leader, err := t.fleet.Leader(ctx)
		if err != nil {
			return err
		}
		leader.Crash()
		*kills++
		if err := errors.Join(leader.Restart(), t.fleet.AwaitCoordinators(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) awaitCounted(ctx context.Context, r *result) {
	for began, undecided := time.Now(), 0; r.counted+undecided < r.expected && time.Since(began) < patience; {
		list, _ := fleettest.Ask[api.BreakpointList](ctx, t.fleet.Client, "breakpoints") // there may be an election
		r.counted, undecided = 0, 0
		for _, b := range list.Breakpoints {
			r.counted, undecided = r.counted+b.Hits, undecided+b.Undecided
		}
		if fleettest.Sleep(ctx, 20*time.Millisecond) != nil {
			return
		}
	}
}

func (t *trial) list(ctx context.Context, r *result) error {
	began := time.Now()
	text, err := t.first.Run(ctx, "hits", "--json")
	if r.listing = time.Since(began); err != nil {
		return err
	}
	var list struct{ Hits, Undecided []api.Hit }
	if err := json.Unmarshal([]byte(text), &list); err != nil {
		return err
	}
	for _, hit := range append(list.Hits, list.Undecided...) {
		r.add(hit)
	}
	return nil
}

// cpuTimes sums the times of the processes that live in the daemons' homes.
func (t *trial) cpuTimes() map[string]time.Duration {
	times := map[string]time.Duration{}
	add := func(part string, d *fleettest.Daemon) {
		for _, pid := range d.Residents() {
			stat, _ := os.ReadFile(proc.Path(pid, "stat"))
			name, rest, _ := strings.Cut(string(stat), ") ")
			owner := part
			if strings.HasSuffix(name, "(hot") {
				owner = "services"
			}
			const userTicksAt, tick = 11, 10 * time.Millisecond
			for i, field := range strings.Fields(rest) {
				if ticks, _ := strconv.Atoi(field); i == userTicksAt || i == userTicksAt+1 {
					times[owner] += time.Duration(ticks) * tick
				}
			}
		}
	}
	for _, host := range t.fleet.Hosts {
		add("agents", host.Daemon)
	}
	for _, coordinator := range t.fleet.Coordinators {
		add("coordinators and readers", coordinator)
	}
	return times
}
