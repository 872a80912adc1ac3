package lend

import (
	"errors"
	"maps"
	"sync"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/snapshot/dump"
)

// fitnessLife is how long a fitness counts. CheckGlance and KeepReady renew them sooner, so that no request waits for that.
const fitnessLife = 4 * warmPeriod

// A fitness has the facts about forking a member that are slow to find.
type fitness struct {
	cgroups             string
	spare, machineSpare int64
	guard               dump.Guard
	spareTasks          int64
	isInit              bool // of a PID namespace, so its forks end with it
	err                 error
	found               time.Time
}

// leastSpare is the memory that a service keeps for itself while a fork ends.
const leastSpare = 64 << 20

// needOf is the headroom that a fork of some size must have. A busy service writes about a tenth of its memory while its fork is read.
// One that writes more than its headroom loses the fork.
func needOf(size int64) int64 { return max(32<<20, size/3) }

// fitnesses remembers them. Its zero value is ready.
type fitnesses struct {
	mu       sync.Mutex
	byMember map[*members.Member]fitness
}

// of returns one that is no older than some age.
func (t *fitnesses) of(m *members.Member, age time.Duration) fitness {
	t.mu.Lock()
	f := t.byMember[m]
	t.mu.Unlock()
	if time.Since(f.found) <= age {
		return f
	}
	cgroups, _ := proc.Read(m.PID, "cgroup") // one that has ended cannot be forked anyway
	f = fitness{
		cgroups: string(cgroups), spare: proc.RecentSpareMemoryOf(m.PID), machineSpare: proc.MachineSpareMemory(), spareTasks: proc.SpareTasksOf(m.PID),
		guard:  dump.Guard{LeastSpare: leastSpare, IsFatal: proc.MayDieForItsFork(m.PID)},
		isInit: proc.InnerID(m.PID) == 1, err: freeze.CheckFork(m.PID, m.PID), found: time.Now(),
	}
	if f.err == nil && f.guard.IsFatal && !freeze.MayGuardForks(m.PID) {
		if f.guard.IsFatal = false; f.spare < f.machineSpare/8*7 { // the two readings are of different moments
			f.err = errors.New("it could be killed for its fork's memory, and its seccomp filter keeps it from guarding that")
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byMember == nil {
		t.byMember = map[*members.Member]fitness{}
	}
	maps.DeleteFunc(t.byMember, func(_ *members.Member, old fitness) bool { return time.Since(old.found) > fitnessLife })
	t.byMember[m] = f
	return f
}

// forkRoom keeps the forks that are alive within their parents' limits. Its zero value is ready.
type forkRoom struct {
	mu    sync.Mutex
	forks map[*reservation]bool
}

// A reservation is the room for one fork.
type reservation struct {
	parent  int
	cgroups string
	size    int64
	made    time.Time
}

// mostForks bounds those of one host, however much memory it has.
const mostForks = 128

func (r *forkRoom) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.forks)
}

// backlogOf returns the size of a process's forks in all, and the age of the oldest. The size is zero if it has none.
func (r *forkRoom) backlogOf(pid int) (size int64, age time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for other := range r.forks {
		if other.parent == pid {
			size, age = size+max(1, other.size), max(age, time.Since(other.made))
		}
	}
	return size, age
}

func (r *forkRoom) hasForksOf(pid int) bool {
	size, _ := r.backlogOf(pid)
	return size > 0
}

// reserve makes room for a fork until free is called, or says why there is none.
// A page that a process writes is copied once for all its forks, so each process counts once.
func (r *forkRoom) reserve(pid int, of fitness, footprint proc.Footprint) (free func(), _ error) {
	const tasksOfFork, tasksForService = 2, 32
	r.mu.Lock()
	defer r.mu.Unlock()
	need := needOf(footprint.Written)
	onMachine, inCgroups, tasks, isCounted := need, need, int64(tasksOfFork), map[int]bool{pid: true}
	for other := range r.forks {
		if need = needOf(other.size); isCounted[other.parent] {
			need = 0
		}
		isCounted[other.parent] = true
		if onMachine += need; other.cgroups == of.cgroups {
			inCgroups, tasks = inCgroups+need, tasks+tasksOfFork
		}
	}
	switch {
	case len(r.forks) >= mostForks:
		return nil, errors.New("its host is behind with earlier snapshots")
	case of.guard.Headroom(of.spare, footprint) < inCgroups || of.machineSpare < 2*onMachine:
		return nil, errors.New("it has too little memory to spare for a fork")
	case of.spareTasks < tasks+tasksForService:
		return nil, errors.New("it is too near its limit on processes for a fork")
	case r.forks == nil:
		r.forks = map[*reservation]bool{}
	}
	own := &reservation{pid, of.cgroups, footprint.Written, time.Now()}
	r.forks[own] = true
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.forks, own)
	}, nil
}
