//go:build linux

package finding

import (
	"fmt"
	"strings"
	"testing"
	"time"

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

// A slow reader costs a pause, so this waits for a time at which the reader is prompt.
func TestAFalseConditionThatAReaderTestsPausesNoFleet(t *testing.T) {
	f := start(t)
	set(f.Admin, "main.leaf", "--snapshot", "--if", `name+"." == "wanted."`)
	client := f.Admin.API()
	lastPause := func() string { return fmt.Sprint(rig.Must(api.GetTimeline.Call(t.Context(), client, api.None{}))) }
	rig.Until(t, "some passes in a row are tested with no pause", func() bool {
		before := lastPause()
		f.sendEach("a", "b", "c")
		time.Sleep(time.Second / 2) // so that passes stay too rare to suspend the breakpoint
		return lastPause() == before
	})
	f.sendEach("wanted")
	if hit := f.awaitListed(1).Hits[0]; hit.Kind != api.HitSnapshot {
		t.Errorf("the hit is %+v", hit)
	}
}
