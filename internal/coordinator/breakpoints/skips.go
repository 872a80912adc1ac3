package breakpoints

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
)

var skipsTable = store.Table[[]byte]("skipped-passes")

// SkipsByBoot has what each boot of each host has skipped, by breakpoint and the epoch of its SkipsStamp.
type SkipsByBoot = map[int]map[uint64]hosts.Skips

// Skips stores the passes that hosts could not list, so that those of a host that has gone are still counted.
type Skips struct {
	db     *store.DB
	orders *intents.Book
	hosts  *hosts.Table
	failed atomic.Bool // the disk has refused them

	mu    sync.Mutex // only the disk's queue is taken under it
	all   SkipsByBoot
	saved string
}

// OpenSkips takes up those in a database.
func OpenSkips(db *store.DB, orders *intents.Book, table *hosts.Table) (*Skips, error) {
	s := &Skips{db: db, orders: orders, hosts: table, all: SkipsByBoot{}, saved: "{}"}
	stored, err := skipsTable.Load(db, "all")
	if err != nil || stored == nil {
		return s, err
	}
	s.saved = string(stored)
	return s, json.Unmarshal(stored, &s.all)
}

// Merge takes in skips of any age.
func (s *Skips) Merge(other SkipsByBoot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, byEpoch := range other {
		for epoch, skips := range byEpoch {
			known, found := s.all[id][epoch]
			if skips.Version < known.Version || !found && skips.Lost == 0 && len(skips.Faults) == 0 {
				continue
			}
			if s.all[id] == nil {
				s.all[id] = map[uint64]hosts.Skips{}
			}
			skips.Lost = max(skips.Lost, known.Lost)
			s.all[id][epoch] = skips
		}
	}
}

// addTo adds a breakpoint's. It notes those that it shows.
func (s *Skips) addTo(breakpoint *api.Breakpoint) {
	all := s.hosts.Skips(breakpoint.ID)
	s.Merge(SkipsByBoot{breakpoint.ID: all})
	s.mu.Lock()
	defer s.mu.Unlock()
	for epoch, skips := range s.all[breakpoint.ID] {
		if _, isPresent := all[epoch]; isPresent {
			continue
		}
		if skips.Condition != breakpoint.Condition {
			skips.Faults = nil
		}
		all[epoch] = skips
	}
	for _, epoch := range slices.Sorted(maps.Keys(all)) { // the order decides which reasons are left out
		breakpoint.Skipped, breakpoint.Faults = breakpoint.Skipped+s.all[breakpoint.ID][epoch].Lost, api.AddFaults(breakpoint.Faults, all[epoch].Faults...)
	}
	slices.SortFunc(breakpoint.Faults, func(a, b api.Fault) int { return cmp.Compare(a.Reason, b.Reason) })
}

// Save takes in the hosts' latest, and begins to store them if they have changed.
func (s *Skips) Save() {
	now, intents := SkipsByBoot{}, s.orders.Get().Intents
	for id := range intents.ByID {
		now[id] = s.hosts.Skips(id)
	}
	s.Merge(now)
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.all, func(id int, _ map[uint64]hosts.Skips) bool {
		_, stands := intents.ByID[id]
		return !stands && intents.Knows(id)
	})
	text, _ := json.Marshal(s.all) // they always encode
	if s.failed.Swap(false) || string(text) != s.saved {
		s.saved = string(text)
		s.db.Post(func(tx *store.Tx) { skipsTable.Put(tx, "all", text) }, func(err error) {
			if err != nil {
				s.failed.Store(true)
			}
		})
	}
}
