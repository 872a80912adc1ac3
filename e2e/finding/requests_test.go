//go:build linux

package finding

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

const (
	wanted = "4bf92f3577b34da6a3ce929d0e0e4736"
	other  = "4bf92f3577b34da6a3ce929d0e0e4737"
)

func parent(id string) string { return "00-" + id + "-00f067aa0ba902b7-01" }

var tracedKinds = [][]string{{"--log", "{name}"}, {"--capture"}}

// A tracedRun is a request of each shape with each trace, and the breakpoints that they pass.
type tracedRun struct {
	*fleet
	kind     []string
	all, one string
	traces   map[string]string // by the request's name
}

func (f *fleet) beginTracedRun(kind []string) tracedRun {
	all := set(f.Admin, "main.leaf", kind...)
	one := set(f.Admin, "main.leaf", append(kind, "--trace", strings.ToUpper(wanted))...)
	return tracedRun{f, kind, all, one, map[string]string{}}
}

func (r tracedRun) sendAll(afterEach func()) {
	for _, path := range []string{"/here/a", "h2/here/b", "/child/c", "/pool/d", "/detached/e", "/grpc/f", "/nested/g"} {
		for suffix, id := range map[string]string{"": wanted, "2": other, "3": ""} {
			var header []string
			query := ""
			if id != "" {
				header, query = []string{"traceparent", parent(id)}, "?traceparent="+parent(id)
			}
			if status := r.send(path+suffix+query, header...); status != http.StatusOK {
				r.t.Fatalf("%s: status %d", path, status)
			}
			if strings.Contains(path, "detached") {
				id = "" // nothing proves whom it works for
			}
			r.traces[path[len(path)-1:]+suffix] = id
			afterEach()
		}
	}
}

func (r tracedRun) awaitHits() {
	rig.Until(r.t, "the hits are listed", func() bool {
		return len(rig.Ask[api.HitList](r.Admin, "hits", "--breakpoint", r.all).Hits) >= len(r.traces)
	})
}

func (r tracedRun) check() {
	hits, names := r.hits("--breakpoint", r.all)
	if len(hits) != len(r.traces) {
		r.t.Errorf("%v has the hits %s", r.kind, names)
	}
	for name, hit := range hits {
		if hit.Trace != r.traces[name] {
			r.t.Errorf("%v: hit %s has the trace %q; want %q", r.kind, name, hit.Trace, r.traces[name])
		}
	}
	r.expect("a b c d f g", "--breakpoint", r.all, "--trace", parent(wanted))
	r.expect("a b c d f g", "--breakpoint", r.one)
	r.expect("a b c d f g", "--breakpoint", r.one, "--trace", wanted, "--mine")
	r.expect("", "--breakpoint", r.one, "--trace", other)
}

func TestHitsOfAQuickRunHaveTheirRequestsTrace(t *testing.T) {
	for _, kind := range tracedKinds {
		t.Run(kind[0], func(t *testing.T) {
			f := start(t)
			r := f.beginTracedRun(kind)
			r.sendAll(func() {})
			f.Admin.Do("clear", "--all")
			r.check()
		})
	}
}

func TestHitsHaveTheirRequestsTrace(t *testing.T) {
	f := start(t)
	for _, kind := range tracedKinds {
		r := f.beginTracedRun(kind)
		r.sendAll(r.awaitHits) // the test above does not wait
		f.Admin.Do("clear", "--all")
		r.check()
	}

	set(f.Admin, "main.leaf", "--trace", wanted)
	f.send("/here/x", "Traceparent", parent(other))
	f.send("/detached/x", "Traceparent", parent(wanted))
	for _, path := range []string{"/here/y", "/child/y"} {
		hit, finish := f.stop(path, "Traceparent", parent(wanted))
		if name := f.Admin.Print("name"); hit.Trace != wanted || name != `"y"` {
			t.Errorf("%s stopped the fleet for %s, with the trace %q", path, name, hit.Trace)
		}
		if step := rig.Ask[api.FleetState](f.Admin, "next").Hit; step.Trace != wanted {
			t.Errorf("%s: a step has the trace %q", path, step.Trace)
		}
		finish()
	}
	f.Admin.Do("clear", "--all")
	record := set(f.Admin, "main.leaf", "--record", "1", "--trace", wanted)
	f.send("/here/x", "Traceparent", parent(other))
	f.send("/here/y", "Traceparent", parent(wanted))
	rig.Until(t, "the record is listed", func() bool { return len(rig.Ask[api.HitList](f.Admin, "hits", "--breakpoint", record).Hits) > 0 })
	kept, _ := f.hits("--breakpoint", record, "--trace", wanted)
	if steps := rig.Ask[api.StepList](f.Admin, "steps", "--hit", kept["y"].ID).Steps; len(steps) != 2 || steps[0].Trace != wanted || steps[1].Trace != wanted {
		t.Errorf("the record has the steps %+v", steps)
	}
	set(f.Admin, "main.leaf")
	hit, finish := f.stop("/pool/z", "Traceparent", parent(other))
	if finish(); hit.Trace != other {
		t.Errorf("a worker's stop has the trace %q", hit.Trace)
	}
	f.Admin.Refused("not a trace id", "break", group, "main.leaf", "--trace", wanted[1:])
	f.Admin.Refused("not a trace id", "hits", "--trace", strings.Repeat("0", 32))
}

func TestTagComesFromACookieOrBaggage(t *testing.T) {
	f := start(t)
	ada := f.Invite("ada", api.RoleDebug)
	set(ada, "main.leaf", "--mine", "--log", "{name}")
	f.send("/here/a", "Cookie", "theme=dark; lull-tag=ada")
	f.send("h2/here/b", "Cookie", "theme=dark; lull-tag=ada")
	f.send("/here/c", "baggage", "k=v, lull-tag = %61da;p=1")
	f.send("/grpc/d?baggage=lull-tag%3Dada")
	f.send("/grpc/e", "Cookie", "lull-tag=ada")
	f.send("/here/f", "LULL-TAG", "ada")
	f.send("/here/x", "Cookie", "lull-tag=ada", "Lull-Tag", "bob")
	f.send("/here/y", "Cookie", "not-lull-tag=ada")
	f.send("/here/z")
	ada.Do("clear", "--all")
	f.expect("a b c d e f")
}

func TestRecoveredPanicOfAHandler(t *testing.T) {
	f := start(t)
	set(f.Admin, "handler-panic", "--log", "{value}")
	for _, path := range []string{
		"/panic/a", "h2/panic/b", "/guarded/c", "/rethrown/d", "/panic/abort", "/panic/fmt", "/panic/json", "/panic/library",
		"/panic/encoded", "/rethrown/encoded", "/limited/f", "/limited/encoded", "/limited/fmt",
	} {
		f.send(path)
	}
	f.Admin.Do("clear", "--all")
	hits := rig.Ask[api.HitList](f.Admin, "hits").Hits
	if !slices.EqualFunc(hits, []string{"boom a", "boom b", "boom c", "boom d", "boom encoded", "boom encoded", "boom f", "boom encoded"}, func(hit api.Hit, want string) bool { return strings.Contains(hit.Message, want) }) {
		t.Errorf("the hits are %+v", hits)
	}

	set(f.Admin, "handler-panic")
	for path, want := range map[string]string{"/panic/index": "runtime error: index out of range [5] with length 1", "/panic/nil": "nil pointer dereference", "/guarded/e": "boom e"} {
		hit, finish := f.stop(path, "Traceparent", parent(wanted))
		if value, stack := f.Admin.Print("value"), f.Admin.Do("stack"); !strings.Contains(value, want) || !strings.Contains(stack, "main.fail") || hit.Trace != wanted {
			t.Errorf("%s has the value %s, the trace %q and the stack\n%s", path, value, hit.Trace, stack)
		}
		finish()
	}
	if status := f.send("/here/a"); status != http.StatusOK {
		t.Errorf("afterwards the status is %d", status)
	}
}

func TestUnreadHitsOfATraceBreakpointHaveItsTrace(t *testing.T) {
	f := start(t)
	id := set(f.Admin, "main.leaf", "--capture", "--trace", wanted)
	const passes = 40
	f.withoutAgent(func() {
		for range passes {
			f.send("/here/a", "Traceparent", parent(wanted))
		}
	})
	rig.Until(t, "all are listed", func() bool { return len(rig.Ask[api.HitList](f.Admin, "hits", "--breakpoint", id).Hits) == passes })
	if hits := rig.Ask[api.HitList](f.Admin, "hits", "--trace", wanted).Hits; len(hits) != passes {
		t.Errorf("%d of %d hits have the trace", len(hits), passes)
	}
}
