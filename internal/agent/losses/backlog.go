package losses

import (
	"maps"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hitlog"
)

// A Backlog is the passes that wait in one queue on the host's disk.
type Backlog struct {
	Stored  uint64      `json:"stored"`            // how many have ever joined it
	Waiting map[int]int `json:"waiting,omitempty"` // by breakpoint
	// Writer names the agent that last changed Stored, and so tells this disk from another. It is 0 on those of older releases.
	Writer hitlog.Run `json:"writer,omitempty"`
	// Oldest has, by breakpoint, what Stored was with the first that still waits. Only the reader's queue needs it.
	Oldest map[int]uint64 `json:"oldest,omitempty"`
}

// The queues, by what their passes lack.
const Uncounted, Unread = "uncounted", "unread"

// InRing says that a pass which waits in a queue has begun to keep its place in its ring, or ceased to.
func (l *Table) InRing(queue string, breakpoint, sign int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.addInRing(queue, breakpoint, sign)
}

// InRingWithBacklog is InRing for a pass that joins its queue or leaves it. It takes effect with that queue's next NoteBacklog,
// or else a save between the two could hide the loss of another pass, or count this one as lost.
func (l *Table) InRingWithBacklog(queue string, breakpoint, sign int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.inRingsNext[QueuedPass{queue, breakpoint}] += sign
}

func (l *Table) addInRing(queue string, breakpoint, sign int) {
	inRings := l.counts.InRings[queue]
	inRings[breakpoint] += sign
	if inRings[breakpoint] == 0 {
		delete(inRings, breakpoint)
	}
	l.saveSoon()
}

// NoteBacklog says what a queue has now. If fewer have joined it than before, the disk is an old or empty one, and the owners are told.
func (l *Table) NoteBacklog(queue string, now Backlog) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for pass, change := range l.inRingsNext {
		if pass.Queue == queue {
			l.addInRing(queue, pass.Breakpoint, change)
			delete(l.inRingsNext, pass)
		}
	}
	was := l.counts.Backlogs[queue]
	if now.stamp() == was.stamp() && maps.Equal(now.Waiting, was.Waiting) {
		return
	}
	if now.Stored < was.Stored {
		l.chargeLostBacklog(queue, was, now)
	}
	if queue == Uncounted {
		maps.DeleteFunc(l.counts.Offered, func(breakpoint int, _ bool) bool { return now.Waiting[breakpoint] == 0 })
	}
	l.counts.Backlogs[queue] = Backlog{now.Stored, maps.Clone(now.Waiting), now.Writer, maps.Clone(now.Oldest)}
	if l.saveSoon(); now.Stored < was.Stored {
		l.saveNow() // the disk's total is about to be raised, and the next agent could then not tell that it is old
	}
}

func (b Backlog) length() (passes int) {
	for _, waiting := range b.Waiting {
		passes += waiting
	}
	return passes
}

func (l *Table) chargeLostBacklog(queue string, was, now Backlog) {
	joined := int(was.Stored - now.Stored)
	noneLeft := was.length()-now.length() == joined // so all that the old disk has were still waiting
	missing := missingHits{unsentHits: unsentHits{Span: Span{was.Stored, was.stamp()}}}
	for breakpoint, waiting := range was.Waiting {
		lost, reason := min(waiting, joined), api.WaitedOnLostDisk
		if noneLeft {
			lost = waiting - now.Waiting[breakpoint]
		}
		if lost > waiting-now.Waiting[breakpoint] || queue == Uncounted && l.counts.Offered[breakpoint] {
			reason = api.AtMostOnLostDisk
		}
		if lost -= l.comeAgain[queue][breakpoint]; lost > 0 {
			missing.Charges = append(missing.Charges, l.chargeForNow(breakpoint, lost, reason))
		}
	}
	if was.Writer != 0 && len(missing.Charges) > 0 {
		l.addMissing(missing)
	}
}

// NoteOffer comes before a breakpoint's passes go to be numbered. The coordinator then lists some that still wait here.
func (l *Table) NoteOffer(breakpoint int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	waiting := l.counts.Backlogs[Uncounted].Waiting[breakpoint]
	if waiting == 0 {
		return
	}
	l.counts.Offered[breakpoint] = true
	if waiting > l.counts.InRings[Uncounted][breakpoint] { // or else none would count as lost
		l.saveNow()
	}
}

// LastBacklog returns what NoteBacklog was last told in this boot.
func (l *Table) LastBacklog(queue string) Backlog {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.counts.Backlogs[queue]
}

// WaitingIn returns the breakpoints that have passes in a queue.
func (l *Table) WaitingIn(queue string) []int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Keys(l.counts.Backlogs[queue].Waiting))
}

// Waiting counts the passes in all queues, by breakpoint.
func (l *Table) Waiting() map[int]int {
	l.mu.Lock()
	defer l.mu.Unlock()
	passes := map[int]int{}
	for _, backlog := range l.counts.Backlogs {
		for breakpoint, waiting := range backlog.Waiting {
			passes[breakpoint] += waiting
		}
	}
	return passes
}
