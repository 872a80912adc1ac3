package governor

import (
	"sync"
	"time"
)

// idlePeriod is the shortest time over which idle cores are measured. The kernel counts them in hundredths of a second.
const idlePeriod = 100 * time.Millisecond

// An idleGauge reads the idle cores only while somebody asks.
type idleGauge struct {
	mu          sync.Mutex
	readAt      time.Time
	idleSeconds float64
	cores       float64
}

// IdleNow is Load().Idle(), but of the last tenth or two of a second if it is called that often. Services
// that lose a third of their CPU time fall 200 ms behind before the load is read again.
func (g *Governor) IdleNow() float64 {
	load, gauge := g.Load(), &g.idle
	gauge.mu.Lock()
	defer gauge.mu.Unlock()
	elapsed := time.Since(gauge.readAt)
	if elapsed < idlePeriod {
		return gauge.cores
	}
	busy, total, cores := coreSeconds()
	latest := (total - busy - gauge.idleSeconds) / elapsed.Seconds()
	gauge.readAt, gauge.idleSeconds = time.Now(), total-busy
	if isUnderQuota := load.Cores != 0 && load.Cores != float64(cores); isUnderQuota || elapsed > sensePeriod || total == 0 {
		gauge.cores = load.Idle()
	} else {
		gauge.cores = min(latest, (gauge.cores+latest)/2) // it falls at once, and rises by halves
	}
	return gauge.cores
}
