//go:build linux

package shapes

import (
	"cmp"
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
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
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

func failCall(t *testing.T, address string) {
	request := rig.Must(http.NewRequest(http.MethodGet, "http://"+address+"/baskets/7?card=4242", nil))
	for i := range 20 {
		request.Header.Set("Extra-"+strconv.Itoa(i), "value "+strconv.Itoa(i))
	}
	request.Header.Set("Customer", "ada")
	reply, err := http.DefaultClient.Do(request)
	rig.Check(t, err)
	reply.Body.Close()
}

// A failedCall is a capture of failCall, with the numbers of two callers' frames, or -1.
type failedCall struct {
	api.Hit
	stack       api.Stack
	door, proxy int
}

// awaitFailedCall returns the last of some number of hits.
func awaitFailedCall(f rig.Fleet, count int) (c failedCall) {
	var hits []api.Hit
	rig.Until(f.T, "its hit is listed", func() bool {
		hits = rig.Ask[api.HitList](f.Admin, "hits").Hits
		return len(hits) >= count
	})
	if i := slices.IndexFunc(hits, func(h api.Hit) bool { return strings.Contains(h.Note, "not read") }); i >= 0 {
		f.T.Fatalf("a quiet breakpoint was not read: %+v", hits[i])
	}
	c.Hit = hits[len(hits)-1]
	c.stack = rig.Ask[api.Stack](f.Admin, "stack", "--hit", c.ID)
	c.door = slices.IndexFunc(c.stack.Frames, func(f api.Frame) bool { return f.Function == "main.(*member).ServeHTTP" })
	c.proxy = slices.IndexFunc(c.stack.Frames, func(f api.Frame) bool { return strings.HasSuffix(f.Function, "ReverseProxy).ServeHTTP") })
	return c
}

// explains returns what the capture lacks. A value that is wrong, or absent with no label, fails the test.
func (c failedCall) explains(u rig.User) (lacks error) {
	for _, v := range []struct {
		frame      int
		expr, want string
	}{
		{0, "err", "card 4242 has expired"},
		{0, "err", "PermissionDenied"},
		{0, `request.Service + "!"`, `"card 4242!"`},
		{0, "ctx", "customer"},
		{c.door, "r.URL.Path", `"/baskets/7"`},
		{c.door, `r.Header["Customer"][0]`, `"ada"`},
		{c.door, `len(r.Header["Extra-17"][0]) * 2`, "16"},
		{c.proxy, `req.URL.Path + " " + req.Header["Extra-3"][0]`, `"/baskets/7 value 3"`},
	} {
		if v.frame < 0 {
			lacks = errors.Join(lacks, fmt.Errorf("the stack lacks the caller with %s", v.expr))
		} else if got, err := u.Run(u.T.Context(), "print", v.expr, "--hit", c.ID, "--frame", strconv.Itoa(v.frame)); err != nil || !strings.Contains(got, v.want) {
			lacks = errors.Join(lacks, fmt.Errorf("%s lacks %s\nit is %s", v.expr, v.want, got), err)
			if !strings.Contains(fmt.Sprint(got, err), "not captured") && !strings.Contains(got, "unavailable") {
				u.T.Errorf("%s lacks %s, and does not say so: %s (%v)", v.expr, v.want, got, err)
			}
		}
	}
	return lacks
}

func TestCaptureOfALateAgentLabelsWhatItLacks(t *testing.T) {
	t.Parallel()
	f, _, address, line := startCheckout(t)
	f.Admin.Do("break", "till", line, "--capture")
	rig.Until(t, "the clock would run on without the agent", func() bool {
		clock := rig.Ask[api.Status](f.Admin, "status").Clock
		return !clock.Engaged && clock.Rate == 1
	})
	agent := rig.Must(f.Hosts[1].AgentPID(t.Context())) // the till's
	rig.Halt(t, agent)
	failCall(t, address)
	_ = syscall.Kill(agent, syscall.SIGCONT) // its watchdog may have replaced it
	c := awaitFailedCall(f, 1)
	t.Log(c.explains(f.Admin))
	hasGap := slices.ContainsFunc(c.stack.Frames, func(f api.Frame) bool { return f.Gap != "" && f.Gap != api.GapUntraced })
	if (c.door < 0 || c.proxy < 0) && !hasGap {
		t.Errorf("callers are missing, with no gap that says why:\n%s", f.Admin.Do("stack", "--hit", c.ID))
	}
}

// The program is optimised, and gone by the time that its capture is read.
func TestCaptureAloneExplainsAFailedCall(t *testing.T) {
	t.Parallel()
	f, members, address, line := startCheckout(t)
	waitsOfTill, sent := f.WatchWaits("till"), 0

	// The first request must do. Only if a daemon is shown to have come late for it is another sent, since a late daemon may cut a capture.
	capture := func(flags ...string) (c failedCall) {
		b := rig.Ask[api.Breakpoint](f.Admin, "break", append([]string{"till", line, "--capture"}, flags...)...)
		defer f.Admin.Do("clear", "--all")
		const mostTries = 20
		var late error
		first := sent
		rig.Until(t, "the daemons are in time for a capture", func() bool {
			if sent-first == mostTries {
				t.Fatalf("%d captures in a row were cut: %v", mostTries, late)
			}
			ownCopies := waitsOfTill().OwnCopies
			failCall(t, address)
			sent++
			switch c = awaitFailedCall(f, sent); {
			case strings.Contains(c.Note, "the request went on before"):
				late = cmp.Or(late, errors.New(c.Note))
			case slices.ContainsFunc(c.stack.Frames, func(f api.Frame) bool { return f.Gap == api.GapTooLate }):
				late = cmp.Or(late, errors.New("a caller was reached too late"))
			case len(flags) == 0 && waitsOfTill().OwnCopies > ownCopies && c.explains(f.Admin) != nil:
				late = cmp.Or(late, errors.New("the thread had to copy itself"))
			default:
				return true
			}
			return false
		})
		if late != nil {
			t.Logf("a daemon was late for %d captures: %v", sent-first-1, late)
		}
		if c.Breakpoint != b.ID || c.Note != "" || c.door < 0 || c.proxy < 0 || !c.stack.Running || c.stack.Live {
			t.Fatalf("the capture is %+v, with the stack\n%s", c.Hit, f.Admin.Do("stack", "--hit", c.ID))
		}
		return c
	}
	usual, larger := capture(), capture("--capture-size", "4MB")
	for _, member := range members {
		rig.Check(t, member.Kill())
		member.Wait()
	}

	if err := usual.explains(f.Admin); err != nil {
		t.Error(err)
	}
	hit, large, largeDoor := usual.ID, larger.ID, larger.door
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

	waitsOfTill := f.WatchWaits("till")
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
