package migrate

import (
	"errors"
	"slices"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/base/store/storetest"
)

func TestAStepRunsUntilItHasSucceededOnce(t *testing.T) {
	db := storetest.Open(t)
	var ran []string
	failure := errors.New("cut short")
	steps := []step{
		{"first", func(*store.DB) error { ran = append(ran, "first"); return nil }},
		{"second", func(*store.DB) error { ran = append(ran, "second"); return failure }},
		{"third", func(*store.DB) error { ran = append(ran, "third"); return nil }},
	}
	if err := apply(db, steps); !errors.Is(err, failure) {
		t.Fatalf("got %v", err)
	}
	failure = nil
	must.Succeed(t, apply(db, steps))
	must.Succeed(t, apply(db, steps))
	if want := []string{"first", "second", "second", "third"}; !slices.Equal(ran, want) {
		t.Errorf("the steps ran as %v, want %v", ran, want)
	}
}
