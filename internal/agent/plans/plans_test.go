package plans

import (
	"errors"
	"testing"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
)

func TestPlansAreMadeOnceForEachBuild(t *testing.T) {
	dir, goal := t.TempDir(), hostapi.Goal{Location: "main.serve"}
	expect := func(when string, book *Book, build target.BuildID, wantMade bool) {
		t.Helper()
		made := false
		plans, err := book.Get(build, []hostapi.Goal{goal}, func([]hostapi.Goal) ([]hostapi.Plan, error) {
			made = true
			return []hostapi.Plan{{Function: string(build)}}, nil
		})
		if err != nil || made != wantMade || plans[goal].Function != string(build) {
			t.Errorf("%s: got %+v, %v, made: %v", when, plans[goal], err, made)
		}
	}
	book := Open(dir)
	if plans, err := book.Get("a", []hostapi.Goal{goal}, func([]hostapi.Goal) ([]hostapi.Plan, error) { return nil, errors.New("no reader") }); err == nil || plans[goal] != nil {
		t.Errorf("with no reader: got %+v, %v", plans[goal], err)
	}
	expect("at first", book, "a", true)
	expect("again", book, "a", false)
	expect("for another build", book, "b", true)
	book.KeepOnly([]hostapi.Goal{goal})
	expect("after a restart", Open(dir), "a", false)
	book.KeepOnly(nil)
	expect("once it was cleared", book, "a", true)
}
