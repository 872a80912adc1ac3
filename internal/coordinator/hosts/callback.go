package hosts

import (
	"context"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

// A session outlasts a cut of its calls by many seconds, and the clock hears its host for as long as datagrams pass.
// So only a call shows that the host's hits can come.
const (
	callBackTimeout = time.Second
	// A result is used again for a while, which is longer in a larger fleet. So lists cost a bounded number of calls, however many ask.
	callBackLife, callBackLifePerHost = time.Second, 4 * time.Millisecond
)

// A callBack is one hostapi.CallBack, which all who ask at about that time share.
type callBack struct {
	began time.Time
	ended atomic.Bool
	err   error // once it has ended
}

// Unanswered returns the ids of the hosts that have sessions and that the clock hears, but whose calls do not get through.
func (t *Table) Unanswered(ctx context.Context) map[int]bool {
	links, calls, ids := t.Connected(), map[*Link]*callBack{}, map[int]bool{}
	for _, link := range links {
		if !link.IsSilent() && link.caughtUp.Load() { // or else it is named as silent, or as Behind
			calls[link] = link.recentCallBack(callBackLife + time.Duration(len(links))*callBackLifePerHost)
		}
	}
	for link, call := range calls {
		_ = link.changed.Until(ctx, func() bool { return call.ended.Load() || link.IsSilent() }) // nobody reads the answer if ctx ends
		if call.ended.Load() && call.err != nil && t.Link(link.ID) == link {
			ids[link.ID] = true
		}
	}
	return ids
}

func (l *Link) recentCallBack(life time.Duration) *callBack {
	last, next := l.callBack.Load(), &callBack{began: time.Now()}
	if last != nil && next.began.Sub(last.began) < life || !l.callBack.CompareAndSwap(last, next) {
		return l.callBack.Load()
	}
	go func() {
		ctx, cancel := context.WithTimeout(l.Ctx, callBackTimeout)
		defer cancel()
		_, next.err = hostapi.CallBack.Call(ctx, l.Client, api.None{})
		next.ended.Store(true)
		l.changed.Broadcast()
	}()
	return next
}
