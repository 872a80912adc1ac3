package counts

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
)

func TestANewCountDoesNotWaitForAHostThatWasLostEarlier(t *testing.T) {
	for name, test := range map[string]struct {
		absence, want time.Duration
		arrival       int64
		steady        []string
	}{
		"just gone":         {absence: time.Second, arrival: 2, steady: []string{"b"}, want: hitcount.AskTime},
		"lost":              {absence: hitcount.AskTime, arrival: 2},
		"a late pass":       {absence: hitcount.AskTime, arrival: 3, steady: []string{"b"}},
		"both were cut off": {absence: hitcount.AskTime, arrival: 3, want: hitcount.AskTime},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t, "", 1)
			f.logOnAllHosts()
			f.fleet.AbsentFor = func(least time.Duration) []string {
				if test.absence < least {
					return nil
				}
				return []string{"a"}
			}
			f.fleet.PresentFor = func(time.Duration) []string { return test.steady }
			f.fleet.AskWaiting = func(ctx context.Context, _ string, _ int) (hostapi.Waiting, error) {
				<-ctx.Done()
				return hostapi.Waiting{}, ctx.Err()
			}
			began := time.Now().Add(time.Nanosecond) // tell sleeps that long first
			f.tell("b", test.arrival, 0, hitcount.Report{Epoch: 20, Wanted: 1}, passAt(2, 1))
			if waited := time.Since(began); waited != test.want {
				t.Errorf("%s: the pass waited %v, and not %v", name, waited, test.want)
			}
			if hits := f.listed(); len(hits) != 1 || !strings.Contains(hits[0].Note, "host a, which did not answer") {
				t.Errorf("the hits are %+v", hits)
			}
		})
	}
}

func TestAHitSaysThatItsHostWasLeftOutOfTheCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, ">= 2", 2)
		f.logOnAllHosts()
		f.fleet.AskWaiting = func(context.Context, string, int) (hostapi.Waiting, error) { return hostapi.Waiting{}, nil }
		f.fleet.AbsentFor = func(time.Duration) []string { return []string{"a"} }
		f.tell("b", 2, 0, hitcount.Report{Epoch: 20, Wanted: 1}, passAt(2, 1))
		f.fleet.AbsentFor = func(time.Duration) []string { return nil }
		f.tell("a", 9, 0, hitcount.Report{Epoch: 10, Wanted: 2}, passAt(1, 1), passAt(9, 2))
		f.expect("1", "9")
		for _, hit := range f.listed() {
			if strings.Contains(hit.Note, "host a did not answer") != (hit.ID == "1") {
				t.Errorf("hit %s has the note %q", hit.ID, hit.Note)
			}
		}
	})
}
