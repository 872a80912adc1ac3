// Package plans gets and keeps a host's plans, so that a new member of a known build is armed
// with no reader. They can always be made again, so the files are never synced.
package plans

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
)

// maxBuilds is far more than a host runs at once. Beyond it, the plans that were used longest ago go.
const maxBuilds = 256

// A Book is the plans in one folder, which has a file for each build.
type Book struct {
	dir  string
	disk disk

	mu     sync.Mutex // only the disk's is taken under it
	builds []*build   // the one that was used last is last
}

type build struct {
	id   target.BuildID
	path string
	disk *disk

	mu    sync.Mutex                     // held while plans are made, so that its members share the work
	plans map[hostapi.Goal]*hostapi.Plan // nil until the file has been read
}

// A line of a build's file is one plan, after its checksum.
type line struct {
	Goal hostapi.Goal  `json:"goal"`
	Plan *hostapi.Plan `json:"plan"`
}

var suffix = fmt.Sprint(".", hostapi.Protocol)

// Open returns the book in a folder, which is made when it is needed.
func Open(dir string) *Book {
	b := &Book{dir: dir}
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if id, ours := strings.CutSuffix(entry.Name(), suffix); ours {
			b.build(target.BuildID(id))
		} else {
			_ = os.RemoveAll(filepath.Join(dir, entry.Name())) // another release's; the next agent tries again
		}
	}
	return b
}

func (b *Book) build(id target.BuildID) *build {
	b.mu.Lock()
	defer b.mu.Unlock()
	found := &build{id: id, path: filepath.Join(b.dir, string(id)+suffix), disk: &b.disk}
	if i := slices.IndexFunc(b.builds, func(known *build) bool { return known.id == id }); i >= 0 {
		found = b.builds[i]
		b.builds = slices.Delete(b.builds, i, i+1)
	} else if len(b.builds) == maxBuilds {
		b.builds[0].remove()
		b.builds = slices.Delete(b.builds, 0, 1)
	}
	b.builds = append(b.builds, found)
	return found
}

// Get returns a build's plans for some goals, and has produce make those that it lacks.
// After an error it returns the rest.
func (b *Book) Get(id target.BuildID, goals []hostapi.Goal, produce func([]hostapi.Goal) ([]hostapi.Plan, error)) (map[hostapi.Goal]*hostapi.Plan, error) {
	known := b.build(id)
	known.mu.Lock()
	defer known.mu.Unlock()
	known.load()
	found := map[hostapi.Goal]*hostapi.Plan{}
	var lacking []hostapi.Goal
	for _, goal := range goals {
		if _, asked := found[goal]; !asked && known.plans[goal] == nil {
			lacking = append(lacking, goal)
		}
		found[goal] = known.plans[goal]
	}
	if len(lacking) == 0 {
		return found, nil
	}
	made, err := produce(lacking)
	lacking = lacking[:min(len(made), len(lacking))]
	for i, goal := range lacking {
		known.plans[goal], found[goal] = &made[i], &made[i]
	}
	known.save(os.O_APPEND, lacking)
	return found, err
}

// load passes over a line that a crash or a full disk has left unfinished, or that is damaged.
func (b *build) load() {
	if b.plans != nil {
		return
	}
	b.plans = map[hostapi.Goal]*hostapi.Plan{}
	data, _ := os.ReadFile(b.path)
	for text := range bytes.Lines(data) {
		sum, text, _ := bytes.Cut(bytes.TrimSpace(text), []byte(" "))
		if l := (line{}); string(sum) == checksum(text) && json.Unmarshal(text, &l) == nil {
			b.plans[l.Goal] = l.Plan
		}
	}
}

func checksum(text []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) }

// save does without the file on a full disk.
func (b *build) save(how int, goals []hostapi.Goal) {
	data := bytes.NewBufferString("\n")
	for _, goal := range goals {
		text, _ := json.Marshal(line{goal, b.plans[goal]}) // they always encode
		fmt.Fprintf(data, "%s %s\n", checksum(text), text)
	}
	b.disk.change(func() {
		_ = os.MkdirAll(filepath.Dir(b.path), 0o700)
		if file, err := os.OpenFile(b.path, os.O_WRONLY|os.O_CREATE|how, 0o600); err == nil {
			_, _ = data.WriteTo(file)
			_ = file.Close()
		}
	})
}

func (b *build) remove() {
	b.disk.change(func() { _ = os.Remove(b.path) }) // it may have none
}

// KeepOnly drops the plans of all other goals, once they are at least half of a build's.
func (b *Book) KeepOnly(goals []hostapi.Goal) {
	wanted := make(map[hostapi.Goal]bool, len(goals))
	for _, goal := range goals {
		wanted[goal] = true
	}
	b.mu.Lock()
	builds := slices.Clone(b.builds)
	b.mu.Unlock()
	for _, known := range builds {
		if known.mu.TryLock() { // one that is busy is left for the next call
			known.keepOnly(wanted)
			known.mu.Unlock()
		}
	}
}

func (b *build) keepOnly(wanted map[hostapi.Goal]bool) {
	if b.plans == nil && len(wanted) > 0 {
		return
	}
	kept := maps.Clone(b.plans)
	maps.DeleteFunc(kept, func(goal hostapi.Goal, _ *hostapi.Plan) bool { return !wanted[goal] })
	switch {
	case len(kept) == 0 && (b.plans == nil || len(b.plans) > 0):
		b.plans = map[hostapi.Goal]*hostapi.Plan{}
		b.remove()
	case len(kept) > 0 && 2*len(kept) <= len(b.plans):
		b.plans = kept
		b.save(os.O_TRUNC, slices.Collect(maps.Keys(kept)))
	}
}
