// Package plans keeps a host's plans, so that a new member of a known build is armed
// with no reader. They can always be made again, so the files are never synced.
package plans

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
)

// A Book is the plans in one folder.
type Book struct {
	dir string

	mu     sync.Mutex // taken after a build's own
	builds map[target.BuildID]*build
}

type build struct {
	mu    sync.Mutex // held while plans are made, so that its members share the work
	plans map[hostapi.Goal]*hostapi.Plan
}

// Open returns the book in a folder, which is made when it is needed.
func Open(dir string) *Book { return &Book{dir: dir, builds: map[target.BuildID]*build{}} }

func nameOf(goal hostapi.Goal) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %#v", hostapi.Protocol, goal))
	return fmt.Sprintf("%x", sum[:16])
}

func (b *Book) path(id target.BuildID, goal hostapi.Goal) string {
	return filepath.Join(b.dir, nameOf(goal), string(id))
}

// Get returns a build's plans for some goals, and has produce make those that it lacks.
// After an error it returns the rest.
func (b *Book) Get(id target.BuildID, goals []hostapi.Goal, produce func([]hostapi.Goal) ([]hostapi.Plan, error)) (map[hostapi.Goal]*hostapi.Plan, error) {
	b.mu.Lock()
	if b.builds[id] == nil {
		b.builds[id] = &build{plans: map[hostapi.Goal]*hostapi.Plan{}}
	}
	known := b.builds[id]
	b.mu.Unlock()

	known.mu.Lock()
	defer known.mu.Unlock()
	found := map[hostapi.Goal]*hostapi.Plan{}
	var lacking []hostapi.Goal
	for _, goal := range goals {
		if known.plans[goal] == nil {
			known.plans[goal] = load(b.path(id, goal))
		}
		if found[goal] = known.plans[goal]; found[goal] == nil {
			lacking = append(lacking, goal)
		}
	}
	if len(lacking) == 0 {
		return found, nil
	}
	made, err := produce(lacking)
	for i, plan := range made[:min(len(made), len(lacking))] {
		known.plans[lacking[i]], found[lacking[i]] = &plan, &plan
		save(b.path(id, lacking[i]), plan)
	}
	return found, err
}

// load returns nil for a file that is missing, or that a crash has left unfinished.
func load(path string) (plan *hostapi.Plan) {
	if data, err := os.ReadFile(path); err != nil || json.Unmarshal(data, &plan) != nil {
		return nil
	}
	return plan
}

// save does without the file on a full disk.
func save(path string, plan hostapi.Plan) {
	if data, err := json.Marshal(plan); err == nil && os.MkdirAll(filepath.Dir(path), 0o700) == nil {
		_ = os.WriteFile(path, data, 0o600)
	}
}

// KeepOnly drops the plans of all other goals.
func (b *Book) KeepOnly(goals []hostapi.Goal) {
	wanted := map[string]bool{}
	for _, goal := range goals {
		wanted[nameOf(goal)] = true
	}
	entries, _ := os.ReadDir(b.dir)
	dropped := false
	for _, entry := range entries {
		if !wanted[entry.Name()] {
			_ = os.RemoveAll(filepath.Join(b.dir, entry.Name())) // the next call tries again
			dropped = true
		}
	}
	if dropped { // the others are read again if they are needed
		b.mu.Lock()
		defer b.mu.Unlock()
		clear(b.builds)
	}
}
