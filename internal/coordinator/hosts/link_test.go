package hosts

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnAbsenceCountsFromTheSilenceOrTheSessionsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &Link{cancel: func() {}}
		aSecondLater := func(want time.Duration) {
			t.Helper()
			if time.Sleep(time.Second); link.Absence() != want {
				t.Errorf("the absence is %v, and not %v", link.Absence(), want)
			}
		}
		link.SetSilent(true)
		aSecondLater(time.Second)
		link.SetSilent(false)
		aSecondLater(0)
		link.End()
		aSecondLater(time.Second)
		link.SetSilent(true)
		aSecondLater(2 * time.Second)
	})
}

func TestOnlyALongSilenceEndsAPresence(t *testing.T) {
	for silence, want := range map[time.Duration]time.Duration{longSilence / 2: longSilence / 2, longSilence: 0} {
		synctest.Test(t, func(t *testing.T) {
			link := new(Link)
			link.returned.Store(new(time.Now()))
			link.SetSilent(true)
			time.Sleep(silence)
			during := link.Presence()
			if link.SetSilent(false); during != want || link.Presence() != want {
				t.Errorf("a silence of %v leaves %v and then %v, and not %v", silence, during, link.Presence(), want)
			}
		})
	}
}
