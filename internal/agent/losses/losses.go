// Package losses counts the passes that were not listed as hits, and why, so that none goes in silence.
// Those that have no records of their own are gathered into runs, which the agent lists.
package losses

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hostapi"
)

// lossDelay lets losses gather, since each report of them carries the whole inventory.
const lossDelay = 100 * time.Millisecond

// Table counts the passes that could not even be listed. A count is told only
// once it is in the run folder, so that the next agent goes on from it.
type Table struct {
	RunsChanged notify.Signal

	dir       members.RunDir
	tell      func()
	fleetTime func() time.Time

	together sync.Mutex // taken before mu

	mu     sync.Mutex
	counts lossCounts
	saved  map[int]int // by breakpoint
	due    bool        // counts has changed, and will be saved
	news   bool        // and then told

	savedStamp  hostapi.SkipsStamp
	savedFaults map[int][]api.Fault
	copies      map[int]int            // see CountCopy
	openRuns    map[runKey]*Run        // the latest of each key
	comeAgain   map[string]map[int]int // the last agent's InRings
	inRingsNext map[QueuedPass]int     // see InRingWithBacklog
}

type lossCounts struct {
	Stamp        hostapi.SkipsStamp        `json:"stamp"`
	Fleet        string                    `json:"fleet"`
	ByBreakpoint map[int]int               `json:"by_breakpoint"`
	ByRing       map[uint64]map[int]uint64 `json:"by_process"` // how much of each process's overflow is counted

	Faults map[int][]api.Fault            `json:"faults"`
	ByStub map[uint64]map[int]faultCounts `json:"by_stub"` // how many of each process's faults are counted

	Backlogs map[string]Backlog     `json:"backlogs"`
	InRings  map[string]map[int]int `json:"also_in_rings"` // by queue and breakpoint, the passes that their rings have too

	Unsent   []unsentHits        `json:"unsent,omitempty"`
	Missing  []missingHits       `json:"missing,omitempty"`
	Offered  map[int]bool        `json:"offered,omitempty"`  // see NoteOffer
	Departed map[uint64][]uint64 `json:"departed,omitempty"` // by process, the places that Depart may not have freed

	Inherited map[int]bool `json:"inherited,omitempty"` // see Departure

	Runs    []*Run                            `json:"runs,omitempty"`
	LastRun uint64                            `json:"last_run,omitempty"`
	InRuns  map[uint64]map[int]unlistedCounts `json:"in_runs"` // how many of each process's unlisted faults are in runs
}

// Open goes on from the last agent's counts. It calls tell when there are new ones to report.
func Open(dir members.RunDir, orders hostapi.Orders, tell func(), fleetTime func() time.Time) (*Table, error) {
	l := &Table{dir: dir, tell: tell, fleetTime: fleetTime, copies: map[int]int{}, counts: lossCounts{ByBreakpoint: map[int]int{}, ByRing: map[uint64]map[int]uint64{}}}
	l.counts.Faults, l.counts.ByStub = map[int][]api.Fault{}, map[uint64]map[int]faultCounts{}
	l.counts.Backlogs, l.counts.InRuns, l.openRuns = map[string]Backlog{}, map[uint64]map[int]unlistedCounts{}, map[runKey]*Run{}
	l.counts.Offered, l.counts.Departed, l.inRingsNext = map[int]bool{}, map[uint64][]uint64{}, map[QueuedPass]int{}
	l.counts.Inherited = map[int]bool{}
	if err := members.ReadJSON(dir.LossesFile(), &l.counts); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	l.comeAgain, l.counts.InRings = l.counts.InRings, map[string]map[int]int{Uncounted: {}, Unread: {}}
	l.KeepOnly(orders)
	l.saved, l.savedFaults = maps.Clone(l.counts.ByBreakpoint), maps.Clone(l.counts.Faults)
	if l.savedStamp = l.counts.Stamp; l.savedStamp.Epoch == 0 {
		l.counts.Stamp.Epoch = rand.Uint64() | 1
		l.write() // so that no count is told under two epochs
	}
	return l, nil
}

// Stamp dates the counts that are read after it.
func (l *Table) Stamp() hostapi.SkipsStamp {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.savedStamp
}

// KeepOnly forgets the sums of the breakpoints that are not in some orders.
func (l *Table) KeepOnly(orders hostapi.Orders) {
	l.mu.Lock()
	defer l.mu.Unlock()
	gone := func(id, _ int) bool {
		_, stands := orders.Intents.ByID[id]
		return !stands || orders.Fleet != l.counts.Fleet
	}
	maps.DeleteFunc(l.counts.ByBreakpoint, gone)
	maps.DeleteFunc(l.saved, gone)
	l.forgetFaults(func(id int) bool { return gone(id, 0) })
	if orders.Fleet != l.counts.Fleet { // a breakpoint that is only cleared still has passes to account for
		for _, backlog := range l.counts.Backlogs {
			clear(backlog.Waiting)
		}
		l.counts.Unsent, l.counts.Missing, l.counts.Runs = nil, nil, nil
		clear(l.openRuns)
	}
	l.counts.Fleet = orders.Fleet
}

// Follows reports whether some of a breakpoint's passes are in a run, or would be if the disk were lost.
func (l *Table) Follows(breakpoint int) bool {
	waits := l.Waiting()[breakpoint] > 0
	l.mu.Lock()
	defer l.mu.Unlock()
	return waits || slices.ContainsFunc(l.counts.Runs, func(run *Run) bool { return run.Breakpoint == breakpoint }) ||
		slices.ContainsFunc(l.counts.Unsent, func(unsent unsentHits) bool { return unsent.Hits[breakpoint] > 0 })
}

func (l *Table) At(breakpoint int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.saved[breakpoint]
}

func (l *Table) Add(breakpoint int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.charge(breakpoint, 1)
}

// Overflowed charges a breakpoint with what is new in the total that a process has lost of it.
func (l *Table) Overflowed(from Source, total uint64, breakpoint int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	incarnation := from.Incarnation
	if l.counts.ByRing[incarnation] == nil {
		l.counts.ByRing[incarnation] = map[int]uint64{}
	}
	if counted := l.counts.ByRing[incarnation][breakpoint]; total > counted {
		l.counts.ByRing[incarnation][breakpoint] = total
		l.chargeLost(breakpoint, from, int(total-counted), api.NotRecorded)
	}
}

func (l *Table) charge(breakpoint, count int) {
	l.counts.ByBreakpoint[breakpoint] += count
	l.counts.Stamp.Version++
	l.news = true
	l.saveSoon()
}

func (l *Table) saveSoon() {
	if !l.due {
		l.due = true
		time.AfterFunc(lossDelay, func() { l.Together(l.save) })
	}
}

// Together keeps a delayed save from falling between some changes.
func (l *Table) Together(change func()) {
	l.together.Lock()
	defer l.together.Unlock()
	change()
}

// saveNow needs the lock.
func (l *Table) saveNow() {
	if members.WriteJSON(l.dir.LossesFile(), l.counts) != nil {
		l.saveSoon() // which reports it
	}
}

// Flush saves what has been counted, before the agent ends.
func (l *Table) Flush() {
	l.mu.Lock()
	due := l.due
	l.mu.Unlock()
	if due {
		l.save()
	}
}

func (l *Table) save() {
	if l.write() {
		l.tell()
	}
}

func (l *Table) write() (news bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	ended := func(incarnation uint64) bool {
		_, err := os.Stat(l.dir.TrapFile(incarnation))
		return errors.Is(err, fs.ErrNotExist)
	}
	maps.DeleteFunc(l.counts.ByRing, func(incarnation uint64, _ map[int]uint64) bool { return ended(incarnation) })
	maps.DeleteFunc(l.counts.ByStub, func(incarnation uint64, _ map[int]faultCounts) bool { return ended(incarnation) })
	maps.DeleteFunc(l.counts.Departed, func(incarnation uint64, _ []uint64) bool { return ended(incarnation) })
	maps.DeleteFunc(l.counts.InRuns, func(incarnation uint64, _ map[int]unlistedCounts) bool { return ended(incarnation) })
	if err := members.WriteJSON(l.dir.LossesFile(), l.counts); err != nil {
		slog.Warn("cannot save the counts of skipped passes, so a restart would lower them", "error", err)
	}
	l.saved, l.due = maps.Clone(l.counts.ByBreakpoint), false
	l.savedFaults, l.savedStamp = maps.Clone(l.counts.Faults), l.counts.Stamp
	news, l.news = l.news, false
	return news
}
