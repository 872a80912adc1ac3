package recovery

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/backup"
	"lull.example/lull/internal/coordinator/counts"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/hitcount"
)

var notesTable = store.Table[[]byte]("notes")

// notes are the small facts that no agent would bring back. Copies of any age merge.
type notes struct {
	Removed  map[string]time.Time           `json:"removed,omitempty"`  // snapshots
	Departed map[int]hitcount.Departed      `json:"departed,omitempty"` // by breakpoint
	Skips    map[int]map[uint64]hosts.Skips `json:"skips,omitempty"`    // by breakpoint and the epoch of their SkipsStamp
}

// A notebook keeps the notes on the disk, and gives them to the backups.
type notebook struct {
	*Fleet
	counts  *counts.Counts
	stayers func() map[string]*hosts.Link
	failed  atomic.Bool // the disk has refused the notes

	mu    sync.Mutex // only the snapshots' and the disk's queue are taken under it
	notes notes
	saved string
}

func (b *notebook) open() error {
	b.notes = notes{Departed: map[int]hitcount.Departed{}, Skips: map[int]map[uint64]hosts.Skips{}}
	b.saved = noNotes
	stored, err := notesTable.Load(b.DB, "notes")
	if err != nil || stored == nil {
		return err
	}
	b.saved = string(stored)
	return b.restore(bufio.NewReader(bytes.NewReader(stored)))
}

func (b *notebook) restore(from *bufio.Reader) error {
	var other notes
	if err := json.NewDecoder(from).Decode(&other); err != nil {
		return err
	}
	b.Snapshots.Forget(other.Removed)
	b.merge(other)
	return nil
}

func (b *notebook) merge(other notes) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for id, departed := range other.Departed {
		if len(departed) > 0 {
			b.notes.Departed[id] = b.notes.Departed[id].Merge(departed)
		}
	}
	for id, byEpoch := range other.Skips {
		for epoch, skips := range byEpoch {
			known, found := b.notes.Skips[id][epoch]
			if skips.Version < known.Version || !found && skips.Lost == 0 && len(skips.Faults) == 0 {
				continue
			}
			if b.notes.Skips[id] == nil {
				b.notes.Skips[id] = map[uint64]hosts.Skips{}
			}
			b.notes.Skips[id][epoch] = skips
		}
	}
}

// Departed returns the counts of the hosts that have left a breakpoint. The map does not change.
func (b *notebook) Departed(id int) hitcount.Departed {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.notes.Departed[id]
}

// AddSkips adds what each boot of each host has skipped. It notes those that it shows.
func (b *notebook) AddSkips(breakpoint *api.Breakpoint) {
	all := b.Hosts.Skips(breakpoint.ID)
	b.merge(notes{Skips: map[int]map[uint64]hosts.Skips{breakpoint.ID: all}})
	b.mu.Lock()
	defer b.mu.Unlock()
	for epoch, skips := range b.notes.Skips[breakpoint.ID] {
		if _, isPresent := all[epoch]; isPresent {
			continue
		}
		if skips.Condition != breakpoint.Condition {
			skips.Faults = nil
		}
		all[epoch] = skips
	}
	for _, epoch := range slices.Sorted(maps.Keys(all)) { // the order decides which reasons are left out
		breakpoint.Skipped, breakpoint.Faults = breakpoint.Skipped+all[epoch].Lost, api.AddFaults(breakpoint.Faults, all[epoch].Faults...)
	}
	slices.SortFunc(breakpoint.Faults, func(a, b api.Fault) int { return cmp.Compare(a.Reason, b.Reason) })
}

// look brings the notes up to date, and begins to store them.
func (b *notebook) look() {
	now := notes{Departed: map[int]hitcount.Departed{}, Skips: map[int]map[uint64]hosts.Skips{}}
	intents, stayers := b.Orders.Get().Intents, b.stayers()
	hasLeft := func(host string) bool { _, stays := stayers[host]; return !stays }
	for id, intent := range intents.ByID {
		if now.Skips[id] = b.Hosts.Skips(id); intent.Counts() {
			now.Departed[id] = b.counts.Departed(id, hasLeft)
		}
	}
	b.merge(now)
	isCleared := func(id int) bool { _, stands := intents.ByID[id]; return !stands && intents.Knows(id) }
	b.mu.Lock()
	defer b.mu.Unlock()
	b.notes.Removed = b.Snapshots.Removed()
	maps.DeleteFunc(b.notes.Departed, func(id int, _ hitcount.Departed) bool { return isCleared(id) })
	maps.DeleteFunc(b.notes.Skips, func(id int, _ map[uint64]hosts.Skips) bool { return isCleared(id) })
	b.save()
}

// items leaves out the skips of the hosts that are here, which have those themselves.
func (b *notebook) items() ([]backup.Item, error) {
	b.look()
	here := map[uint64]bool{}
	for _, link := range b.stayers() {
		if link != nil && link.Away() == 0 {
			here[b.Hosts.InventoryOf(link).Skips.Epoch] = true
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	part := notes{Removed: b.notes.Removed, Departed: b.notes.Departed, Skips: map[int]map[uint64]hosts.Skips{}}
	for id, byEpoch := range b.notes.Skips {
		byEpoch = maps.Clone(byEpoch)
		if maps.DeleteFunc(byEpoch, func(epoch uint64, _ hosts.Skips) bool { return here[epoch] }); len(byEpoch) > 0 {
			part.Skips[id] = byEpoch
		}
	}
	text, err := json.Marshal(part)
	if err != nil || string(text) == noNotes {
		return nil, err
	}
	return []backup.Item{{Key: string(text), Write: func(to io.Writer) error { _, err := to.Write(text); return err }}}, nil
}

const noNotes = "{}"

// save needs b.mu.
func (b *notebook) save() {
	text, _ := json.Marshal(b.notes) // they always encode
	if b.failed.Swap(false) || string(text) != b.saved {
		b.saved = string(text)
		b.DB.Post(func(tx *store.Tx) { notesTable.Put(tx, "notes", text) }, func(err error) {
			if err != nil {
				b.failed.Store(true)
			}
		})
	}
}
