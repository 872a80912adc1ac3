package hitlog

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
)

var seeds = flag.Uint64("seeds", 500, "how many random runs to simulate")

// A flaw is a plausible mistake in a daemon, which the simulator must catch.
type flaw string

const (
	sound          flaw = ""
	reusesItsRun   flaw = "a restarted daemon goes on in its last run"
	acksEarly      flaw = "a hit leaves its ring before it is on a disk"
	takesNothing   flaw = "an agent ignores what the coordinator sends"
	acceptsGaps    flaw = "a part is stored though the one before is missing"
	listsEachWrite flaw = "a second reading is listed as a hit"
	keepsTheLatest flaw = "a later reading replaces a better one"
)

type daemon struct {
	disk    store.Memory
	backups []store.Memory
	log     Log
	full    bool
	// An agent's.
	ring  []string // outlives the agent
	queue []Record
	heard *Message
}

type letter struct {
	host    string
	reply   bool
	message Message
}

// A world is a coordinator and two agents, with a network that loses, repeats and reorders.
type world struct {
	flaw        flaw
	coordinator *daemon
	agents      map[string]*daemon
	network     []letter
	runs        Run
	// The oracle knows each hit, and its best reading on a disk, but for those whose last copy was destroyed.
	best map[string]int
	hits int
}

var hosts = []string{"h1", "h2"}

// An action is one line of a script. Its numbers pick among what is there when it runs.
type action struct {
	verb string
	host string
	n    int
}

var verbs = strings.Fields(`hit hit hit read read read save save save announce offer offer offer deliver deliver deliver deliver deliver
	lose repeat backup crash old-disk empty-disk fill`)

func newWorld(f flaw) *world {
	w := &world{flaw: f, agents: map[string]*daemon{}, best: map[string]int{}}
	start := func() *daemon {
		w.runs++
		return &daemon{disk: store.Memory{}, log: Log{Limits{Hits: 1 << 20, StackBytes: 1 << 20}, w.runs}}
	}
	w.coordinator = start()
	for _, host := range hosts {
		w.agents[host] = start()
	}
	return w
}

func (w *world) do(a action) {
	agent, either := w.agents[a.host], w.agents[a.host]
	if a.n%3 == 0 {
		either = w.coordinator
	}
	switch a.verb {
	case "hit":
		w.hits++
		id := fmt.Sprint(a.host, "-", w.hits)
		agent.ring, w.best[id] = append(agent.ring, id), 0
	case "read":
		if len(agent.ring) > 0 {
			id := agent.ring[a.n%len(agent.ring)]
			if agent.queue = append(agent.queue, reading(a.host, id, a.n/7%3)); w.flaw == acksEarly {
				agent.ring = slices.DeleteFunc(agent.ring, func(other string) bool { return other == id })
			}
		}
	case "save":
		w.save(a.host, a.n%2 == 0)
	case "announce":
		if len(agent.ring) > 0 && !w.coordinator.full {
			w.add(w.coordinator, a.host, reading(a.host, agent.ring[0], 0))
		}
	case "offer":
		w.network = append(w.network, letter{a.host, false, Offer(agent.disk.Tx(), "", agent.heard)})
	case "deliver", "lose", "repeat":
		w.carry(a)
	case "backup":
		either.backups = append(either.backups, either.disk.Clone())
	case "fill":
		either.full = !either.full
	case "crash":
		w.restart(either, either.disk)
	case "old-disk":
		if len(either.backups) > 0 {
			w.restart(either, either.backups[a.n%len(either.backups)].Clone())
		}
	case "empty-disk":
		w.restart(either, store.Memory{})
	}
}

func reading(host, id string, revision int) Record {
	return Record{Hit: api.Hit{ID: id, Host: host, Breakpoint: 1, Owner: "ada"}, Revision: revision, Stack: []byte(strings.Repeat(id, revision))}
}

func (w *world) add(d *daemon, host string, records ...Record) {
	for _, record := range records {
		w.best[record.ID] = max(w.best[record.ID], record.Revision)
		switch tx := d.disk.Tx(); w.flaw {
		case listsEachWrite:
			indexes.Delete(tx, record.ID)
		case keepsTheLatest:
			if e, found := entries.Get(tx, indexes.At(tx, record.ID)); found {
				e.StackBytes, e.Revision = 0, -1
				entries.Put(tx, indexes.At(tx, record.ID), e)
			}
		}
		d.log.Add(d.disk.Tx(), host, record)
	}
}

// save writes an agent's queue to its own disk, or else to the coordinator's. A stop stays in its ring for later readings.
func (w *world) save(host string, leaveRing bool) {
	switch agent := w.agents[host]; {
	case !agent.full:
		w.add(agent, "", agent.queue...)
	case !w.coordinator.full:
		w.add(w.coordinator, host, agent.queue...)
	default:
		return
	}
	agent := w.agents[host]
	for _, record := range agent.queue {
		agent.ring = slices.DeleteFunc(agent.ring, func(id string) bool { return leaveRing && id == record.ID })
	}
	agent.queue = nil
}

func (w *world) carry(a action) {
	if len(w.network) == 0 {
		return
	}
	i := a.n % len(w.network)
	l := w.network[i]
	if a.verb != "repeat" {
		w.network = slices.Delete(w.network, i, i+1)
	}
	if w.flaw == acceptsGaps {
		for i := range l.message.Parts {
			l.message.Parts[i].After = 0
		}
	}
	switch agent, c := w.agents[l.host], w.coordinator; {
	case a.verb == "lose":
	case l.reply:
		if agent.heard = &l.message; !agent.full && w.flaw != takesNothing {
			agent.log.Take(agent.disk.Tx(), "", l.message)
		}
	case !c.full:
		c.log.Take(c.disk.Tx(), l.host, l.message)
		w.network = append(w.network, letter{l.host, true, Offer(c.disk.Tx(), l.host, &l.message)})
	}
}

func (w *world) restart(d *daemon, disk store.Memory) {
	before := w.stored()
	if d.disk, d.queue, d.heard, d.full = disk, nil, nil, false; w.flaw != reusesItsRun {
		w.runs++
		d.log.Run = w.runs * 7919 % 1009 // in no order
	}
	after := w.stored()
	for id := range before {
		if _, stays := after[id]; !stays && !slices.Contains(w.agents[id[:2]].ring, id) {
			delete(w.best, id)
		} else if after[id] < before[id] {
			w.best[id] = after[id]
		}
	}
	for id, revision := range after {
		w.best[id] = max(w.best[id], revision)
	}
}

// stored returns the best revision of each hit that is on some disk.
func (w *world) stored() map[string]int {
	revisions := map[string]int{}
	for _, d := range append(slices.Collect(maps.Values(w.agents)), w.coordinator) {
		for _, e := range entries.After(d.disk.Tx(), 0) {
			revisions[e.ID] = max(revisions[e.ID], e.Revision)
		}
	}
	return revisions
}

// settle ends the faults, and lets everything arrive.
func (w *world) settle() {
	w.coordinator.full = false
	for _, host := range hosts {
		agent := w.agents[host]
		for _, id := range agent.ring {
			agent.queue = append(agent.queue, reading(host, id, 0))
		}
		agent.full = false
		w.save(host, true)
	}
	for range 4 {
		for _, host := range hosts {
			w.do(action{verb: "offer", host: host})
		}
		for len(w.network) > 0 {
			w.carry(action{verb: "deliver"})
		}
	}
}

// check is P3: each hit is listed and counted once, with its best reading. And each is on two disks again.
func (w *world) check(d *daemon, host string) error {
	tx, listed := d.disk.Tx(), map[string]bool{}
	for _, hit := range (Filter{Owner: "ada"}).Page(tx, api.Cursor{}).Hits {
		got, _ := Find(tx, hit.ID)
		if listed[hit.ID] {
			return fmt.Errorf("%s is listed twice", hit.ID)
		}
		if listed[hit.ID] = true; got.Revision < w.best[hit.ID] || string(got.Stack) != strings.Repeat(hit.ID, got.Revision) {
			return fmt.Errorf("%s has revision %d and the stack %q, want revision %d", hit.ID, got.Revision, got.Stack, w.best[hit.ID])
		}
	}
	for id := range w.best {
		if strings.HasPrefix(id, host) && !listed[id] {
			return fmt.Errorf("%s is missing from the disk of %s", id, cmp.Or(host, "the coordinator"))
		}
	}
	if tally, _ := Tallies.Get(tx, 1); tally.Hits != len(listed) {
		return fmt.Errorf("%d hits are counted, and %d listed", tally.Hits, len(listed))
	}
	return nil
}

func play(f flaw, script []action) error {
	w := newWorld(f)
	for _, a := range script {
		w.do(a)
	}
	w.settle()
	return cmp.Or(w.check(w.coordinator, ""), w.check(w.agents["h1"], "h1"), w.check(w.agents["h2"], "h2"))
}

func randomScript(seed uint64) (script []action) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range 50 + random.IntN(250) {
		script = append(script, action{verbs[random.IntN(len(verbs))], hosts[random.IntN(4)/3], random.IntN(420)})
	}
	return script
}

// shrink drops every action that a failure does not need.
func shrink(f flaw, script []action) []action {
	for i := len(script) - 1; i >= 0; i-- {
		if shorter := slices.Delete(slices.Clone(script), i, i+1); play(f, shorter) != nil {
			script = shorter
		}
	}
	return script
}

func TestEachHitIsListedOnceThroughCrashesAndLostDisks(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		if play(sound, randomScript(seed)) != nil {
			script := shrink(sound, randomScript(seed))
			t.Fatalf("seed %d: %v, after %v", seed, play(sound, script), script)
		}
	}
}

// The better reading reaches an empty disk under the first write's number, and then its own write is lost.
func TestAReadingOutlivesItsWrite(t *testing.T) {
	if err := play(sound, randomScript(7370)); err != nil {
		t.Error(err)
	}
}

func TestPlantedFlawsAreCaught(t *testing.T) {
	t.Parallel()
	for _, f := range []flaw{reusesItsRun, acksEarly, takesNothing, acceptsGaps, listsEachWrite, keepsTheLatest} {
		seed := uint64(0)
		for ; play(f, randomScript(seed)) == nil; seed++ {
			if seed == 150 {
				t.Fatalf("not caught: %s", f)
			}
		}
		t.Logf("%s: seed %d: %v", f, seed, play(f, randomScript(seed)))
	}
}
