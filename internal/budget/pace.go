package budget

import (
	"time"

	"github.com/prometheus/procfs"
)

const (
	// With less than this share of the cores idle, debts are paid off more slowly in proportion.
	ampleIdle  = 0.4
	leastPace  = 0.25
	pacePeriod = 200 * time.Millisecond
)

// A pacer is the time that pays off debts. It runs slowly on a crowded machine,
// where the usual shares would make the services miss their deadlines.
type pacer struct {
	idle           func() float64
	pace           float64
	measured, read time.Time // in real time
	time           time.Time
}

func newPacer(idle func() float64) pacer {
	now := time.Now()
	return pacer{idle: idle, pace: 1, measured: now, read: now, time: now}
}

func (p *pacer) now() time.Time {
	wall := time.Now()
	if wall.Sub(p.measured) >= pacePeriod {
		p.pace, p.measured = min(max(p.idle()/ampleIdle, leastPace), 1), wall
	}
	p.time, p.read = p.time.Add(p.paced(wall.Sub(p.read))), wall
	return p.time
}

func (p *pacer) paced(d time.Duration) time.Duration { return time.Duration(float64(d) * p.pace) }
func (p *pacer) real(d time.Duration) time.Duration  { return time.Duration(float64(d) / p.pace) }

// IdleMeter returns a function that says what share of this process's cores was idle
// since its last call. A system that does not tell counts as idle.
func IdleMeter() func() float64 {
	lastIdle, lastTotal := coreTimes()
	return func() float64 {
		idle, total := coreTimes()
		defer func() { lastIdle, lastTotal = idle, total }()
		if total <= lastTotal {
			return 1
		}
		return (idle - lastIdle) / (total - lastTotal)
	}
}

func coreTimes() (idle, total float64) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	self, _ := system.Self() // a failure leaves no core to add up
	status, _ := self.NewStatus()
	stat, _ := system.Stat()
	for _, core := range status.CpusAllowedList {
		c := stat.CPU[int64(core)]
		idle += c.Idle + c.Iowait
		total += c.Idle + c.Iowait + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
	}
	return idle, total
}
