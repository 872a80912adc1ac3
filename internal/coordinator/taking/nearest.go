package taking

import "sync"

// lastWholes has the hit of each process's last whole copy, by incarnation. A snapshot that is past that process's pace refers to it. Its zero value is ready.
type lastWholes struct {
	mu         sync.Mutex
	young, old map[uint64]string
}

func (l *lastWholes) note(incarnation uint64, hit string) {
	const generation = 1 << 14 // more than a fleet has processes
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.young == nil || len(l.young) >= generation {
		l.old, l.young = l.young, map[uint64]string{}
	}
	l.young[incarnation] = hit
}

func (l *lastWholes) of(incarnation uint64) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if hit, found := l.young[incarnation]; found {
		return hit
	}
	return l.old[incarnation]
}
