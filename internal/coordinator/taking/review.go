package taking

import (
	"cmp"
	"fmt"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/snapshot"
)

const retakenNote = "the breakpoint stays, so that its next pass can give a whole one"

// A lack is one thing that a snapshot should have, and does not.
type lack struct {
	note      string
	shortfall hostapi.Shortfall // Whole if the next pass would do no better
}

func lackOfSteps(note string, metFault bool) lack {
	if metFault {
		return lack{note, hostapi.Lost}
	}
	return lack{note, hostapi.Whole}
}

// lacksOf lists all that the job's first moments lack. It names each process once, with its first lack and its worst shortfall.
func (t *taking) lacksOf(moments []snapshot.Moment) (lacks []lack) {
	const unknownServer = 0 // no process has this incarnation
	places := map[uint64]int{}
	for step, moment := range moments {
		add := func(incarnation uint64, l lack) {
			if i, isKnown := places[incarnation]; isKnown {
				lacks[i].shortfall = max(lacks[i].shortfall, l.shortfall)
				return
			}
			if step > 0 {
				l.note = fmt.Sprintf("at step %d, %s", step, l.note)
			}
			places[incarnation], lacks = len(lacks), append(lacks, l)
		}
		g := t.moments[step]
		for _, member := range moment.Members {
			if id := member.Process.Incarnation; member.Lacks != "" {
				add(id, lack{cmp.Or(member.Process.Name, "a caller") + ": " + member.Lacks, g.members[id].shortfall(member)})
			}
		}
		if shortfall := g.walk.lacksServer(); shortfall != hostapi.Whole {
			add(unknownServer, lack{"the server of a call in flight may be missing, since a host did not answer in time", shortfall})
		}
	}
	return lacks
}

// review gives a snapshot's hit its note, and tells its breakpoint how it has turned out: once it can be read, and again when it is stored.
// If the next pass is to take its place, the hit says so.
func (t *taking) review(hit *api.Hit, moments []snapshot.Moment, ofSteps lack) {
	groups := []string{moments[0].Member(moments[0].Incarnation).Process.Group}
	for _, member := range moments[0].Members {
		groups = append(groups, member.Process.Group)
	}
	lacks, shortfall := t.lacksOf(moments), ofSteps.shortfall
	for _, l := range lacks {
		shortfall = max(shortfall, l.shortfall)
	}
	if hit.Missed { // it has opened a window, in which the next pass can do better
		hit.LetGo = hit.LetGo || shortfall != hostapi.Whole
	} else if !t.isRetaken && (t.isReadEarly() || t.record != "" && shortfall == hostapi.Lost) {
		t.isRetaken = t.Review(t.ctx, hit.Breakpoint, groups, shortfall)
	}
	notes := []string{ofSteps.note}
	if first := t.moments[0]; (first.walk.isUnheld || hit.Missed) && first.hit.Note != "" { // what a snapshot by hand lacks, or why a stop is a snapshot
		notes = append(notes, first.hit.Note)
	}
	if len(lacks) > 0 {
		notes = append(notes, lacks[0].note)
	}
	if len(lacks) > 1 {
		notes = append(notes, fmt.Sprintf("and %d more processes are not whole", len(lacks)-1))
	}
	if t.isRetaken {
		hit.LetGo, notes = true, append(notes, retakenNote)
	}
	hit.Kind, hit.Note = api.HitSnapshot, strings.Trim(strings.Join(notes, "; "), "; ")
}

// shortfall judges a copy by the member that describes it.
func (c *copied) shortfall(member snapshot.Member) hostapi.Shortfall {
	switch {
	case c.needsPause.Load():
		return hostapi.Unforked
	case member.Gap == api.GapTooLate:
		return hostapi.Late
	case member.Gap == api.GapUnreachable, member.Gap == api.GapNotKept && isFault(cmp.Or(c.failure, c.lost)):
		return hostapi.Lost
	}
	return hostapi.Whole
}
