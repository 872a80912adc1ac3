package snapshots

import (
	"bytes"
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unique"
	"weak"

	"github.com/fxamacker/cbor/v2"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/snapshot"
)

var (
	manifests = store.Table[[]byte]("snapshots")
	summaries = store.Table[[]byte]("snapshot-summaries")
	// sources has each distinct block of snapshot.Sources once, by its hash. All snapshots of one breakpoint have the same.
	sources = store.Table[[]byte]("snapshot-sources")
)

// A Kept snapshot's Manifest does not change once it is finished.
type Kept struct {
	snapshot.Manifest
	*entry
}

// An entry is all that a store always has of a snapshot in memory. A day's manifests would take gigabytes, so each is read when it is needed.
type entry struct {
	Name string
	// These have the users whom the audit log has named for it since the coordinator started.
	Readers, Savers sync.Map

	fileSize int64     // zero unless it is a file
	finished time.Time // zero while it is a draft
	export   atomic.Pointer[snapshot.Export]

	// These are guarded by the store.
	sum          summary
	isReadLogged bool
	size         int64        // toward the quota
	draftHolds   []segment.ID // all that it has been given, until it is finished
	whole        *Kept        // set unless the log has its manifest
	lastRead     weak.Pointer[Kept]
}

// A summary is what retention needs to know of a finished snapshot. The log has it as CBOR, which a new leader reads four times as fast as JSON.
type summary struct {
	Owner    string   `cbor:"1,keyasint"`
	Hits     []string `cbor:"2,keyasint"` // each moment's
	HitTime  int64    `cbor:"3,keyasint"`
	Finished int64    `cbor:"4,keyasint"`
	Builds   []string `cbor:"5,keyasint"`
	Sources  []byte   `cbor:"6,keyasint"` // their hash
	// IsPaused says that it is of a pause, which may be kept again.
	IsPaused bool `cbor:"7,keyasint,omitempty"`
	// Own and Heaps are the segments that it holds. NeedsHeaps says that some process has no image of its request's own pages.
	Own        []segment.ID `cbor:"8,keyasint,omitempty"`
	Heaps      []segment.ID `cbor:"9,keyasint,omitempty"`
	OwnBytes   int64        `cbor:"10,keyasint,omitempty"`
	HeapBytes  int64        `cbor:"11,keyasint,omitempty"`
	NeedsHeaps bool         `cbor:"12,keyasint,omitempty"`
	// BaseSizes has the length of each of Heaps, or zero for one that was written for this snapshot.
	BaseSizes []int64 `cbor:"16,keyasint,omitempty"`

	// IsSafe says that all of it has been on two machines.
	IsSafe bool `cbor:"13,keyasint,omitempty"`
	IsRead bool `cbor:"14,keyasint,omitempty"`
	// NoHeaps says why it has only its request's own pages.
	NoHeaps string `cbor:"15,keyasint,omitempty"`
}

func summarize(m *snapshot.Manifest) summary {
	first := m.Moments[0]
	sum := summary{Owner: m.Owner, HitTime: first.Hit.Time.UnixMicro(), Finished: m.Finished.UnixMicro(), Builds: m.Builds(), IsPaused: !first.Running}
	for _, moment := range m.Moments {
		sum.Hits = append(sum.Hits, moment.Hit.ID)
	}
	counted := map[image.Chunk]bool{} // a record's steps share some
	add := func(part snapshot.Part, ids *[]segment.ID, size *int64) {
		if !counted[part.Image] {
			counted[part.Image], *ids, *size = true, slices.AppendSeq(*ids, maps.Keys(part.Needs)), *size+part.Bytes
		}
	}
	lengths, isWritten := map[segment.ID]int64{}, map[segment.ID]bool{}
	for member := range m.AllMembers() {
		maps.Copy(lengths, member.Whole.Needs)
		isWritten[member.Whole.Image.Segment] = true
		add(member.Own, &sum.Own, &sum.OwnBytes)
		add(member.Whole, &sum.Heaps, &sum.HeapBytes)
		sum.NeedsHeaps = sum.NeedsHeaps || member.Whole.Exists() && !member.Own.Exists()
	}
	slices.Sort(sum.Own)
	slices.Sort(sum.Heaps)
	sum.Own, sum.Heaps = slices.Clone(slices.Compact(sum.Own)), slices.Clone(slices.Compact(sum.Heaps))
	sum.BaseSizes = make([]int64, len(sum.Heaps))
	for i, id := range sum.Heaps {
		if !isWritten[id] {
			sum.BaseSizes[i] = lengths[id]
		}
	}
	return sum
}

func (sum *summary) encode() []byte {
	data, _ := cbor.Marshal(sum) // it always encodes
	return data
}

// share has all summaries use one copy of each text that they repeat.
func (sum *summary) share() {
	for i, build := range sum.Builds {
		sum.Builds[i] = unique.Make(build).Value()
	}
	sum.NoHeaps = unique.Make(sum.NoHeaps).Value()
}

func (e *entry) id() string { return e.sum.Hits[0] }

// hasSpareHeaps reports whether a snapshot has heaps that nobody has read, and can be read without them. It needs the store's lock.
func (e *entry) hasSpareHeaps() bool {
	return len(e.sum.Heaps) > 0 && !e.sum.IsRead && !e.sum.NeedsHeaps
}

// compareAges puts the older first. An earlier release's backup gives all its snapshots one time.
func compareAges(a, b *entry) int {
	return cmp.Or(a.finished.Compare(b.finished), cmp.Compare(a.sum.HitTime, b.sum.HitTime))
}

// load returns those of some snapshots that have not been removed meanwhile. If the disk fails, so does the term.
func (s *Store) load(entries ...*entry) (all []*Kept) {
	for _, e := range entries {
		s.mu.Lock()
		k := cmp.Or(e.whole, e.lastRead.Value())
		s.mu.Unlock()
		if k == nil {
			ending, _ := manifests.Load(s.config.DB, e.Name)
			if ending == nil {
				continue
			}
			manifest, err := snapshot.ReadManifest(bytes.NewReader(ending), int64(len(ending)))
			if err != nil {
				slog.Error("cannot read a snapshot's manifest", "name", e.Name, "error", err)
				continue
			}
			k = &Kept{*manifest, e}
			s.mu.Lock()
			e.lastRead = weak.Make(k)
			s.mu.Unlock()
		}
		all = append(all, k)
	}
	return all
}
