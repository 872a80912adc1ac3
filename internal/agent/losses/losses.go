// Package losses accounts for the passes that have no records of their own, so that none goes in silence. It gathers them into runs,
// which the agent lists. The coordinator sums up what is listed.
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
	"lull.example/lull/internal/passlog"
)

// lossDelay lets losses gather, since each report of them carries the whole inventory.
const lossDelay = 100 * time.Millisecond

// Table counts such passes. A count is told only
// once it is in the run folder, so that the next agent goes on from it.
type Table struct {
	RunsChanged notify.Signal

	dir       members.RunDir
	tell      func()
	fleetTime func() time.Time

	mu     sync.Mutex
	counts lossCounts
	passes passFile
	due    bool // counts has changed, and will be saved
	news   bool // and then told

	savedStamp  hostapi.SkipsStamp
	savedFaults map[int][]api.Fault
	copies      map[int]int     // see CountCopy
	openRuns    map[runKey]*Run // the latest of each key
}

type lossCounts struct {
	Stamp  hostapi.SkipsStamp        `json:"stamp"`
	Fleet  string                    `json:"fleet"`
	ByRing map[uint64]map[int]uint64 `json:"by_process"` // how much of each process's overflow is counted

	Faults map[int][]api.Fault            `json:"faults"`
	ByStub map[uint64]map[int]faultCounts `json:"by_stub"` // how many of each process's faults are counted

	Unsent   []unsentHits        `json:"unsent,omitempty"`
	Missing  []missingHits       `json:"missing,omitempty"`
	Departed map[uint64][]uint64 `json:"departed,omitempty"` // by process, the places that Depart may not have freed

	Inherited map[int]bool `json:"inherited,omitempty"` // see Departure

	Runs    []*Run                            `json:"runs,omitempty"`
	Gaps    []Run                             `json:"gaps,omitempty"` // the runs of the passlog's gaps
	LastRun uint64                            `json:"last_run,omitempty"`
	InRuns  map[uint64]map[int]unlistedCounts `json:"in_runs"` // how many of each process's unlisted faults are in runs
}

// Open goes on from the last agent's counts. It calls tell when there are new ones to report.
func Open(dir members.RunDir, orders hostapi.Orders, tell func(), fleetTime func() time.Time) (*Table, error) {
	l := &Table{dir: dir, tell: tell, fleetTime: fleetTime, copies: map[int]int{}, counts: lossCounts{ByRing: map[uint64]map[int]uint64{}}}
	l.counts.Faults, l.counts.ByStub = map[int][]api.Fault{}, map[uint64]map[int]faultCounts{}
	l.counts.InRuns, l.openRuns = map[uint64]map[int]unlistedCounts{}, map[runKey]*Run{}
	l.counts.Departed, l.counts.Inherited = map[uint64][]uint64{}, map[int]bool{}
	if err := members.ReadJSON(dir.LossesFile(), &l.counts); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var err error
	if l.passes, err = openPassFile(dir); err != nil {
		return nil, err
	}
	l.KeepOnly(orders)
	l.savedFaults = maps.Clone(l.counts.Faults)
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
	l.forgetFaults(func(id int) bool {
		_, stands := orders.Intents.ByID[id]
		return !stands || orders.Fleet != l.counts.Fleet
	})
	if orders.Fleet != l.counts.Fleet { // a breakpoint that is only cleared still has passes to account for
		if l.passes.Len() > 0 {
			l.passes.Log = passlog.Replay(nil)
			l.passes.compact()
		}
		l.counts.Unsent, l.counts.Missing, l.counts.Runs, l.counts.Gaps = nil, nil, nil, nil
		clear(l.openRuns)
	}
	l.counts.Fleet = orders.Fleet
}

// Follows reports whether some of a breakpoint's passes are in a run, or its hits would be if the disk were lost.
func (l *Table) Follows(breakpoint int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.counts.Runs, func(run *Run) bool { return run.Breakpoint == breakpoint }) ||
		slices.ContainsFunc(l.counts.Unsent, func(unsent unsentHits) bool { return unsent.Hits[breakpoint] > 0 })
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

func (l *Table) noteNews() {
	l.counts.Stamp.Version++
	l.news = true
	l.saveSoon()
}

func (l *Table) saveSoon() {
	if !l.due {
		l.due = true
		time.AfterFunc(lossDelay, l.save)
	}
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
	l.due = false
	l.savedFaults, l.savedStamp = maps.Clone(l.counts.Faults), l.counts.Stamp
	news, l.news = l.news, false
	return news
}
