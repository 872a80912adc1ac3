package dap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	protocol "github.com/google/go-dap"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
)

// thread is the one that stops and steps. Some editors resume by themselves when a
// second one stops, so hits that coincide are shown on it in turn. The other threads are goroutines, and are only read.
const thread = 1

const (
	mostThreads = 1000
	// mostProcesses limits those whose goroutines a pause by hand lists.
	mostProcesses = 16
	// listingWait is how long a list of goroutines may keep the editor from the hit's own stack. A later one comes with an event.
	listingWait = 20 * time.Millisecond
)

// A goroutineThread is a goroutine as the editor knows it.
type goroutineThread struct {
	client.Goroutine
	thread int
}

// A listing is the goroutines of some processes.
type listing struct {
	goroutines []client.Goroutine
	err        error
}

// listGoroutines begins to read the goroutines of some processes of the stop. With none, it picks those of a pause by hand.
func (a *adapter) listGoroutines(ctx context.Context, processes []string) {
	result, c, group, hit := make(chan listing, 1), a.session.Client, a.options.Group, a.stop.hitID()
	a.stop.listing, a.stop.hasListed = result, true
	a.endListing() // or quick steps in a large process would pile them up
	ctx, cancel := context.WithCancel(ctx)
	a.endListing = cancel
	go func() {
		defer cancel()
		var err error
		if processes == nil {
			processes, err = pausedProcesses(ctx, c, group)
		}
		stacks, errs := make([][]api.GoroutineStack, len(processes)), make([]error, len(processes))
		var reads sync.WaitGroup
		for i, process := range processes {
			reads.Go(func() {
				list, err := api.GetGoroutines.Call(ctx, c, api.GoroutinesRequest{Hit: hit, Process: process})
				stacks[i], errs[i] = list.Stacks, err
			})
		}
		reads.Wait()
		all := client.Unmerge(slices.Concat(stacks...))
		slices.SortFunc(all, client.ByInterest)
		result <- listing{all, errors.Join(append(errs, err)...)}
	}()
}

// pausedProcesses returns a group's members. Of too many, each group's first is taken before any second.
func pausedProcesses(ctx context.Context, c *rpc.Client, group string) ([]string, error) {
	members, err := client.GoMembers(ctx, c, group)
	var firsts, others []string
	seen := map[string]bool{}
	for _, member := range members {
		if seen[member.Group] {
			others = append(others, member.Name)
		} else {
			firsts = append(firsts, member.Name)
		}
		seen[member.Group] = true
	}
	return api.PageOf(append(firsts, others...), api.Page{Count: mostProcesses}), err
}

// awaitThreads lists the stop's goroutines if that has not begun, and waits for them unless the timeout comes first.
func (a *adapter) awaitThreads(ctx context.Context, timeout <-chan time.Time) {
	switch hit := a.stop.state.Hit; {
	case a.stop.hasListed:
	case hit == nil:
		a.listGoroutines(ctx, nil)
	case hit.Kind != api.HitCapture:
		a.listGoroutines(ctx, []string{hit.Process})
	}
	if a.stop.listing == nil {
		return
	}
	select {
	case found := <-a.stop.listing:
		a.addThreads(found)
	case <-timeout:
	}
}

// addThreads numbers the goroutines that the editor does not have yet, and reports whether there were any.
func (a *adapter) addThreads(found listing) bool {
	s := a.stop
	s.listing = nil
	if found.err != nil && rpc.CodeOf(found.err) != rpc.Conflict { // or else the fleet has gone on, which the editor hears next
		a.sayf("Some goroutines are not listed: %v", found.err)
	}
	if len(found.goroutines) > mostThreads {
		a.sayf("%d of %d goroutines are listed as threads. Enter `goroutines` for all of them.", mostThreads, len(found.goroutines))
	}
	earlier := s.threads
	for _, g := range api.PageOf(found.goroutines, api.Page{Count: mostThreads}) {
		isHit := s.state.Hit != nil && s.state.Hit.Process == g.Process && s.state.Hit.Goroutine == g.ID
		if isHit || slices.ContainsFunc(earlier, func(t goroutineThread) bool { return t.Process == g.Process && t.ID == g.ID }) {
			continue
		}
		id := thread + a.newID()
		if s.state.Hit == nil && len(s.threads) == 0 { // a pause by hand shows the likeliest goroutine first
			id = thread
		}
		s.threads = append(s.threads, goroutineThread{g, id})
	}
	return len(s.threads) > len(earlier)
}

// announceThreads takes a listing that the editor no longer waits for. One event makes it ask for all threads.
func (a *adapter) announceThreads(found listing) {
	if a.addThreads(found) {
		a.event("thread", protocol.ThreadEventBody{Reason: "started", ThreadId: a.stop.threads[len(a.stop.threads)-1].thread})
	}
}

func (a *adapter) threads(ctx context.Context, _ anything) (any, error) {
	all := []protocol.Thread{{Id: thread, Name: "fleet"}}
	if a.stop == nil {
		return protocol.ThreadsResponseBody{Threads: all}, nil
	}
	var timeout <-chan time.Time
	if a.stop.state.Hit != nil {
		all[0].Name, timeout = "request in "+render.Escape(a.stop.state.Hit.Process)+a.stop.basisMark(), time.After(listingWait)
	}
	a.awaitThreads(ctx, timeout)
	for _, t := range a.stop.threads {
		if t.thread == thread {
			all = nil
		}
		name := fmt.Sprintf("%s goroutine %d: %s (%s)", t.Process, t.ID, render.FrameName(*t.Title), t.State)
		all = append(all, protocol.Thread{Id: t.thread, Name: render.Escape(name)})
	}
	return protocol.ThreadsResponseBody{Threads: all}, nil
}

// scopeOf names a thread's stack.
func (a *adapter) scopeOf(ctx context.Context, id int) (api.Scope, error) {
	if a.stop.state.Hit == nil {
		a.awaitThreads(ctx, nil)
	} else if id == thread {
		return api.Scope{Stop: a.stop.state.Stop, Hit: a.stop.hitID()}, nil
	}
	for _, t := range a.stop.threads {
		if t.thread == id {
			return api.Scope{Stop: a.stop.state.Stop, Hit: a.stop.hitID(), Process: t.Process, Goroutine: t.ID}, nil
		}
	}
	return api.Scope{}, fmt.Errorf("this stop has no goroutine for thread %d", id)
}
