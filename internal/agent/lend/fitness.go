package lend

import (
	"errors"
	"maps"
	"sync"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/freeze"
)

// fitnessLife is how long a fitness counts. CheckGlance and KeepWarm renew them sooner, so that no request waits for that.
const fitnessLife = 4 * warmPeriod

// A fitness has the facts about forking a member that are slow to find.
type fitness struct {
	cgroups             string
	spare, machineSpare int64
	growth              int64 // the memory that the member may yet need for itself
	mayDie              bool  // as proc.MayDieForItsFork says
	spareTasks          int64
	isInit              bool // of a PID namespace, so its forks end with it
	err                 error
	found               time.Time
}

// A service's next request may need far more memory than its last, and take that before a fork can be ended.
const (
	leastGrowth = 128 << 20
	// forksShare keeps forks to one such part of the spare memory, where running out could kill the service.
	forksShare = 8
)

// roomFor returns what the member's cgroups must have to spare for forks of some size in all.
func (f fitness) roomFor(forks int64) int64 {
	if isLimited := f.spare < f.machineSpare/8*7; f.mayDie && isLimited { // the two readings are of different moments
		forks *= forksShare
	}
	return forks + f.growth
}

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
		growth: max(leastGrowth, 2*proc.FootprintOf(m.PID).Peak), mayDie: proc.MayDieForItsFork(m.PID),
		isInit: proc.InnerID(m.PID) == 1, err: freeze.CheckFork(m.PID, m.PID), found: time.Now(),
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
	forks map[*fitness]int64 // with the most memory that each could come to take
}

// mostForks bounds those of one host, however much memory it has.
const mostForks = 128

func (r *forkRoom) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.forks)
}

// reserve makes room for a fork until free is called, or says why there is none.
func (r *forkRoom) reserve(of fitness, size int64) (free func(), _ error) {
	const tasksOfFork, tasksForService = 2, 32
	r.mu.Lock()
	defer r.mu.Unlock()
	onMachine, inCgroups, tasks := size, size, int64(tasksOfFork)
	for other, size := range r.forks {
		if onMachine += size; other.cgroups == of.cgroups {
			inCgroups, tasks = inCgroups+size, tasks+tasksOfFork
		}
	}
	switch {
	case len(r.forks) >= mostForks:
		return nil, errors.New("its host is behind with earlier snapshots")
	case of.spare < of.roomFor(inCgroups)+size/2 || of.machineSpare < 2*onMachine:
		return nil, errors.New("it has too little memory to spare for a fork")
	case of.spareTasks < tasks+tasksForService:
		return nil, errors.New("it is too near its limit on processes for a fork")
	case r.forks == nil:
		r.forks = map[*fitness]int64{}
	}
	r.forks[&of] = size
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.forks, &of)
	}, nil
}
