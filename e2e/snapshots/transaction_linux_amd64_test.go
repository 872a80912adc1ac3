package snapshots

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/fleettest"
)

// startTeller puts the front on the first host, and a store on each of the others.
func startTeller(t *testing.T, config fleettest.Config) atlas {
	a := atlas{Fleet: rig.Start(t, config)}
	for i, host := range a.Hosts {
		group, role := "store", fmt.Sprint("store", i-1)
		if i == 0 {
			group, role = "front", "front"
		}
		rig.Must(host.Launch(group, role, rig.Program(rig.Lull(), "e2e/snapshots/testdata/teller", "--debug-main", "-trimpath"), role, a.Dir))
		rig.Until(t, role+" listens", func() bool { return a.address(role) != "" })
	}
	return a
}

func (a atlas) transact(query string) {
	response, err := http.Get(fmt.Sprintf("http://%s/?stores=%d&%s", a.address("front"), len(a.Hosts)-1, query))
	rig.Check(a.T, err)
	rig.Check(a.T, response.Body.Close())
}

// startHastyTeller lets a transaction be delayed by 3 ms in all.
func startHastyTeller(t *testing.T, stores int) atlas {
	return startTeller(t, fleettest.Config{Hosts: 1 + stores, CoordinatorArgs: []string{"--snapshot-wait", "2ms"}, Proxies: true})
}

// isTransactionSpared captures each of a transaction's calls, and reports whether their delay has left any unread.
func (a atlas) isTransactionSpared(rows, relays int) bool {
	b := rig.Ask[api.Breakpoint](a.Admin, "break", "store", "main.write", "--capture")
	defer a.Admin.Do("clear", fmt.Sprint(b.ID))
	a.Network.Set("h1", fleettest.Conditions{Delay: 4 * time.Millisecond}) // so each reply is held for its caller's copy
	a.transact(fmt.Sprintf("rows=%d&relays=%d", rows, relays))
	awaitHit(a.Admin, b.ID, rows-1)
	hits := awaitHits(a.Admin, b.ID)
	if slices.ContainsFunc(hits, func(h api.Hit) bool { return strings.Contains(fmt.Sprint(h), "already delayed its request") }) {
		return true
	}
	held := slices.DeleteFunc(hits, func(h api.Hit) bool {
		stack, _ := fleettest.Ask[api.Stack](a.T.Context(), a.Client, "stack", "--hit", h.ID) // an unread hit has none
		return !slices.ContainsFunc(stack.Frames, func(f api.Frame) bool { return f.Group == "front" && f.Function != "" })
	})
	if len(held) > 20 {
		a.T.Fatalf("%d calls were held until their caller was copied, and none was spared", len(held))
	}
	return false
}

func TestATransactionOfManyCallsIsDelayedOnlySoLongInAll(t *testing.T) {
	t.Parallel()
	for _, relays := range []int{0, 2} {
		a := startHastyTeller(t, 1)
		// An agent that comes too late for a thread delays no call, and so has none to spare.
		rig.Until(t, fmt.Sprintf("some calls through %d relays are spared", relays), func() bool { return a.isTransactionSpared(100, relays) })
	}
}

func TestATransactionOverManyHostsIsDelayedOnlySoLongInAll(t *testing.T) {
	t.Parallel()
	var showed error
	if !startHastyTeller(t, 3).isTransactionSpared(3, 0) {
		showed = errors.New("each host delayed its call as if that were the first")
	}
	knownbug.Expect(t, "many-hosts-delay-transaction", showed)
}

func TestATransactionsDelayLeavesItsCallersOtherRequestsRead(t *testing.T) {
	t.Parallel()
	a := startHastyTeller(t, 1)
	a.Admin.Do("break", "store", "main.write", "--capture")
	bob := a.Invite("bob", api.RoleDebug)
	b := rig.Ask[api.Breakpoint](bob, "break", "store", "main.read", "--capture")
	a.Network.Set("h1", fleettest.Conditions{Delay: 6 * time.Millisecond})
	var showed error
	for i := 0; i < 20 && showed == nil; i++ { // an agent that comes too late delays nothing
		a.transact("rows=1")
		a.transact("rows=1&reads=1")
		if note := awaitHit(bob, b.ID, i).Note; strings.Contains(note, "already delayed its request") {
			showed = fmt.Errorf("a request's only pass is %s", note)
		}
	}
	knownbug.Expect(t, "same-callers-debt-skips-others", showed)
}

func TestAGoroutineOnACoreHasItsStackOrIsOnlyCalledRunning(t *testing.T) {
	t.Parallel()
	a := startTeller(t, fleettest.Config{Hosts: 2})
	for _, pauses := range []bool{false, true} {
		b := rig.Ask[api.Breakpoint](a.Admin, "break", "store", "main.write", "--snapshot", fmt.Sprint("--pause=", pauses))
		a.transact("rows=1&spin=1")
		stacks := rig.Ask[api.GoroutineList](a.Admin, "goroutines", "front", "--hit", awaitStored(a.Admin, awaitHits(a.Admin, b.ID)[0]).ID).Stacks
		hasStack := slices.ContainsFunc(stacks, func(s api.GoroutineStack) bool {
			return slices.ContainsFunc(s.Frames, func(f api.Frame) bool { return f.Function == "main.spin" })
		})
		isBare := slices.ContainsFunc(stacks, func(s api.GoroutineStack) bool {
			return s.State == "running" && !slices.ContainsFunc(s.Frames, func(f api.Frame) bool { return f.Function != "" })
		})
		if !hasStack && (pauses || !isBare) {
			t.Errorf("with --pause=%v the goroutines are %+v", pauses, stacks)
		}
	}
}
