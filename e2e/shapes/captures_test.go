//go:build linux

package shapes

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/inject/trap"
)

// startCheckout returns the address of the first service, and the line to capture in the group "till".
func startCheckout(t *testing.T) (_ rig.Fleet, members []*fleettest.Process, address, line string) {
	f, program := rig.Start(t, fleettest.Config{Hosts: 3}), rig.Program(rig.Lull(), source+"/checkout")
	var next []string
	for i, name := range []string{"bank", "till", "door", "proxy"} {
		file := filepath.Join(f.Dir, name+".address")
		members = append(members, rig.Must(f.Hosts[i%len(f.Hosts)].Launch(name, name, append([]string{program, file, name}, next...)...)))
		rig.Until(t, name+" listens", func() bool {
			text, _ := os.ReadFile(file)
			next = []string{string(text)}
			return len(text) > 0
		})
	}
	before, _, _ := strings.Cut(string(rig.Must(os.ReadFile("../../"+source+"/checkout/main.go"))), "// the capture is here")
	return f, members, next[0], fmt.Sprint("checkout/main.go:", strings.Count(before, "\n")+1)
}

// watchTill returns a function that needs no daemon.
func watchTill(f rig.Fleet) func() trap.Waits {
	isTill := func(p api.Process) bool { return p.Name == "till" }
	processes := rig.Must(f.Until(f.T.Context(), func(s api.Status) bool { return slices.ContainsFunc(s.Processes, isTill) })).Processes
	till := processes[slices.IndexFunc(processes, isTill)]
	file := members.RunDir(rig.Must(os.ReadFile(home.Home(f.Host(till.Host).Home).LastRunDir()))).TrapFile(till.Incarnation)
	return func() trap.Waits { return rig.Must(trap.ReadWaits(file)) }
}

// The program is optimised, and gone by the time that its capture is read.
func TestCaptureAloneExplainsAFailedCall(t *testing.T) {
	t.Parallel()
	f, members, address, line := startCheckout(t)
	waitsOfTill, sent := watchTill(f), 0

	// On a busy machine the reply may not wait for the door's host, and the stack then says so.
	// Nor may the thread wait for its own agent. It then leaves a smaller copy, which only a large capture notes.
	capture := func(flags ...string) (hit string, door, proxy int) {
		b := rig.Ask[api.Breakpoint](f.Admin, "break", append([]string{"till", line, "--capture"}, flags...)...)
		defer f.Admin.Do("clear", "--all")
		rig.Until(t, "a capture has its caller", func() bool {
			request := rig.Must(http.NewRequest(http.MethodGet, "http://"+address+"/baskets/7?card=4242", nil))
			for i := range 20 {
				request.Header.Set("Extra-"+strconv.Itoa(i), "value "+strconv.Itoa(i))
			}
			request.Header.Set("Customer", "ada")
			ownCopies := waitsOfTill().OwnCopies
			reply, err := http.DefaultClient.Do(request)
			rig.Check(t, err)
			reply.Body.Close()
			sent++
			var hits []api.Hit
			rig.Until(t, "its hit is listed", func() bool {
				hits = rig.Ask[api.HitList](f.Admin, "hits").Hits
				return len(hits) >= sent
			})
			if i := slices.IndexFunc(hits, func(h api.Hit) bool { return strings.Contains(h.Note, "not read") }); i >= 0 {
				t.Fatalf("a quiet breakpoint was not read: %+v", hits[i])
			}
			if hits[len(hits)-1].Breakpoint != b.ID || hits[len(hits)-1].Note != "" {
				return false
			}
			if len(flags) == 0 && waitsOfTill().OwnCopies > ownCopies {
				return false
			}
			hit = hits[len(hits)-1].ID
			stack := rig.Ask[api.Stack](f.Admin, "stack", "--hit", hit)
			door = slices.IndexFunc(stack.Frames, func(f api.Frame) bool { return f.Function == "main.(*member).ServeHTTP" })
			proxy = slices.IndexFunc(stack.Frames, func(f api.Frame) bool { return strings.HasSuffix(f.Function, "ReverseProxy).ServeHTTP") })
			return door >= 0 && proxy >= 0 && stack.Running && !stack.Live
		})
		return hit, door, proxy
	}
	hit, door, proxy := capture()
	large, largeDoor, _ := capture("--capture-size", "4MB")
	for _, member := range members {
		rig.Check(t, member.Kill())
		member.Wait()
	}

	for _, c := range []struct {
		frame      int
		expr, want string
	}{
		{0, "err", "card 4242 has expired"},
		{0, "err", "PermissionDenied"},
		{0, `request.Service + "!"`, `"card 4242!"`},
		{0, "ctx", "customer"},
		{door, "r.URL.Path", `"/baskets/7"`},
		{door, `r.Header["Customer"][0]`, `"ada"`},
		{door, `len(r.Header["Extra-17"][0]) * 2`, "16"},
		{proxy, `req.URL.Path + " " + req.Header["Extra-3"][0]`, `"/baskets/7 value 3"`},
	} {
		if got := f.Admin.Do("print", c.expr, "--hit", hit, "--frame", strconv.Itoa(c.frame)); !strings.Contains(got, c.want) {
			t.Errorf("%s is %s, which lacks %s", c.expr, got, c.want)
		}
	}
	if got := f.Admin.Do("locals", "--hit", hit); !strings.Contains(got, "has expired") {
		t.Errorf("the locals are %s", got)
	}
	f.Admin.Refused("not captured", "print", "served == 0", "--hit", hit)
	f.Admin.Refused("not captured", "print", `m.sessions[2998][2] + m.sessions[1500][2] + m.sessions[7][2]`, "--hit", hit)
	for _, frame := range []int{0, largeDoor} {
		if got := f.Admin.Print(`m.sessions[2998][2]`, "--hit", large, "--frame", strconv.Itoa(frame)); got != `"2998"` {
			t.Errorf("frame %d of the larger capture has %s", frame, got)
		}
	}
	f.Admin.Refused("8 MiB", "break", "till", line, "--capture", "--capture-size", "9MB")
	f.Admin.Refused("256KB", "break", "till", line, "--capture", "--capture-size", "lots")
}

// A thread that waited for its callers as long as their size allows would take 200 ms. A busy machine can stretch
// any request, or slow the clock and so shorten it, so the wait that the agent has granted is checked too:
// 32 ms of fleet time at most, and 200 ms of real time. The size alone would give it 204.
func TestALargeCaptureWaitsLittleForAStalledCoordinator(t *testing.T) {
	t.Parallel()
	f, _, address, line := startCheckout(t)
	stopwatch := f.Hosts[0].Command(t.Context(), "run", "--group", "stopwatch", "--", rig.Program("go", "e2e/shapes/testdata/stopwatch"))
	urls, times := rig.Must(stopwatch.StdinPipe()), rig.Must(stopwatch.StdoutPipe())
	rig.Check(t, stopwatch.Start())
	defer func() { _ = errors.Join(urls.Close(), stopwatch.Wait()) }() // a failure shows in the times
	request := func() time.Duration {
		var took string
		rig.Must(fmt.Fprintln(urls, "http://"+address+"/baskets/7?card=4242"))
		rig.Must(fmt.Fscan(times, &took))
		return rig.Must(time.ParseDuration(took))
	}
	request()

	waitsOfTill := watchTill(f)
	lead, isJudged, parks := 0, false, uint32(0)
	rig.Until(t, "most captured requests are answered within 200 ms", func() bool {
		f.Admin.Do("break", "till", line, "--capture", "--capture-size", "4MB")
		defer f.Admin.Do("clear", "--all")
		rig.Until(t, "the clock would run on without the coordinator", func() bool {
			clock := rig.Ask[api.Status](f.Admin, "status").Clock
			return !clock.Engaged && clock.Rate == 1
		})
		rig.Halt(t, f.Coordinator.Pid)
		defer func() { rig.Check(t, f.Coordinator.Signal(syscall.SIGCONT)) }()
		began := time.Now()
		took := request()
		unseen := time.Since(began) - took // no less than what a slow clock has left out
		waits := waitsOfTill()
		if granted := waits.Extension; waits.FirstSeat > parks && granted > 0 { // the agent came while the thread was there
			if granted > min(32*time.Millisecond+unseen, 200*time.Millisecond) {
				t.Fatalf("the thread could wait for %v, of which the clock left out %v at most", granted, unseen)
			}
			isJudged = true
		}
		if parks = waits.FirstSeat; took < 200*time.Millisecond {
			lead++
		} else {
			lead--
			t.Log("one took ", took)
		}
		return lead >= 2 && isJudged
	})
}
