package hosts

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

// A session outlasts a cut of its calls by many seconds, and the clock hears its host for as long as datagrams pass.
// So only a call shows that the host's hits can come.
const (
	// callBackTimeout covers two round trips to a host that is 300 ms away, and its wait for its last hits.
	callBackTimeout = 2 * time.Second
	// A result is used again for a while, which is longer in a larger fleet. So lists cost a bounded number of calls, however many ask.
	// One that names its host has only the second part.
	callBackLife, callBackLifePerHost = time.Second, 4 * time.Millisecond
	// laterPageLife is added, so that a far host does not delay each page of a long list.
	laterPageLife = 5 * time.Second
)

// A callBack is one hostapi.CallBack, which all who ask at about that time share.
type callBack struct {
	ended atomic.Bool
	// These are set once it has ended.
	at     time.Time
	heldUp []int
	err    error
}

// Lags are the hosts whose hits are late, though they have sessions and the clock hears them.
type Lags struct {
	Unanswered map[int]bool // by id, those whose calls do not get through
	HeldUp     []string     // those on which passes wait for a reader or for their numbers
}

// AskForLags calls the hosts. It is about the passes of one breakpoint, or of any for 0.
func (t *Table) AskForLags(ctx context.Context, breakpoint int, isLaterPage bool) Lags {
	links, calls, lags := t.Connected(), map[*Link]*callBack{}, Lags{Unanswered: map[int]bool{}}
	life := time.Duration(len(links)) * callBackLifePerHost
	if isLaterPage {
		life += laterPageLife
	}
	for _, link := range links {
		if !link.IsSilent() && link.caughtUp.Load() { // or else it is named as silent, or as Behind
			calls[link] = link.recentCallBack(life)
		}
	}
	for link, call := range calls {
		_ = link.changed.Until(ctx, func() bool { return call.ended.Load() || link.IsSilent() }) // nobody reads the answer if ctx ends
		switch {
		case !call.ended.Load(), t.Link(link.ID) != link:
		case call.err != nil:
			lags.Unanswered[link.ID] = true
		case slices.ContainsFunc(call.heldUp, func(id int) bool { return breakpoint == 0 || id == breakpoint }):
			lags.HeldUp = append(lags.HeldUp, link.Name)
		}
	}
	slices.Sort(lags.HeldUp)
	return lags
}

func (c *callBack) isRecent(life time.Duration) bool {
	if c == nil || !c.ended.Load() {
		return c != nil
	}
	if len(c.heldUp) == 0 && c.err == nil {
		life += callBackLife
	}
	return time.Since(c.at) < life
}

func (l *Link) recentCallBack(life time.Duration) *callBack {
	last, next := l.callBack.Load(), new(callBack)
	if last.isRecent(life) || !l.callBack.CompareAndSwap(last, next) {
		return l.callBack.Load()
	}
	go func() {
		ctx, cancel := context.WithTimeout(l.Ctx, callBackTimeout)
		defer cancel()
		next.heldUp, next.err = hostapi.CallBack.Call(ctx, l.Client, api.None{})
		next.at = time.Now()
		next.ended.Store(true)
		l.changed.Broadcast()
	}()
	return next
}
