package agent

import (
	"context"
	"crypto/rand"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/agent/lend"
	"lull.example/lull/internal/agent/pass"
	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

// A hit is missed if it should stop the fleet and cannot: no window is open, a colleague steps, a host is silent or the coordinator is away.
// It is then a snapshot, and does not use up its breakpoint. So nothing ends the snapshots of a busy line but this limit, past which they are captures.
const (
	missedBurst  = 4
	missedPeriod = 10 * time.Second

	tooManyMissed = "its breakpoint has just had several"
)

// whyMissed says why a pass that has just left its ring cannot stop the fleet. It is empty if the pass may, or need not.
func (v *visit) whyMissed() string {
	switch {
	case !v.intent.Stops(), v.Outcome == trap.Forked, v.Outcome == trap.Held && v.mayStop():
		return ""
	case v.hits.isUnheard():
		return pause.ErrUnheard.Error()
	case !v.mayStop():
		return hostapi.StepNote
	}
	return hostapi.NotReadyNote
}

// isUnheard reports whether a thread that waited for the coordinator would wait in vain.
func (h *host) isUnheard() bool {
	clock := h.clock.Load()
	return !h.uplink.Connected() || clock != nil && clock.IsUnheard()
}

// missedNote begins the note of a missed hit.
func (v *visit) missedNote() string {
	if v.intent.NeedsStop() {
		return "it did not stop the fleet, because " + v.missed
	}
	return "it had no pause, because " + v.missed
}

// A spare is a fork of a hit's process that no coordinator has been told of. It becomes the hit's snapshot if the hit misses the fleet.
type spare struct {
	hostapi.Sighting
	goroutine int64
}

// forkSpare does nothing if the pass has one, or if none can be made.
func (v *visit) forkSpare() {
	a := v.hits
	if v.spare != nil || !v.Member.Traps.IsParked(v.Hit) || a.copies.IsSwamped() || !a.missed.mayKeep(int(v.Breakpoint), time.Now()) {
		return
	}
	name := lend.ForAnyLeader + rand.Text()
	traced, err := v.copyStacks()
	if err == nil {
		_, err = a.copies.Glance(a.ctx, hostapi.DumpRequest{Start: v.At(), Name: name})
	}
	if err == nil {
		surveyed, _ := lend.SurveyHit(v.Member, traced) // a plain build has no callers
		v.spare = &spare{hostapi.Sighting{Name: name, At: v.At(), Surveyed: surveyed}, traced.Goroutine}
	}
}

func (v *visit) dropSpare() {
	if v.spare != nil {
		_, _ = v.hits.copies.DropDump(v.hits.ctx, v.spare.Name) // it cannot fail
		v.spare = nil
	}
}

// copyIfUnanswered copies a stop's thread if the coordinator is slow to count it or to rule on it, since the thread goes on as soon as its hold lapses.
// The caller must not touch the pass's copies until answered has returned.
func (v *visit) copyIfUnanswered() (answered func()) {
	const patience = 250 * time.Millisecond // half of the shortest pause that nobody answers for
	if v.Outcome != trap.Held || v.glance != nil {
		return func() {}
	}
	take := sync.OnceFunc(func() {
		if m, err := v.Member.CopyHit(v.Hit, v.copyOptions()); err == nil {
			v.part = v.hits.partOf(v.Member, m)
		}
		v.forkSpare()
	})
	timer := time.AfterFunc(patience, take)
	return func() {
		if !timer.Stop() {
			take()
		}
	}
}

// keepMissed forks the process of a missed hit that is about to be captured, because the coordinator is away or has refused its stop.
// The capture is listed as usual, since it lasts however long the coordinator takes. If one answers while the fork lives, the hit becomes a snapshot.
// Callers are in it only if that is at once.
func (v *visit) keepMissed() {
	a, limit := v.hits, v.intent.ParkLimit()
	isRefused := v.missed != "" && !v.hadGlance && (v.Outcome == trap.Held || v.missed == pause.ErrUnheard.Error())
	isHit := v.state.Outcome() == pass.Yes || v.state.Qualifies() && v.intent.HitCondition == ""
	if isRefused && isHit && v.mayDelay(v.intent.SnapshotWait(), limit) {
		v.forkSpare()
	}
	if !isRefused || !isHit || v.spare == nil || !a.missed.keep(int(v.Breakpoint), time.Now()) {
		v.dropSpare()
		return
	}
	sighting, name, hit := v.spare.Sighting, v.spare.Name, v.record.Hit
	hit.Kind, hit.Goroutine, hit.Missed, hit.LetGo, hit.Note = api.HitSnapshot, v.spare.goroutine, true, true, v.missedNote()
	v.spare = nil
	a.binaries.KeepSoon(v.Member.Local)
	sighted := make(chan struct{})
	go func() {
		ctx, cancel := context.WithTimeout(a.ctx, hostapi.DumpLife-time.Second)
		defer cancel()
		_, err := uplink.Insist(ctx, &a.uplink, hostapi.Sight, sighting)
		verdict := hostapi.SightingVerdict{Name: name, Hit: &hit, IsInTime: v.Member.Traps.IsParked(v.Hit)}
		if close(sighted); err == nil {
			_, err = uplink.Insist(ctx, &a.uplink, hostapi.KeepSighting, verdict)
		}
		if err != nil {
			_, _ = a.copies.DropDump(a.ctx, name)
		}
	}()
	if v.missed != pause.ErrUnheard.Error() {
		select {
		case <-sighted:
		case <-time.After(limit):
		}
	}
}

// missedSnapshots limits them for each breakpoint on this host. Its zero value is ready.
type missedSnapshots struct {
	mu       sync.Mutex
	limiters map[int]*rate.Limiter
}

func (s *missedSnapshots) mayKeep(breakpoint int, now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.limiters[breakpoint] == nil || s.limiters[breakpoint].TokensAt(now) >= 1
}

// keep is mayKeep, and counts the snapshot.
func (s *missedSnapshots) keep(breakpoint int, now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.limiters, func(_ int, l *rate.Limiter) bool { return l.TokensAt(now) >= missedBurst })
	if s.limiters == nil {
		s.limiters = map[int]*rate.Limiter{}
	}
	if s.limiters[breakpoint] == nil {
		s.limiters[breakpoint] = rate.NewLimiter(rate.Every(missedPeriod), missedBurst)
	}
	return s.limiters[breakpoint].AllowN(now, 1)
}
