package weave

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/token"
)

// A callee is a peer without hooks that keeps each call waiting, so that the test
// can read the caller's records.
type callee struct {
	tokens  chan string
	release chan struct{}
}

func startCallee(t *testing.T, dir string) callee {
	c := callee{make(chan string), make(chan struct{})}
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor != 1 { // the decoys of a fan-out
			return
		}
		c.tokens <- r.Header.Get(token.Header)
		select {
		case <-c.release:
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	publish(t, dir, "callee", server.Listener.Addr().String())
	return c
}

func (c callee) next(t *testing.T) token.Token {
	t.Helper()
	text := <-c.tokens
	got, ok := token.Parse(text)
	if !ok {
		t.Fatalf("the call came with %q", text)
	}
	return got
}

func (c callee) answer() { c.release <- struct{}{} }

func (m *member) resolve(t *testing.T, link token.Link) token.Chain {
	t.Helper()
	chain, err := m.Resolve(link)
	must.Succeed(t, err)
	return chain
}

func TestRecordsLeadToTheRequest(t *testing.T) {
	dir := t.TempDir()
	callee, middle, driver := startCallee(t, dir), startMember(t, "serve", dir, "middle", true), startMember(t, "drive", dir, "driver", true)
	for _, c := range []struct {
		pattern    string
		goroutines int
		origin     token.Origin
	}{
		{"direct", 1, token.Remote},
		{"dropped", 1, token.Remote},
		{"fanout", 2, token.Remote},
		{"spawn", 2, token.Remote},
		{"ownpool", 2, token.Remote},
		{"timer", 2, token.Remote},
		{"pool", 2, token.Remote},
		{"pooldrop", 1, token.Untraced},
	} {
		driver.send(t, "direct/grpc/middle", c.pattern+"/http1/callee")
		sent := callee.next(t)
		chain := middle.resolve(t, sent.Caller)
		// A goroutine with no context may be doing another's job, so it vouches for no caller's caller.
		above, inherited := chain.Token.Caller, c.pattern == "spawn" || c.pattern == "ownpool"
		if inherited {
			above = token.Link{}
		}
		if len(chain.Goroutines) != c.goroutines || chain.Origin != c.origin || chain.Returned || chain.Token.Forwarded || chain.Unproven != inherited || sent.Above != above {
			t.Errorf("%s: %+v after token %+v", c.pattern, chain, sent)
		}
		if c.origin == token.Remote {
			if top := driver.resolve(t, chain.Token.Caller); top.Origin != token.Root {
				t.Errorf("%s: the driver has %+v", c.pattern, top)
			}
			serving, err := middle.Serving(chain.Token.Caller)
			if err != nil || len(serving) == 0 || serving[0].Goroutine != chain.Request.Handler {
				t.Errorf("%s: served by %+v, %v", c.pattern, serving, err)
			}
		}
		stale, beyond, foreign := sent.Caller, sent.Caller, sent.Caller
		stale.Sequence += 1000
		beyond.Record = 1<<24 - 1
		foreign.Incarnation++
		wantReturned(t, middle, stale, beyond, foreign)
		callee.answer()
		driver.succeeds(t)
		wantReturned(t, middle, sent.Caller)
	}
}

// With no request in common, only a wait for the child ties a parent to it.
func TestRootShowsOnlyAParentThatJoins(t *testing.T) {
	dir := t.TempDir()
	callee, driver := startCallee(t, dir), startMember(t, "drive", dir, "driver", true)
	for pattern, want := range map[string]int{"fanout": 2, "spawn": 1} {
		driver.send(t, pattern+"/http1/callee")
		link := callee.next(t).Caller
		for deadline := time.Now().Add(time.Minute); len(driver.resolve(t, link).Goroutines) < want && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		if chain := driver.resolve(t, link); len(chain.Goroutines) != want || chain.Origin != token.Root {
			t.Errorf("%s: %+v", pattern, chain)
		}
		callee.answer()
		driver.succeeds(t)
	}
}

func wantReturned(t *testing.T, m *member, links ...token.Link) {
	t.Helper()
	for _, link := range links {
		if chain, err := m.Resolve(link); !errors.Is(err, token.ErrReturned) {
			t.Errorf("%v resolves to %+v, %v", link, chain, err)
		}
	}
}

func TestOnlyAStarterOrAChannelTiesAWorkerToARequest(t *testing.T) {
	for _, pool := range []string{"lazypool", "condpool", "pollpool"} {
		dir := t.TempDir()
		callee, middle := startCallee(t, dir), startMember(t, "serve", dir, "middle", true)
		must.Succeed(t, middle.SetWanted(middle.mem, token.WantsAll))
		workers := map[token.Goroutine]bool{}
		for reused := false; !reused; {
			wait := middle.enter(t, http.Header{token.TagHeader: {"ada"}, token.Header: {someToken}}, pool+"/http1/callee")
			sent := callee.next(t)
			chain := middle.resolve(t, sent.Caller)
			reused = workers[chain.Goroutines[0]]
			workers[chain.Goroutines[0]] = true
			byChannel := reused && pool == "lazypool"
			if !chain.Unproven || (chain.Workers == 1) != byChannel || chain.Returned != (reused && !byChannel) || chain.IsFor(token.Selector{Owner: token.TagOf("ada")}) || sent.Tag != 0 || !sent.Above.IsZero() {
				t.Errorf("%s, worker reused %v: %+v after token %+v", pool, reused, chain, sent)
			}
			callee.answer()
			wait()
		}
	}
}

// enter sends a request to a member's front door, and returns a wait for the answer.
func (m *member) enter(t *testing.T, header http.Header, steps string) (wait func()) {
	req, err := http.NewRequest(http.MethodPost, "http://"+m.addrs["http"], strings.NewReader("r 0 "+steps))
	must.Succeed(t, err)
	req.Header = header
	done := make(chan error, 1)
	go func() {
		resp, err := http.DefaultClient.Do(req)
		if err == nil {
			defer resp.Body.Close()
			// A token that a test sets is a forwarded one, which the handler must see.
			if problem, _ := io.ReadAll(resp.Body); string(problem) != leakIf(header[token.Header] != nil) {
				err = fmt.Errorf("the answer is %q", problem)
			}
		}
		done <- err
	}()
	return func() { t.Helper(); must.Succeed(t, <-done) }
}

func TestTagTravelsFromTheFrontDoor(t *testing.T) {
	dir := t.TempDir()
	callee, middle := startCallee(t, dir), startMember(t, "serve", dir, "middle", true)
	for _, name := range []string{"ada", ""} {
		wait := middle.enter(t, http.Header{token.TagHeader: {name}}, "pool/grpc/middle fanout/h2/middle fanout/http1/callee")
		sent := callee.next(t)
		var inG [4]byte
		_, err := middle.mem.ReadAt(inG[:], int64(middle.resolve(t, sent.Caller).Goroutines[0].Addr+middle.binary.TagOffset))
		must.Succeed(t, err)
		if want := token.TagOf(name); tagKey.Mask(sent).Tag != want || want != 0 && sent.Tag == want || token.Tag(binary.LittleEndian.Uint32(inG[:])) != want {
			t.Errorf("%q: tag %v on the wire and %v in the goroutine, want %v", name, sent.Tag, inG, want)
		}
		callee.answer()
		wait()
	}
}

func TestBadTokenIsUntraced(t *testing.T) {
	dir := t.TempDir()
	callee, middle := startCallee(t, dir), startMember(t, "serve", dir, "middle", true)
	wait := middle.enter(t, http.Header{token.Header: {strings.Repeat("?", 40)}}, "direct/http1/callee")
	if chain := middle.resolve(t, callee.next(t).Caller); chain.Origin != token.Untraced {
		t.Errorf("%+v", chain)
	}
	callee.answer()
	wait()
}

func TestTokenIsStrippedOutsideLull(t *testing.T) {
	dir := t.TempDir()
	startMember(t, "serve", dir, "outside", false)
	driver := startMember(t, "drive", dir, "driver", true)
	for _, transport := range []string{"http1", "h2", "xnet", "grpc", "grpchttp"} {
		driver.send(t, "direct/"+transport+"/outside")
		driver.succeeds(t)
	}
}

func TestHeldReplyWaitsAndThenGoes(t *testing.T) {
	dir := t.TempDir()
	callee, middle, driver := startCallee(t, dir), startMember(t, "serve", dir, "middle", true), startMember(t, "drive", dir, "driver", true)
	for _, transport := range []string{"http1", "h2", "xnet", "grpc", "chat"} {
		driver.send(t, "direct/"+transport+"/middle", "direct/http1/callee")
		must.Succeed(t, middle.HoldReply(middle.mem, middle.resolve(t, callee.next(t).Caller).Request))
		began := time.Now()
		callee.answer()
		driver.succeeds(t)
		if took := time.Since(began); took < 19*time.Millisecond {
			t.Errorf("%s: the reply came after %v", transport, took)
		}
	}
}

func TestStepMarksOnlyItsGoroutinesCallsWhileItLasts(t *testing.T) {
	dir := t.TempDir()
	callee, driver := startCallee(t, dir), startMember(t, "drive", dir, "driver", true)
	driver.send(t, "pool/http1/callee")
	worker, mark := driver.resolve(t, callee.next(t).Caller).Goroutines[0], token.MarkOf(254)
	must.Succeed(t, driver.SetMark(driver.mem, mark))
	must.Succeed(t, driver.MarkGoroutine(driver.mem, worker, mark))
	callee.answer()
	driver.succeeds(t)
	for calls := 0; calls < 2; {
		driver.send(t, "pool/http1/callee")
		sent := callee.next(t)
		mine := driver.resolve(t, sent.Caller).Goroutines[0] == worker
		if mine {
			calls++
		}
		if want := mine && calls == 1; mark.IsIn(sent) != want || (sent.Step != 0) != want {
			t.Fatalf("the worker's call %d: %+v", calls, sent)
		}
		if mine {
			must.Succeed(t, driver.SetMark(driver.mem, 0))
		}
		callee.answer()
		driver.succeeds(t)
	}
}
