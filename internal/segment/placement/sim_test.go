package placement

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"lull.example/lull/internal/segment"
)

var seeds, firstSeed = flag.Int("seeds", 150, "how many runs to simulate"), flag.Uint64("first-seed", 0, "the seed of the first")

// A file is a copy as it really is. A damaged one has one bad byte, which a read does not get past.
type file struct {
	size, badAt int64 // badAt is -1 if none is
	isNoticed   bool
	pins        int
}

func (f file) has(offset int64) bool { return offset < f.size && offset != f.badAt }

func (f file) isSound(length int64) bool {
	return f.size >= length && (f.badAt < 0 || f.badAt >= length)
}

// A machine is a segment.Store, and what can happen to one.
type machine struct {
	Place
	files, oldDisk map[segment.ID]file
	quota          int64
	serial, fence  string
	isDown, isCut  bool
	busyTill       time.Time // its network
}

func (m *machine) room() (room segment.Room) {
	for _, f := range m.files {
		room.Used += f.size
	}
	room.Free = m.quota - room.Used
	return room
}

type event struct {
	at time.Time
	do func()
}

// A world runs a Table against machines, over a network that delays and loses calls and replies.
type world struct {
	*rand.Rand
	now      time.Time
	events   []event
	machines []*machine
	table    *Table
	log      map[segment.ID]Record
	flaw     flaw
	serials  int
	// perByte is how long a machine takes to fetch one. While isRough, calls are lost or held up.
	perByte time.Duration
	isRough bool

	needed map[segment.ID]int64 // what has been written, and not removed
	stored map[segment.ID]int64 // how much of that the log has called safe
	// hadTwo is how many first bytes of each segment two machines have ever had at once.
	hadTwo  map[segment.ID]int64
	hurt    map[segment.ID]time.Time // when each last lost a copy to a fault, or to a host that left
	failure error
}

func newWorld(seed uint64, hosts, coordinators int, planted flaw) *world {
	w := &world{
		Rand: rand.New(rand.NewPCG(seed, 1)), now: time.Unix(1e9, 0), flaw: planted, perByte: time.Millisecond,
		log: map[segment.ID]Record{}, needed: map[segment.ID]int64{}, stored: map[segment.ID]int64{}, hadTwo: map[segment.ID]int64{}, hurt: map[segment.ID]time.Time{},
	}
	for i := range coordinators {
		w.add([]Role{Leader, Follower}[min(i, 1)])
	}
	for range hosts {
		w.add(Host)
	}
	w.elect()
	return w
}

func (w *world) fail(format string, args ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf("at %v: "+format, append([]any{w.now.Sub(time.Unix(1e9, 0))}, args...)...)
	}
}

func (w *world) fresh() string { w.serials++; return fmt.Sprint(w.serials) }

func (w *world) add(role Role) {
	w.machines = append(w.machines, &machine{Place: Place{Name: "m" + w.fresh(), Role: role, Session: w.fresh()}, files: map[segment.ID]file{}, quota: 1 << 20, serial: w.fresh()})
}

func (w *world) find(name string) *machine {
	if i := slices.IndexFunc(w.machines, func(m *machine) bool { return m.Name == name }); i >= 0 {
		return w.machines[i]
	}
	return nil
}

func (w *world) after(d time.Duration, do func()) {
	at := w.now.Add(d)
	w.events = slices.Insert(w.events, sort.Search(len(w.events), func(i int) bool { return w.events[i].at.After(at) }), event{at, do})
}

// elect begins a term with what the log has. The last leader's calls may still arrive.
func (w *world) elect() {
	w.table = New(w.fresh(), w.log)
	w.table.flaw = w.flaw
	w.setPlaces()
	for _, id := range slices.Sorted(maps.Keys(w.log)) {
		if w.needed[id] == 0 { // as a sweep does
			w.table.Remove(id)
		}
	}
}

func (w *world) setPlaces() {
	var places []Place
	for _, m := range w.machines {
		places = append(places, m.Place)
	}
	w.table.SetPlaces(w.now, places)
}

var errSilent = errors.New("no answer")

// call has a machine do something a little later, and gives the table the outcome later still. A call that times out may yet be done.
func (w *world) call(c Call, do func(*machine) (time.Duration, error), answer func(*Table, error)) {
	table, delay := w.table, func() time.Duration { return time.Duration(w.Int64N(int64(40 * time.Millisecond))) }
	reply := func(d time.Duration, err error) {
		w.after(d, func() {
			if w.table == table {
				answer(table, err)
			}
		})
	}
	const timeout = 2 * time.Second
	wait, isLate := delay(), w.isRough && w.IntN(15) == 0
	if isLate {
		wait = time.Duration(w.Int64N(int64(3 * timeout)))
		reply(timeout, errSilent)
	}
	w.after(wait, func() {
		took, err := timeout, errSilent
		if m := w.find(c.Place); m != nil && !m.isDown && !m.isCut && m.Session == c.Session {
			took, err = do(m)
		}
		if !isLate {
			reply(took+delay(), err)
		}
	})
}

func (w *world) list(call List) {
	var inventory segment.Inventory
	w.call(call.Call, func(m *machine) (time.Duration, error) {
		m.fence, inventory = call.Fence, segment.Inventory{Serial: m.serial, Room: m.room(), Machine: m.Name, Copies: map[segment.ID]segment.Held{}}
		for id, f := range m.files {
			if call.Known != m.serial {
				inventory.Copies[id] = segment.Held{Size: f.size, IsDamaged: f.isNoticed}
			}
		}
		return 0, nil
	}, func(t *Table, err error) { t.Listed(w.now, call, inventory, err) })
}

func (m *machine) notice(w *world, id segment.ID) {
	if f := m.files[id]; f.size > 0 && f.badAt >= 0 && !f.isNoticed {
		f.isNoticed, m.serial = true, w.fresh()
		m.files[id] = f
	}
}

func (w *world) fetch(call Fetch) {
	var reply segment.Copied
	w.call(call.Call, func(m *machine) (time.Duration, error) {
		f, isHere := m.files[call.ID]
		if !isHere {
			f.badAt = -1
		}
		moved, free := int64(0), m.room().Free
		for ; reply.Sound < call.Length; reply.Sound++ {
			if f.has(reply.Sound) {
				continue
			}
			if !slices.ContainsFunc(call.From, func(name string) bool { return w.gives(name, call.ID, &reply) }) {
				reply.Unfetched = "no source gave it"
				break
			}
			if moved++; reply.Sound == f.badAt {
				f.badAt = -1
			} else if free--; free < 0 {
				m.files[call.ID] = f
				return 0, segment.ErrFull
			}
			f.size = max(f.size, reply.Sound+1)
		}
		f.isNoticed = f.isNoticed && reply.Sound < call.Length
		if m.files[call.ID] = f; f.size == 0 {
			delete(m.files, call.ID)
		}
		m.busyTill = w.now.Add(max(0, m.busyTill.Sub(w.now)) + time.Duration(moved)*w.perByte)
		w.noteCopies(call.ID)
		return m.busyTill.Sub(w.now), nil
	}, func(t *Table, err error) { t.Fetched(w.now, call, reply, err) })
}

func (w *world) gives(name string, id segment.ID, reply *segment.Copied) bool {
	source := w.find(name)
	if source == nil || source.isDown || source.isCut {
		reply.IsCutOff = true
		return false
	}
	if source.files[id].badAt == reply.Sound {
		source.notice(w, id)
	}
	return source.files[id].has(reply.Sound)
}

func (w *world) noteCopies(id segment.ID) {
	var sizes []int64
	for _, m := range w.machines {
		sizes = append(sizes, m.files[id].size)
	}
	slices.Sort(sizes)
	w.hadTwo[id] = max(w.hadTwo[id], sizes[max(0, len(sizes)-Copies)])
}

// soundCopies counts the machines that have all that was called stored of a segment.
func (w *world) soundCopies(id segment.ID) (count int) {
	for _, m := range w.machines {
		if m.files[id].size > 0 && m.files[id].isSound(w.stored[id]) {
			count++
		}
	}
	return count
}

// leastCopies is what a drop must leave. If a copy has just been lost, the table may have counted that.
func (w *world) leastCopies(id segment.ID) int {
	if w.now.Sub(w.hurt[id]) < 4*AbsentAfter {
		return 1
	}
	return Copies
}

func (w *world) noteLoss(m *machine) {
	for id := range m.files {
		w.hurt[id] = w.now
	}
}

func (w *world) drop(call Drop) {
	var pinned []segment.ID
	w.call(call.Call, func(m *machine) (time.Duration, error) {
		if call.Fence != m.fence {
			return 0, errors.New("fenced off")
		}
		for _, id := range call.IDs {
			if m.files[id].pins > 0 {
				pinned = append(pinned, id)
				continue
			}
			before := w.soundCopies(id)
			if delete(m.files, id); w.stored[id] > 0 && w.soundCopies(id) < min(before, w.leastCopies(id)) {
				w.fail("%s was told to drop %v, which leaves %d copies", m.Name, id, w.soundCopies(id))
			}
		}
		return 0, nil
	}, func(t *Table, err error) { t.Dropped(w.now, call, pinned, err) })
}

// run lets some time pass.
func (w *world) run(d time.Duration) {
	const tick = 50 * time.Millisecond
	for end := w.now.Add(d); w.now.Before(end) && w.failure == nil; {
		next := w.now.Add(tick)
		for len(w.events) > 0 && !w.events[0].at.After(next) {
			e := w.events[0]
			w.events, w.now = w.events[1:], e.at
			e.do()
		}
		w.now = next
		w.setPlaces()
		work := w.table.Next(w.now)
		for _, call := range work.Lists {
			w.list(call)
		}
		for _, call := range work.Fetches {
			w.fetch(call)
		}
		for _, call := range work.Drops {
			w.drop(call)
		}
		w.commit()
	}
}

// commit takes a while, and is lost if its term ends first.
func (w *world) commit() {
	table, changes := w.table, w.table.TakeChanges()
	if len(changes) == 0 {
		return
	}
	w.after(30*time.Millisecond, func() {
		for id, record := range changes {
			switch {
			case w.table != table:
			case record.Length == 0:
				delete(w.log, id)
			case record.Safe > w.hadTwo[id]:
				w.fail("%v was called safe to %d, and two machines had only %d", id, record.Safe, w.hadTwo[id])
			default:
				if w.log[id] = record; w.needed[id] > 0 {
					w.stored[id] = max(w.stored[id], record.Safe)
				}
			}
		}
	})
}

// write adds bytes to a segment of a host's, or uses it as a base again. It stays pinned until it is safe, or its term has ended.
func (w *world) write(m *machine, id segment.ID, more int64) {
	f, isHere := m.files[id]
	if !isHere {
		f.badAt = -1
	}
	if m.isDown || m.isCut || m.IsLeaving || more > m.room().Free || f.badAt >= 0 || f.size+more == 0 {
		return
	}
	f.size, f.pins = f.size+more, f.pins+1
	m.files[id], w.needed[id] = f, max(w.needed[id], f.size)
	w.table.Add(m.Name, segment.Receipt{ID: id, Length: f.size})
	table, session := w.table, m.Session
	var unpin func()
	unpin = func() {
		if now := m.files[id]; m.Session != session || now.pins == 0 {
			return
		} else if w.table != table || w.log[id].Safe >= f.size || w.needed[id] < f.size {
			now.pins--
			m.files[id] = now
		} else {
			w.after(100*time.Millisecond, unpin)
		}
	}
	w.after(100*time.Millisecond, unpin)
}

func (w *world) remove(id segment.ID) {
	w.table.Remove(id)
	delete(w.needed, id)
	delete(w.stored, id)
}

// restart begins a host's next session after a while. A coordinator's place has no sessions, so only its serial changes.
func (w *world) restart(m *machine, downtime time.Duration, meanwhile func()) {
	if m.isDown = true; m.Role == Host {
		m.Session = ""
	}
	for id, f := range m.files {
		f.pins = 0
		m.files[id] = f
	}
	meanwhile()
	w.after(downtime, func() {
		if m.isDown, m.IsLeaving, m.serial, m.fence = false, false, w.fresh(), ""; m.Role == Host {
			m.Session = w.fresh()
		}
		w.after(listPeriod, func() { // as its scrub does
			for _, id := range slices.Sorted(maps.Keys(m.files)) {
				m.notice(w, id)
			}
		})
	})
}

// destroy takes a host with its disk. The roster drops it only later, if ever.
func (w *world) destroy(m *machine) {
	m.isDown, m.files = true, map[segment.ID]file{}
	if w.IntN(2) == 0 {
		w.after(time.Duration(w.Int64N(int64(20*time.Second))), func() { w.forget(m) })
	}
}

func (w *world) forget(m *machine) {
	w.noteLoss(m)
	w.machines = slices.DeleteFunc(w.machines, func(other *machine) bool { return other == m })
}

// drain has a host leave as soon as the table lets it. A fault elsewhere is all that may then leave a segment with no copy.
func (w *world) drain(m *machine, faults *int) {
	m.IsLeaving = true
	began := w.now
	var ask func()
	ask = func() {
		if m.isDown || !m.IsLeaving {
			return
		}
		w.setPlaces()
		if owed, stuck := w.table.Owed(m.Name); owed > 0 && owed == stuck && w.now.Sub(began) > time.Minute { // some bytes have only a damaged copy
			w.forget(m)
			return
		} else if owed > 0 {
			w.after(50*time.Millisecond, ask)
			return
		}
		w.forget(m)
		for id, f := range m.files {
			if w.stored[id] > 0 && f.isSound(w.stored[id]) && w.soundCopies(id) == 0 && *faults == 0 {
				w.fail("%s left with the last copy of %v", m.Name, id)
			}
		}
	}
	w.after(0, ask)
}

func pick[V any](w *world, from []V) (value V, found bool) {
	if len(from) == 0 {
		return value, false
	}
	return from[w.IntN(len(from))], true
}

// misbehave does one thing to one machine. Faults counts the losses of which the table may not have heard yet.
func (w *world) misbehave(faults *int) {
	m, _ := pick(w, slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.isDown }))
	if m == nil {
		return
	}
	downtime := time.Duration(w.Int64N(int64(2 * AbsentAfter)))
	destructive := func(do func()) {
		if *faults > 0 { // the second of two may come during the repair, but only once the table can have heard of the first
			return
		}
		*faults++
		w.noteLoss(m)
		do()
		w.after(downtime+4*listPeriod, func() { *faults-- })
	}
	switch action := w.IntN(10); {
	case action == 0 && m.Role == Host:
		destructive(func() { w.destroy(m) })
		w.add(Host)
	case action == 1 && m.Role == Host:
		w.drain(m, faults)
		if other, _ := pick(w, w.machines); other.Role == Host && w.IntN(2) == 0 {
			w.drain(other, faults)
			w.add(Host)
		}
		w.after(downtime, func() { w.add(Host) })
	case action == 2:
		w.restart(m, downtime, func() { m.oldDisk = maps.Clone(m.files) })
	case action == 3:
		destructive(func() {
			w.restart(m, downtime, func() { m.files = map[segment.ID]file{}; maps.Copy(m.files, m.oldDisk) })
		})
	case action == 4:
		id, _ := pick(w, slices.Sorted(maps.Keys(m.files)))
		if f := m.files[id]; f.size > 0 && f.badAt < 0 {
			destructive(func() {
				f.badAt = w.Int64N(f.size)
				m.files[id] = f
				w.after(downtime, func() { m.notice(w, id) })
			})
		}
	case action == 5:
		m.quota = m.room().Used - w.Int64N(50)
		w.after(2*downtime, func() { m.quota = 1 << 20 })
	case action == 6:
		m.isCut = true
		w.after(downtime, func() { m.isCut = false })
	case action == 7:
		w.elect()
	}
}

// use does what snapshots and logpoints do.
func (w *world) use(streams map[string]segment.ID) {
	m, found := pick(w, slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.Role != Host }))
	if !found {
		return
	}
	switch w.IntN(5) {
	case 0:
		w.write(m, segment.ID(w.Uint64()), 1+w.Int64N(60))
	case 1: // a stream ends with its session
		if streams[m.Session] == 0 || m.files[streams[m.Session]].size == 0 {
			streams[m.Session] = segment.ID(w.Uint64())
		}
		w.write(m, streams[m.Session], 1+w.Int64N(5))
	case 2:
		if id, found := pick(w, slices.Sorted(maps.Keys(w.needed))); found {
			w.remove(id)
			if m.files[id].size > 0 && id != streams[m.Session] { // a delta needs it again, just as it is being dropped
				w.after(time.Duration(w.Int64N(int64(200*time.Millisecond))), func() { w.write(m, id, 0) })
			}
		}
	case 3:
		w.write(m, segment.ID(w.Uint64()), 1+w.Int64N(10))
	}
}

// judgeAtRest is for a world that has been calm for a while.
func (w *world) judgeAtRest() {
	for _, id := range slices.Sorted(maps.Keys(w.stored)) {
		length, holders := w.stored[id], 0
		if length == 0 {
			continue
		}
		isWhole := true
		for offset := range length {
			isWhole = isWhole && slices.ContainsFunc(w.machines, func(m *machine) bool { return m.files[id].has(offset) })
		}
		for _, m := range w.machines {
			if m.files[id].size > 0 {
				holders++
			}
		}
		switch problem := w.table.Problem(id, length); {
		case isWhole != (problem == nil):
			w.fail("%v is whole: %t, and the table says %v", id, isWhole, problem)
		case isWhole && w.soundCopies(id) < Copies:
			w.fail("%v has %d sound copies", id, w.soundCopies(id))
		case isWhole && holders > Copies && length == w.needed[id]:
			w.fail("%v has %d copies", id, holders)
		}
	}
	for _, m := range w.machines {
		for id := range m.files {
			if _, isListed := w.log[id]; !isListed {
				w.fail("%s still has %v, which nothing needs", m.Name, id)
			}
		}
	}
}

// judgeCalmDrain has a host leave a world at rest. Each of its segments must have two copies elsewhere at that moment.
func (w *world) judgeCalmDrain() {
	w.add(Host)
	w.run(time.Second)
	m := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.Role == Host && !m.isDown })]
	for m.IsLeaving = true; w.failure == nil; w.run(time.Millisecond) {
		w.setPlaces()
		if owed, stuck := w.table.Owed(m.Name); owed == stuck {
			break
		}
	}
	w.forget(m)
	for id, f := range m.files {
		if w.stored[id] > 0 && f.isSound(w.stored[id]) && w.soundCopies(id) < Copies {
			w.fail("%s left %v with %d copies", m.Name, id, w.soundCopies(id))
		}
	}
}

func simulate(seed uint64, planted flaw) error {
	w := newWorld(seed, 1+int(seed%5), 1+2*int(seed/5%2), planted)
	streams, faults := map[string]segment.ID{}, 0
	w.isRough = true
	for range 300 {
		if w.use(streams); w.IntN(6) == 0 {
			w.misbehave(&faults)
		}
		w.run(time.Duration(w.Int64N(int64(500 * time.Millisecond))))
	}
	w.isRough = false
	w.run(30 * time.Second)
	w.add(Host)
	w.run(time.Minute)
	for range 4 { // long enough for strays to go, without a look at each tick
		w.now = w.now.Add(wholePeriod + time.Second)
		w.run(2 * time.Second)
	}
	w.judgeAtRest()
	w.judgeCalmDrain()
	return w.failure
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	all := []uint64{902, 926, 1764, 3089} // which have failed
	for seed := range uint64(*seeds) {
		all = append(all, *firstSeed+seed)
	}
	for _, seed := range all {
		if err := simulate(seed, 0); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestPlantedFlawsAreFound(t *testing.T) {
	for name, planted := range map[string]flaw{
		"a place that has not been listed counts": countsUnlisted, "an old disk is believed": trustsOldDisks, "a copy that is being dropped counts": countsDropping,
		"a leaving host's copies count": countsLeaving, "damage is ignored": ignoresDamage, "one copy is called safe": safeWithOne,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(600) {
				if err := simulate(seed, planted); err != nil {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Error("no run noticed")
		})
	}
}

// Each byte stands for 1 MB, and each machine fetches 100 MB a second.
func TestALostHostIsRepairedByAllTheOthers(t *testing.T) {
	const hosts, each = 64, 50
	w := newWorld(1, hosts, 3, 0)
	w.perByte = 0
	w.run(time.Second)
	for _, m := range w.machines[3:] {
		for range 10_000 / each {
			w.write(m, segment.ID(w.Uint64()), each)
		}
	}
	w.run(2 * time.Second)
	lost, began := w.machines[3], w.now
	had := lost.room().Used
	w.perByte, lost.isDown, lost.files = 10*time.Millisecond, true, nil
	for isRepaired := false; !isRepaired && w.failure == nil && w.now.Sub(began) < time.Minute; {
		w.run(500 * time.Millisecond)
		single, _ := w.table.Health()
		isRepaired = single == 0 && w.now.Sub(began) > AbsentAfter+2*listPeriod+time.Second
	}
	for id := range w.stored {
		if w.soundCopies(id) != Copies {
			w.fail("%v has %d copies", id, w.soundCopies(id))
		}
	}
	if took := w.now.Sub(began); w.failure != nil || took > 20*time.Second || w.machines[0].room().Used > 0 {
		t.Errorf("%d MB took %v, and the leader has %d: %v", had, took, w.machines[0].room().Used, w.failure)
	} else {
		t.Logf("%d MB had two copies again after %v", had, took)
	}
}
