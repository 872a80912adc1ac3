package outbox

import (
	"cmp"
	"strconv"
	"time"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

// A pass of a breakpoint with a hit condition waits on disk for its verdict, and
// then moves to the outbox's log. Each breakpoint's wait apart, so that they hold up no other hit.

// withPasses has an entry at the id of each breakpoint whose passes wait.
var withPasses = store.Log[bool]("with-waiting-passes")

// passIndexes has each waiting pass's index among its breakpoint's, by id.
var passIndexes = store.Table[uint64]("waiting-pass-indexes")

func passWithID(tx *store.Tx, breakpoint int, id string) (hostapi.HitRecord, bool) {
	return passesOf(breakpoint).Get(tx, passIndexes.At(tx, id))
}

// WaitingPass returns a pass that waits on the disk for its number.
func (o *Outbox) WaitingPass(breakpoint int, id string) (pass hostapi.HitRecord, found bool) {
	_ = o.db.View(func(tx *store.Tx) { pass, found = passWithID(tx, breakpoint, id) }) // a damaged file restarts the agent
	return pass, found
}

// Waits reports whether WaitingPass would find a pass.
func (o *Outbox) Waits(id string) bool {
	index, _ := passIndexes.Load(o.db, id) // a damaged file restarts the agent
	return index != 0
}

// HasUnjudged reports whether some pass of a breakpoint waits.
func (o *Outbox) HasUnjudged(breakpoint int) (some bool) {
	_ = o.db.View(func(tx *store.Tx) { some, _ = withPasses.Get(tx, uint64(breakpoint)) }) // a damaged file restarts the agent
	return some
}

func passesOf(breakpoint int) store.Log[hostapi.HitRecord] {
	return store.Log[hostapi.HitRecord]("waiting-passes-" + strconv.Itoa(breakpoint))
}

// putPasses returns the breakpoint of each pass for which there is no room.
func putPasses(tx *store.Tx, passes []hostapi.HitRecord) (refused []int) {
	if len(passes) == 0 {
		return nil
	}
	editRoom(tx, func(room *waitingRoom) {
		for _, pass := range passes {
			if stored, found := passWithID(tx, pass.Breakpoint, pass.ID); found && stored.Waits == pass.Waits { // by the last agent
				continue
			}
			if room.Waiting[pass.Breakpoint] >= KeptHits.Hits {
				refused = append(refused, pass.Breakpoint)
				room.FullSince[pass.Breakpoint] = cmp.Or(room.FullSince[pass.Breakpoint], pass.Time.UnixNano())
				continue
			}
			passIndexes.Put(tx, pass.ID, passesOf(pass.Breakpoint).Append(tx, room.enter(pass)))
			withPasses.Put(tx, uint64(pass.Breakpoint), true)
		}
	})
	return refused
}

func dropAllPasses(tx *store.Tx) {
	for _, breakpoint := range breakpointsWithPasses(tx) {
		passesOf(breakpoint).Drop(tx)
	}
	withPasses.Drop(tx)
	passIndexes.Drop(tx)
	editRoom(tx, func(room *waitingRoom) { room.Waiting, room.Bytes, room.FullSince = nil, nil, nil })
}

func breakpointsWithPasses(tx *store.Tx) (breakpoints []int) {
	for id := range withPasses.After(tx, 0) {
		breakpoints = append(breakpoints, int(id))
	}
	return breakpoints
}

// Unjudged returns the breakpoints whose passes wait.
func (o *Outbox) Unjudged() ([]int, error) { return store.Read(o.db, breakpointsWithPasses) }

// UnjudgedSince returns those whose first waiting pass is from before some fleet time.
func (o *Outbox) UnjudgedSince(limit time.Time) (breakpoints []int) {
	_ = o.db.View(func(tx *store.Tx) { // a damaged file restarts the agent
		for _, id := range breakpointsWithPasses(tx) {
			for _, first := range passesOf(id).After(tx, 0) {
				if first.Time.Before(limit) {
					breakpoints = append(breakpoints, id)
				}
				break
			}
		}
	})
	return breakpoints
}

// JudgeOldest offers a breakpoint's oldest passes to judge, which says whether each may be
// a hit. It moves those that are to the log, and returns how many it has changed.
func (o *Outbox) JudgeOldest(breakpoint int, judge func(*hostapi.HitRecord) bool) (int, error) {
	log, passes, indexes := passesOf(breakpoint), []hostapi.HitRecord(nil), []uint64(nil)
	err := o.db.View(func(tx *store.Tx) {
		var load hitlog.Load
		for index, pass := range log.After(tx, 0) {
			if passes, indexes = append(passes, load.Add(pass)), append(indexes, index); load.IsFull() {
				break
			}
		}
	})
	var hits []hostapi.HitRecord
	var done []int    // of passes
	var safe []string // the ids of those that need this disk no more
	renumbered := map[uint64]hostapi.HitRecord{}
	for i, pass := range passes {
		switch keep := judge(&pass); {
		case !keep:
			done, safe = append(done, i), append(safe, pass.ID)
		case !pass.AwaitsVerdict():
			if done, hits = append(done, i), append(hits, pass); !pass.IsFirstStoredByHost() {
				safe = append(safe, pass.ID)
			}
		case pass.Waits != passes[i].Waits:
			renumbered[indexes[i]] = pass
		}
	}
	if err != nil || len(done)+len(renumbered) == 0 {
		return 0, err
	}
	defer o.Touch()
	if o.Watcher != nil {
		o.Watcher.Ending(safe)
	}
	var left []string
	err = o.addHits(func(tx *store.Tx) (added []hostapi.HitRecord) {
		if first, _ := log.Get(tx, indexes[0]); first.ID != passes[0].ID { // they have been dropped
			return added
		}
		for index, pass := range renumbered {
			log.Put(tx, index, pass)
		}
		editRoom(tx, func(room *waitingRoom) {
			for _, i := range done {
				log.Delete(tx, indexes[i])
				passIndexes.Delete(tx, passes[i].ID)
				room.leave(&passes[i])
				left = append(left, passes[i].ID)
			}
		})
		added = o.log.Add(tx, "", hits...)
		for range log.After(tx, 0) {
			return added
		}
		log.Drop(tx)
		withPasses.Delete(tx, uint64(breakpoint))
		return added
	})
	if err == nil && o.Watcher != nil {
		o.Watcher.Left(left)
	}
	return len(done) + len(renumbered), err
}

// FullSince returns the fleet time of the first of a breakpoint's passes that had no room to wait, or 0.
func (o *Outbox) FullSince(breakpoint int) int64 {
	room, _ := waitingRooms.Load(o.db, "passes") // a damaged file restarts the agent
	return room.FullSince[breakpoint]
}

// CountUnjudged returns how many of a breakpoint's passes wait.
func (o *Outbox) CountUnjudged(breakpoint int) uint64 { return uint64(o.Waiting()[breakpoint]) }

// Stored returns the ids of a fleet's waiting passes, with their breakpoints.
func (o *Outbox) Stored(fleet string) map[string]int {
	ids := map[string]int{}
	_ = o.db.View(func(tx *store.Tx) { // a damaged file restarts the agent
		if logNames.At(tx, "fleet") != fleet {
			return
		}
		for _, breakpoint := range breakpointsWithPasses(tx) {
			for _, pass := range store.Log[struct{ ID string }](passesOf(breakpoint)).After(tx, 0) {
				ids[pass.ID] = breakpoint
			}
		}
	})
	return ids
}
