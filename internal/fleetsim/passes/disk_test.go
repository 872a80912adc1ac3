package passes

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/passlog"
)

// A flaw is a fault planted at the edge of the code that is tested.
type flaw string

const (
	sound              flaw = ""
	leavesRingFirst    flaw = "a pass leaves its ring before the log has it"
	leavesDiskFirst    flaw = "a miss leaves the disk before the log has ended it"
	offersUnlogged     flaw = "a pass is offered before the log says so"
	appendsAfterCut    flaw = "frames are appended after one that was cut short"
	neverTakesBack     flaw = "a disk that returns gives no pass back"
	trustsEarlierAgent flaw = "a pass from an earlier agent's ring is taken to be unlisted"
)

type set = map[uint64]bool // of ring numbers

type disk struct {
	waiting  set
	logged   map[uint64]hitlog.Stamp
	versions hitlog.Versions
}

func emptyDisk() *disk { return &disk{set{}, map[uint64]hitlog.Stamp{}, hitlog.Versions{}} }

func (d *disk) copy() *disk {
	return &disk{maps.Clone(d.waiting), maps.Clone(d.logged), maps.Clone(d.versions)}
}

// A diskWorld is one host with one process, and a coordinator.
type diskWorld struct {
	random *rand.Rand
	flaw   flaw

	passes uint64
	ring   set
	frames []byte // in the run folder
	disk   *disk
	others []*disk // that may be put back

	listed, misses set
	there          hitlog.Versions

	// These go with the agent.
	log                *passlog.Log
	run                hitlog.Run
	inherited, offered set
}

var errKilled = errors.New("the agent is killed")

func key(number uint64) passlog.Key { return passlog.Key{Incarnation: 1, Number: number} }

func (w *diskWorld) oneIn(n int) bool { return w.random.IntN(n) == 0 }

func (w *diskWorld) mayDie() {
	if w.oneIn(12) {
		panic(errKilled)
	}
}

func (w *diskWorld) isFull() bool { return w.oneIn(6) }

// store appends the log's changes. A kill may cut them short.
func (w *diskWorld) store() {
	frames := w.log.Unwritten()
	if len(frames) > 0 && w.oneIn(20) {
		w.frames = append(w.frames, frames[:w.random.IntN(len(frames))]...)
		panic(errKilled)
	}
	w.frames = append(w.frames, frames...)
	w.mayDie()
}

func (w *diskWorld) find(pass passlog.Key) (passlog.State, hitlog.Stamp) {
	if w.flaw == neverTakesBack && len(w.log.Gaps()) > 0 {
		return passlog.Ended, hitlog.Stamp{}
	}
	if w.disk.waiting[pass.Number] {
		return passlog.Waiting, hitlog.Stamp{}
	}
	if at, isLogged := w.disk.logged[pass.Number]; isLogged {
		return passlog.Logged, at
	}
	return passlog.Ended, hitlog.Stamp{}
}

// start begins the next agent, on the same disk or another.
func (w *diskWorld) start() {
	if w.oneIn(2) {
		w.others = append(w.others, w.disk, emptyDisk())
		i := w.random.IntN(len(w.others))
		w.disk = w.others[i]
		w.others = slices.Delete(w.others, i, i+1)
	}
	w.log, w.run, w.inherited, w.offered = passlog.Replay(w.frames), w.run+1, maps.Clone(w.ring), set{}
	if w.flaw != appendsAfterCut {
		w.frames = w.log.Compacted()
	}
	w.log.Recover(w.find)
	w.log.Compare(w.disk.versions, w.there)
	w.frames = append(w.frames, w.log.Unwritten()...)
	maps.DeleteFunc(w.ring, func(number uint64, _ bool) bool { return w.log.Has(key(number)) })
}

// any picks one of some passes, or returns 0.
func (w *diskWorld) any(passes set) uint64 {
	if len(passes) == 0 {
		return 0
	}
	return slices.Sorted(maps.Keys(passes))[w.random.IntN(len(passes))]
}

func (w *diskWorld) storePass() {
	pass := w.any(w.ring)
	if _, isLogged := w.disk.logged[pass]; pass != 0 && !isLogged && !w.isFull() {
		w.disk.waiting[pass] = true
	}
}

// depart takes a stored pass out of its ring.
func (w *diskWorld) depart() {
	pass := w.any(w.ring)
	at, isLogged := w.disk.logged[pass]
	if !isLogged && !w.disk.waiting[pass] {
		return
	}
	if w.flaw == leavesRingFirst {
		delete(w.ring, pass)
		w.mayDie()
	}
	var marks passlog.Marks
	if w.offered[pass] || w.inherited[pass] && w.flaw != trustsEarlierAgent {
		marks = passlog.Unsure
	}
	if w.log.Wait(key(pass), 1, marks); isLogged {
		w.log.Log(key(pass), 1, passlog.Write{Run: at.Run, First: at.Number, Last: at.Number})
	}
	w.store()
	delete(w.ring, pass)
}

// judge gives a waiting pass its verdict. Every third is a miss, and every third a hit that the coordinator numbers.
func (w *diskWorld) judge() {
	pass := w.any(w.disk.waiting)
	switch {
	case pass == 0:
	case pass%3 == 0:
		if w.flaw == leavesDiskFirst {
			w.misses[pass] = true
			delete(w.disk.waiting, pass)
			w.mayDie()
		}
		w.end(pass, w.misses)
	case pass%3 == 1:
		if w.flaw != offersUnlogged {
			w.offered[pass] = true
			w.log.Offer(key(pass))
			w.store()
		}
		w.listed[pass] = true
		w.mayDie()
		w.end(pass, w.listed)
	case !w.isFull():
		delete(w.disk.waiting, pass)
		w.disk.versions[w.run]++
		at := hitlog.Stamp{Run: w.run, Number: w.disk.versions[w.run]}
		w.disk.logged[pass] = at
		if w.mayDie(); w.log.Has(key(pass)) {
			w.log.Log(key(pass), 1, passlog.Write{Run: at.Run, First: at.Number, Last: at.Number})
			w.store()
		}
	}
}

func (w *diskWorld) end(pass uint64, outcome set) {
	w.log.End(key(pass))
	if frames := w.log.Unwritten(); w.oneIn(20) { // the verdict goes with the agent
		w.frames = append(w.frames, frames[:len(frames)/2]...)
		panic(errKilled)
	} else {
		w.frames, outcome[pass] = append(w.frames, frames...), true
	}
	delete(w.ring, pass)
	if w.mayDie(); !w.isFull() {
		delete(w.disk.waiting, pass)
	}
}

func (w *diskWorld) exchange() {
	for pass := range w.disk.logged {
		w.listed[pass] = true
	}
	for run, last := range w.disk.versions {
		w.there[run] = max(w.there[run], last)
	}
	w.mayDie()
	w.log.Compare(w.disk.versions, w.there)
	w.store()
	maps.DeleteFunc(w.ring, func(pass uint64, _ bool) bool { return w.listed[pass] && w.disk.logged[pass] != hitlog.Stamp{} })
}

func (w *diskWorld) step() (isKilled bool) {
	defer func() {
		if cause := recover(); cause != nil {
			if isKilled = true; cause != errKilled { //nolint:errorlint // it is a panic's value
				panic(cause)
			}
		}
	}()
	pass := func() { w.passes++; w.ring[w.passes] = true }
	backUp := func() { w.others = append(w.others, w.disk.copy()) }
	steps := []func(){pass, pass, pass, w.storePass, w.storePass, w.storePass, w.depart, w.depart, w.depart, w.judge, w.judge, w.exchange, backUp, w.mayDie}
	steps[w.random.IntN(len(steps))]()
	return false
}

// referee checks that the gaps bound the passes that are nowhere, and that no pass which is somewhere is called lost for sure.
func (w *diskWorld) referee() error {
	lost := 0
	for pass := uint64(1); pass <= w.passes; pass++ {
		if _, isLogged := w.disk.logged[pass]; !isLogged && !w.disk.waiting[pass] && !w.ring[pass] && !w.listed[pass] && !w.misses[pass] {
			lost++
		}
	}
	gaps := w.log.Gaps()
	sure, unsure := gaps[passlog.Gap{Breakpoint: 1}], gaps[passlog.Gap{Breakpoint: 1, IsUnsure: true}]
	if lost < sure || lost > sure+unsure {
		return fmt.Errorf("%d of %d passes are lost, and the log says %d and at most %d more", lost, w.passes, sure, unsure)
	}
	return nil
}

func runDisks(seed uint64, planted flaw) (sureGaps int, _ error) {
	w := &diskWorld{random: rand.New(rand.NewPCG(seed, 0)), flaw: planted, ring: set{}, disk: emptyDisk(), listed: set{}, misses: set{}, there: hitlog.Versions{}}
	w.start()
	for range 500 {
		if w.step() {
			w.start()
		}
		if err := w.referee(); err != nil {
			return 0, err
		}
		sureGaps = max(sureGaps, w.log.Gaps()[passlog.Gap{Breakpoint: 1}])
	}
	return sureGaps, nil
}

const diskSeeds = 500

func TestLossesAreTheGapsWhateverDiskReturns(t *testing.T) {
	sureGaps := 0
	for seed := range uint64(diskSeeds) {
		gaps, err := runDisks(seed, sound)
		if sureGaps += gaps; err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if sureGaps < diskSeeds {
		t.Errorf("only %d passes were ever lost for sure", sureGaps)
	}
}

func TestPlantedFlawsInTheLogAreFound(t *testing.T) {
	for _, planted := range []flaw{leavesRingFirst, leavesDiskFirst, offersUnlogged, appendsAfterCut, neverTakesBack, trustsEarlierAgent} {
		expectFound(t, planted, diskSeeds, func(seed uint64) error {
			_, err := runDisks(seed, planted)
			return err
		})
	}
}

func expectFound(t *testing.T, planted flaw, seeds uint64, run func(seed uint64) error) {
	t.Helper()
	for seed := range seeds {
		if err := run(seed); err != nil {
			t.Logf("%s: seed %d: %v", planted, seed, err)
			return
		}
	}
	t.Errorf("no run showed that %s", planted)
}
