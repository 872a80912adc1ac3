package lend

import (
	"maps"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/snapshot/dump"
	"lull.example/lull/internal/target"
)

// leases keeps copies under the names that the coordinator gave them. Its zero value is ready.
type leases struct {
	mu     sync.Mutex // taken before the buffer's
	taker  string
	byName map[string]*lease
	shared map[hostapi.Moment]*sharedCopy
}

// A sharedCopy serves all the hits of one pause that have the process in their requests.
type sharedCopy struct {
	get    func() (*dump.Copy, error)
	at     hostapi.Moment
	leases int
}

type lease struct {
	*sharedCopy
	expiry *time.Timer
	ahead  target.Excerpt // what its request's stack is likely to need
}

var errCopyGone = rpc.Errorf(rpc.NotFound, "its host no longer has the copy")

// serve drops the copies of any earlier coordinator, which nobody will fetch.
func (t *leases) serve(taker string) {
	t.mu.Lock()
	var abandoned []string
	if t.taker != taker {
		t.taker, abandoned = taker, slices.Collect(maps.Keys(t.byName))
	}
	t.mu.Unlock()
	for _, name := range abandoned {
		t.drop(name)
	}
}

// lendBest puts a copy under a request's name: one of the same moment if that is whole, or else its own.
func (t *leases) lendBest(request hostapi.DumpRequest, at hostapi.Moment, create func() (*dump.Copy, error)) (*dump.Copy, error) {
	c, isOwn, err := t.lend(request.Name, at, request.Record == "", create)
	if !isOwn && (err != nil || c.Lacks != "") { // it was made for another request, which chose its part and its wait
		c, _, err = t.lend(request.Name, at, err != nil, create)
	}
	if err != nil {
		t.drop(request.Name)
	}
	return c, err
}

// lend puts a copy under a name, and reports whether it was made for this call.
func (t *leases) lend(name string, at hostapi.Moment, share bool, create func() (*dump.Copy, error)) (c *dump.Copy, isOwn bool, err error) {
	t.drop(name)
	t.mu.Lock()
	if t.byName == nil {
		t.byName, t.shared = map[string]*lease{}, map[hostapi.Moment]*sharedCopy{}
	}
	s := t.shared[at]
	if isOwn = s == nil || !share; isOwn {
		if s = (&sharedCopy{get: sync.OnceValues(create), at: at}); share {
			t.shared[at] = s
		}
	}
	s.leases++
	t.byName[name] = &lease{sharedCopy: s, expiry: time.AfterFunc(hostapi.DumpLife, func() { t.drop(name) })}
	t.mu.Unlock()
	if c, err = s.get(); err != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.unshare(s)
	}
	return c, isOwn, err
}

// unshare needs t.mu.
func (t *leases) unshare(s *sharedCopy) {
	if t.shared[s.at] == s {
		delete(t.shared, s.at)
	}
}

func (t *leases) setAhead(name string, ahead target.Excerpt) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.byName[name]; l != nil {
		l.ahead = ahead
	}
}

// renew returns the copy with a name, which then stays for another DumpLife.
func (t *leases) renew(name string) (_ *dump.Copy, ahead target.Excerpt, _ error) {
	t.mu.Lock()
	l := t.byName[name]
	if l == nil {
		t.mu.Unlock()
		return nil, ahead, errCopyGone
	}
	l.expiry.Reset(hostapi.DumpLife)
	ahead = l.ahead
	t.mu.Unlock()
	c, err := l.get()
	return c, ahead, err
}

func (t *leases) drop(name string) {
	t.mu.Lock()
	l := t.byName[name]
	delete(t.byName, name)
	isLast := false
	if l != nil {
		l.expiry.Stop()
		l.leases--
		if isLast = l.leases == 0; isLast {
			t.unshare(l.sharedCopy)
		}
	}
	t.mu.Unlock()
	if !isLast {
		return
	}
	if c, _ := l.get(); c != nil { // even if its moment was over
		c.Close()
	}
}
