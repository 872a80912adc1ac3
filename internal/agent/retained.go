package agent

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/passlog"
)

// A pass that is on the host's disk and on no other also keeps its place in the ring. An agent that
// comes back with an empty disk takes it from there again, and lists it, though without its values.

const (
	// mostUnacknowledged is how much of a ring such passes may hold up, with all that came after them.
	mostUnacknowledged = 4096
	// mostExited is how many processes that have ended may keep their rings for that.
	mostExited = 32
)

// retained has the passes that keep their places.
type retained struct {
	mu        sync.Mutex // taken before the locks of the counts, the unread queue and the losses
	byID      map[string]*place
	byMember  map[*members.Member][]*place // those that are stored, oldest first
	delivered hitlog.Versions              // what the coordinator had at the last exchange
}

// A place is one such pass.
type place struct {
	*parked.Thread
	id    string
	waits func() bool // whether it still lacks a reader or a number; nil if it never did
	write losses.Span // that took it to the host's log, if any has

	// batch, if the pass is the first of one, counts its hits by breakpoint.
	batch map[int]int

	isStored   bool
	wasOffered bool // for its number
}

func keyOf(m *members.Member, hit trap.Hit) passlog.Key {
	return passlog.Key{Incarnation: m.Incarnation, Number: hit.Seq}
}

func hitID(m *members.Member, hit trap.Hit) string { return keyOf(m, hit).ID() }

// retain begins to follow a pass that is on its way to the disk, or to one of its queues. Call stored once it is there.
func (a *hitService) retain(t *parked.Thread, waits func() bool) (stored func()) {
	return a.retainPlace(&place{Thread: t, id: hitID(t.Member, t.Hit), waits: waits})
}

func (a *hitService) retainPlace(p *place) (stored func()) {
	r := &a.retained
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byID == nil {
		r.byID, r.byMember = map[string]*place{}, map[*members.Member][]*place{}
	}
	r.byID[p.id] = p
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.byMember[p.Member], p.isStored = append(r.byMember[p.Member], p), true
	}
}

// giveUpPlaces takes some stored passes out of their rings.
func (a *hitService) giveUpPlaces(ids []string) {
	r := &a.retained
	r.mu.Lock()
	defer r.mu.Unlock()
	leaving := map[*members.Member][]*place{}
	for _, id := range ids {
		if p := r.byID[id]; p != nil && p.isStored {
			leaving[p.Member] = append(leaving[p.Member], p)
		}
	}
	for m, places := range leaving {
		r.byMember[m] = slices.DeleteFunc(r.byMember[m], func(p *place) bool { return slices.Contains(places, p) })
		a.free(places, len(places))
	}
}

// retainAgain takes up a pass that an earlier agent stored, and reports false if this disk lacks it.
func (a *hitService) retainAgain(p *place) bool {
	key := keyOf(p.Member, p.Hit)
	if a.losses.HasDeparted(key) {
		a.settle(p.Member, p.Hit)
		return true
	}
	switch state, write := a.findOnDisk(key); state {
	case passlog.Waiting:
		p.waits = func() bool { return a.waitsOnDisk(p.id) }
	case passlog.Logged:
		p.write = losses.Span{First: write.Number, Last: write}
	default:
		return false
	}
	a.retainPlace(p)()
	return true
}

// markSettled keeps the next agent from taking up a retained pass that it would not find by its id on the disk.
func (a *hitService) markSettled(id string) {
	a.retained.mu.Lock()
	defer a.retained.mu.Unlock()
	if p := a.retained.byID[id]; p != nil {
		p.Member.Traps.Mark(p.Hit, trap.Settled)
	}
}

// numberInRing returns a way to count a retained pass such that its ring keeps its number, or nil if it has left its ring.
func (a *hitService) numberInRing(id string) func(*trap.Counter) uint64 {
	a.retained.mu.Lock()
	defer a.retained.mu.Unlock()
	p := a.retained.byID[id]
	if p == nil {
		return nil
	}
	return func(c *trap.Counter) uint64 { return p.Member.Traps.Count(p.Hit, c) }
}

// listRead moves passes from the reader's queue to the outbox. One that now waits for its number leaves its ring,
// or the next agent would count it again. If the disk is lost before it has a number, it is listed in a run.
func (a *hitService) listRead(ctx context.Context, records []hostapi.HitRecord, remove func(*store.Tx)) error {
	for i := range records {
		if r := &records[i]; r.AwaitsVerdict() && r.Waits.Epoch == 0 {
			r.Waits.IsKeyed = true // a copy of the disk has it too
			a.counts.Place(r, a.numberInRing(r.ID))
		}
	}
	if err := a.outbox.Move(ctx, records, remove); err != nil {
		return err
	}
	var waiting []string
	for i := range records {
		if records[i].AwaitsVerdict() {
			waiting = append(waiting, records[i].ID)
		}
	}
	a.giveUpPlaces(waiting)
	return nil
}

// isOnlyCopy reports whether the loss of the host's disk would take a listed pass for good. A run is also in the run folder.
func isOnlyCopy(record *hostapi.HitRecord) bool {
	return record.Passes == 0 && record.IsFirstStoredByHost()
}

// Written implements outbox.Watcher.
func (a *hitService) Written(write losses.Span, hits []hostapi.HitRecord) {
	r := &a.retained
	r.mu.Lock()
	defer r.mu.Unlock()
	var outOfRing []losses.UnsentHit
	a.losses.EditPasses(func(passes *passlog.Log) {
		for i := range hits {
			switch hit, p := &hits[i], r.byID[hits[i].ID]; {
			case !isOnlyCopy(hit):
			case p != nil:
				p.write = write
			case passes.Has(passlog.KeyOf(hit.ID)):
				passes.Log(passlog.KeyOf(hit.ID), hit.Breakpoint, writeOf(write))
			default:
				outOfRing = append(outOfRing, losses.UnsentHit{Breakpoint: hit.Breakpoint, Write: write})
			}
		}
	})
	a.losses.NoteUnsent(outOfRing)
}

// Delivered implements outbox.Watcher.
func (a *hitService) Delivered(there hitlog.Versions) {
	a.retained.mu.Lock()
	a.retained.delivered = there
	a.retained.mu.Unlock()
	a.freePlaces()
}

// freePlaces settles the passes that the coordinator has or that are no hits, and others if their rings are needed.
func (a *hitService) freePlaces() {
	r := &a.retained
	r.mu.Lock()
	defer r.mu.Unlock()
	exited := 0
	for m, places := range r.byMember {
		if m.Exited.Load() {
			exited++
		}
		giveUp := 0
		switch {
		case m.Exited.Load() && exited > mostExited:
			giveUp = len(places)
		case m.Ring.HeldUp() >= mostUnacknowledged:
			giveUp = sortOutOldest(places, m.Traps.Head())
		}
		r.byMember[m] = a.free(places, giveUp)
		if len(r.byMember[m]) == 0 {
			delete(r.byMember, m)
		}
	}
}

// sortOutOldest puts first the places that are far behind a ring's head, and returns how many those are.
// They come many at once, since each time costs a write. A pass that is not stored yet may hold the ring's tail, so the ring's length is no guide.
func sortOutOldest(places []*place, head uint64) int {
	if !slices.ContainsFunc(places, func(p *place) bool { return p.Seq+mostUnacknowledged <= head }) {
		return 0
	}
	slices.SortFunc(places, func(a, b *place) int { return cmp.Compare(a.Seq, b.Seq) })
	oldest, _ := slices.BinarySearchFunc(places, head+1-mostUnacknowledged*3/4, func(p *place, seq uint64) int { return cmp.Compare(p.Seq, seq) })
	return oldest
}

// isUnsent reports whether a pass is a hit in the host's log that the coordinator lacks. The caller has the lock.
func (r *retained) isUnsent(p *place) bool {
	return r.delivered[p.write.Last.Run] < p.write.Last.Number
}

// free settles the first of one ring's places, and goes on for as long as they are safe. It returns the rest. The caller has the lock.
func (a *hitService) free(places []*place, atLeast int) []*place {
	r := &a.retained
	var departure losses.Departure
	var waited []*place
	freed := 0
	for ; freed < len(places); freed++ {
		p := places[freed]
		isUnsent := r.isUnsent(p)
		if !isUnsent && (p.waits == nil || !p.waits()) {
			continue
		}
		if freed >= atLeast {
			break
		}
		if p.waits != nil {
			waited = append(waited, p)
			continue
		}
		departure.Incarnation, departure.Places = p.Member.Incarnation, append(departure.Places, p.Seq)
		if p.batch == nil {
			departure.Unsent = append(departure.Unsent, losses.UnsentHit{Breakpoint: int(p.Breakpoint), Write: p.write})
		}
		for breakpoint, hits := range p.batch {
			departure.Batched = append(departure.Batched, losses.UnsentHits{UnsentHit: losses.UnsentHit{Breakpoint: breakpoint, Write: p.write}, Count: hits})
		}
		if p.Real < a.began {
			departure.Inherited = slices.AppendSeq(append(departure.Inherited, int(p.Breakpoint)), maps.Keys(p.batch))
		}
	}
	a.logDeparted(waited)
	a.losses.Depart(departure, func() {
		for _, p := range places[:freed] {
			delete(r.byID, p.id)
			a.settle(p.Member, p.Hit)
		}
	})
	return places[freed:]
}
