//go:build linux

package finding

import (
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// listing is what `lull hits --json` prints.
type listing struct {
	Hits, Undecided []api.Hit
}

// awaitListed returns the list once it has some number of passes.
func (f *fleet) awaitListed(passes int) (list listing) {
	rig.Until(f.t, "each pass is listed", func() bool {
		list = rig.Ask[listing](f.Admin, "hits")
		return len(list.Hits)+len(list.Undecided) >= passes
	})
	return list
}

func TestAPassThatCannotBeJudgedIsListedAndTakesNoNumber(t *testing.T) {
	f := start(t)
	// A reader tests the condition, which has no value for a short name.
	set(f.Admin, "main.leaf", "--log", "{name}", "--if", `(name+".")[3:] != ""`, "--hit-count", "2")
	for i, name := range []string{"a", "b"} {
		f.sendEach(name)
		f.awaitListed(i + 1)
	}
	f.sendEach("first", "second")
	list := f.awaitListed(3)
	if len(list.Hits) != 1 || list.Hits[0].Message != "second" || len(list.Undecided) != 2 {
		t.Fatalf("the list is %+v", list)
	}
	pass := list.Undecided[1]
	if pass.Kind != api.HitUndecided || pass.Time.IsZero() || !strings.Contains(pass.Note, "out of bounds") {
		t.Errorf("the pass is %+v", pass)
	}
	if name := f.Admin.Do("print", "name", "--hit", pass.ID); !strings.Contains(name, `"b"`) {
		t.Errorf("its copy has the name %s", name)
	}
	if text := f.Admin.Do("hits"); !strings.Contains(text, pass.ID+"  undecided") || !strings.Contains(text, pass.Note) {
		t.Errorf("the text is %s", text)
	}
	if b := f.breakpoints()[0]; b.Hits != 1 || b.Undecided != 2 {
		t.Errorf("the breakpoint is %+v", b)
	}

	f.sendEach("c")
	f.awaitListed(4)
	if last := rig.Ask[listing](f.Admin, "hits", "--last", "1"); len(last.Hits) != 1 || last.Undecided != nil {
		t.Errorf("a script that asks for the last hit gets %+v", last)
	}
}

func TestAPassOnWhichItsProcessFindsNoValueIsListed(t *testing.T) {
	f := start(t)
	set(f.Admin, "main.leaf", "--if", `name[3] == 'x'`)
	f.sendEach("a", "false")
	list := f.awaitListed(1)
	if len(list.Hits) > 0 || !strings.Contains(list.Undecided[0].Note, "out of range") {
		t.Errorf("the list is %+v", list)
	}
}

func TestTraceFiresInAPoolsWorker(t *testing.T) {
	f := start(t)
	set(f.Admin, "main.leaf", "--trace", wanted, "--log", "{name}")
	f.send("/pool/stranger", "Traceparent", parent(other))
	f.send("/pool/own", "Traceparent", parent(wanted))
	if list := f.awaitListed(1); len(list.Hits) != 1 || list.Hits[0].Message != "own" {
		t.Errorf("the list is %+v", list)
	}
}

func TestAConditionSeesThatAGRPCCallWasAbandoned(t *testing.T) {
	f := start(t)
	set(f.Admin, "main.leaf", "--log", "{ctx.Err()}", "--if", "ctx.Err() != nil")
	const passes = 5
	for i := range passes {
		f.send("/grpc/answered")
		f.send("/grpc/abandoned")
		f.awaitListed(i + 1)
	}
	list := f.awaitListed(passes)
	if len(list.Hits) != passes || !strings.Contains(list.Hits[0].Message, "canceled") {
		t.Errorf("the list is %+v", list)
	}
}
