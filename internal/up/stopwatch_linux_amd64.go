package up

import (
	"os"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/inject/clock"
)

// A stopwatch counts the time that services have had, which a pause or a slow clock makes less than real time.
// With no clock that it can read, it counts real time.
type stopwatch struct {
	pages   map[string]int64 // the last reading of each clock page, or 0
	read    time.Time
	counted time.Duration
}

// startStopwatch follows the slowest of the clocks of some agents' homes.
func startStopwatch(homes ...home.Home) *stopwatch {
	w := &stopwatch{pages: map[string]int64{}, read: time.Now()}
	for _, h := range homes {
		if dir, _, err := members.RunDirOf(h); err == nil {
			w.pages[dir.ClockPage()] = 0
		}
	}
	w.elapsed()
	return w
}

func (w *stopwatch) elapsed() time.Duration {
	passed := time.Since(w.read)
	w.read = w.read.Add(passed)
	for page, before := range w.pages {
		now, err := clock.Read(page)
		if w.pages[page] = now; err == nil && before != 0 {
			passed = min(passed, max(time.Duration(now-before), 0)) // an unused clock may be stepped
		}
	}
	w.counted += passed
	return w.counted
}

// agentHomes returns those of all the agents that may run for a home.
func agentHomes(h home.Home) []home.Home {
	homes := []home.Home{h}
	entries, _ := os.ReadDir(h.Path(hostsFolder)) // missing if there is one host
	for _, entry := range entries {
		homes = append(homes, home.Home(h.Path(hostsFolder, entry.Name())))
	}
	return homes
}
