package render

import (
	"errors"
	"strings"
	"testing"
	"unicode/utf8"

	"lull.example/lull/internal/api"
)

func text(show func(*Printer)) string {
	var b strings.Builder
	show(New(&b, false))
	return b.String()
}

func TestPassesThatWereGivenUpBlameNoCondition(t *testing.T) {
	for _, reason := range []string{api.WaitedOnLostDisk, api.WaitedOnLeavingHost} {
		if got := Fault(api.Fault{Reason: reason, Passes: 3}); got != "it gave up 3 passes: "+reason {
			t.Errorf("it says %q", got)
		}
	}
}

func TestAStopShowsItsDoubt(t *testing.T) {
	stop := api.FleetState{State: api.Paused, Hit: &api.Hit{Kind: api.HitStop, Doubt: "counted ahead of any earlier passes on host h2"}}
	if got := text(func(p *Printer) { p.State(stop) }); !strings.Contains(got, "on host h2") {
		t.Errorf("it says %q", got)
	}
}

func TestStack(t *testing.T) {
	frame := func(hop int, process string, goroutine int64, function string) api.Frame {
		return api.Frame{
			Hop: hop, Process: process + "-1", Group: process, Host: "h1", Place: api.Place{Goroutine: goroutine},
			Function: function, File: "/src/shop/a.go", Line: 7, Library: !strings.HasPrefix(function, "main."),
		}
	}
	frames := []api.Frame{
		frame(0, "pricing", 5, "main.quote"),
		frame(0, "pricing", 5, "google.golang.org/grpc.(*Server).handle"),
		frame(0, "pricing", 5, "net/http.serve"),
		{Gap: api.GapCrashed, Process: "tariffs-1", Hop: 1},
		frame(2, "api", 8, "net/http.Do"),
		frame(2, "api", 8, "main.ask[example.com/x.T]"),
		frame(2, "api", 6, "main.fanOut"),
		frame(3, "api", 2, "main.again"),
	}
	frames[0].Locals = []api.Variable{{Name: "sku", Value: "42"}}
	got := text(func(p *Printer) {
		p.Stack(api.Stack{Frames: frames, Live: true}, StackOptions{Locals: true, Selected: 4})
	})
	const want = `pricing-1 (pricing on h1)
    0  main.quote                 shop/a.go:7
         sku = 42
    …  2 library frames (grpc, http)

    3  crashed: the caller tariffs-1 is gone, and its frames with it

called by api-1 (api on h1)
>   4  http.Do                    shop/a.go:7
    5  main.ask[example.com/x.T]  shop/a.go:7
    ↑  started by goroutine 6
    6  main.fanOut                shop/a.go:7

called by api-1 (api on h1)
    7  main.again                 shop/a.go:7
`
	if got != want {
		t.Fatalf("got:\n%s\nwant:\n%s", got, want)
	}
}

func TestColourIsOnlyForTerminals(t *testing.T) {
	var b strings.Builder
	if WantsColour(&b) {
		t.Error("a buffer wants colour")
	}
	if New(&b, true).Warnf("x"); b.String() != "\x1b[33mx\x1b[0m\n" {
		t.Errorf("got %q", b.String())
	}
}

// FuzzNothingSteersATerminal puts a string wherever text from a service can go.
func FuzzNothingSteersATerminal(f *testing.F) {
	for _, seed := range []string{"\x1b[2J", "a\rb", "\u009b31m", "\x9b", "\u202eevil", "%s%!", "a\n\x07"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, s string) {
		v := api.Variable{Name: s, Type: s, Value: s, Indexed: true, Len: 2, Children: []api.Variable{{Name: s, Value: s}}}
		frames := []api.Frame{{Process: s, Group: s, Host: s, Function: s, File: s, Locals: []api.Variable{v}}, {Function: s, Library: true}, {Gap: api.Gap(s), Process: s}}
		hit := api.Hit{ID: s, Process: s, File: s, Function: s, Message: s, Note: s}
		state := api.FleetState{State: api.Paused, Hit: &hit, Notice: s, Holds: []api.Hold{{Owner: s, Reason: s}}}
		got := text(func(p *Printer) {
			p.Stack(api.Stack{Frames: frames, Hit: &hit}, StackOptions{Locals: true, Address: s})
			p.Tree(api.Call{Frames: frames})
			p.Goroutines(api.GoroutineList{Stacks: []api.GoroutineStack{{State: s, Frames: frames}}, Errors: []string{s}}, false)
			p.Value(v, api.Page{})
			p.Source(api.Source{Text: s, Notice: s}, 1, 1, 5)
			p.Hit(hit)
			p.Breakpoints([]api.Breakpoint{{BreakpointSpec: api.BreakpointSpec{Group: s, Location: s, Condition: s}, Unarmed: []api.Unarmed{{Process: s, Reason: s}}}})
			p.Status(api.Status{FleetState: state, Processes: []api.Process{{Name: s, Note: s}}}, false)
			p.Audit([]api.AuditEntry{{User: s, Detail: s}})
			p.Error("", errors.New(s))
		})
		if !utf8.ValidString(got) || strings.ContainsAny(got, "\x1b\r\x07\x08\x7f\u009b\u009d\u202e\u2066") {
			t.Fatalf("got %q", got)
		}
	})
}

func TestEscapeKeepsOrdinaryText(t *testing.T) {
	for given, want := range map[string]string{"é\t\"日本\\": "é\t\"日本\\", "a\n\xff\u202e": `a\n\xff\u202e`} {
		if got := Escape(given); got != want {
			t.Errorf("Escape(%q) = %q, want %q", given, got, want)
		}
	}
}
