package tally

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/verify/record"
)

const (
	pulseNap    = 5 * time.Millisecond
	pulseReport = 500 * time.Millisecond
)

// pulse watches the clock from inside a service, since lull may freeze one process alone. A service is busy,
// so only the naps are measured, which are nearly all of this thread's time.
func (s *service) pulse() error {
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1) // a napping thread keeps its place
	runtime.LockOSThread()
	schedstat, err := openSchedstat()
	if err != nil {
		return err
	}
	length := unix.NsecToTimespec(int64(pulseNap))
	worst, reported := record.Pulse{}, record.Now()
	for {
		from, queued := record.Now(), queuedTime(schedstat)
		moved := record.TimedNap(&length)
		now := record.Now()
		nap := record.Pulse{From: from, To: now, Gap: max(0, moved-pulseNap-(queuedTime(schedstat)-queued)), Stopped: now.Sub(from)-moved > StopAtLeast}
		if nap.Stopped {
			s.record.Write(record.Event{At: now, Pulse: &nap})
		} else if nap.Gap > worst.Gap {
			worst = nap
		}
		if now.Sub(reported) > pulseReport || worst.Gap > pulseNap {
			s.record.Write(record.Event{At: now, Pulse: &worst})
			worst, reported = record.Pulse{}, now
		}
	}
}
