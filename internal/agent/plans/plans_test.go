package plans

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lull.example/lull/internal/base/must"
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

func TestAFileThatWasCutShortLosesOnlyItsLastPlan(t *testing.T) {
	dir := t.TempDir()
	var made []string
	get := func(locations ...string) {
		var goals []hostapi.Goal
		for _, location := range locations {
			goals = append(goals, hostapi.Goal{Location: location})
		}
		must.Get(Open(dir).Get("a", goals, func(lacking []hostapi.Goal) ([]hostapi.Plan, error) {
			for _, goal := range lacking {
				made = append(made, goal.Location)
			}
			return make([]hostapi.Plan, len(lacking)), nil
		}))
	}
	get("x", "y", "y")
	path := filepath.Join(dir, "a"+suffix)
	must.Succeed(t, os.Truncate(path, must.Get(os.Stat(path)).Size()-3))
	get("x", "y")
	if get("x", "y"); !slices.Equal(made, []string{"x", "y", "y"}) {
		t.Errorf("it made %v", made)
	}
}
