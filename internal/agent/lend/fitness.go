package lend

import (
	"maps"
	"sync"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/freeze"
)

// fitnessLife is how long a fitness counts. KeepWarm renews them sooner, so that no request waits for that.
const fitnessLife = warmPeriod + 2*time.Second

// A fitness has the facts about forking a member that are slow to find.
type fitness struct {
	spare, machineSpare int64
	err                 error
	found               time.Time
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
	f = fitness{proc.SpareMemoryOf(m.PID), proc.MachineSpareMemory(), freeze.CheckFork(m.PID, m.PID), time.Now()}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byMember == nil {
		t.byMember = map[*members.Member]fitness{}
	}
	maps.DeleteFunc(t.byMember, func(_ *members.Member, old fitness) bool { return time.Since(old.found) > fitnessLife })
	t.byMember[m] = f
	return f
}
