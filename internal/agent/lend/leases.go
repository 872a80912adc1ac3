package lend

import (
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/snapshot/dump"
	"lull.example/lull/internal/target"
)

// A heldCopy is a member at one moment, until it has been written.
type heldCopy struct {
	*dump.Copy
	member  *members.Member
	still   target.Standstill
	release func() // what the copy reads from, if that is a glimpse
	// fallback, if it is not nil, has the request's pages in case the fork ends.
	fallback *dump.Copy

	writing sync.Mutex
	written snapshot.Stored
}

func (c *heldCopy) close() {
	if c.Close(); c.release != nil {
		c.release()
	}
}

// leases keeps copies under the names that the coordinator gave them. Its zero value is ready.
type leases struct {
	mu     sync.Mutex
	byName map[string]*lease
	shared map[hostapi.Moment]*sharedCopy
}

// A sharedCopy serves all the hits of one moment that have the process in their requests.
type sharedCopy struct {
	get    func() (*heldCopy, error)
	at     hostapi.Moment
	leases int
}

type lease struct {
	shared *sharedCopy // nil once it has been freed
	expiry *time.Timer
	unpin  []func()
	reading
}

// A reading is a request in a copy.
type reading struct {
	request hostapi.DumpRequest
	hit     *target.Thread
	objects *image.Memory // what its stack is likely to need, or nil
}

// lookAhead picks out the request's stacks in a copy, and some bytes of what their words may point to.
func (r reading) lookAhead(c *heldCopy, from io.ReaderAt, follow int) target.Excerpt {
	return c.member.StacksAheadIn(from, hostapi.LookRequest{Start: r.request.Start, Follow: follow}, hostapi.View{Hit: r.hit, Parked: c.still.Parked})
}

var errCopyGone = rpc.Errorf(rpc.NotFound, "its host no longer has the copy")

// lendBest puts a copy under a request's name: one of the same moment if that is whole, or else its own.
func (t *leases) lendBest(request hostapi.DumpRequest, at hostapi.Moment, create func() (*heldCopy, error)) (*heldCopy, error) {
	c, isOwn, err := t.lend(request.Name, at, request.Record == "", create)
	if !isOwn && (err != nil || c.Lacks != "") { // it was made for another request, which chose its part
		c, _, err = t.lend(request.Name, at, err != nil, create)
	}
	if err != nil {
		t.drop(request.Name)
	}
	return c, err
}

// lend puts a copy under a name, and reports whether it was made for this call.
func (t *leases) lend(name string, at hostapi.Moment, share bool, create func() (*heldCopy, error)) (c *heldCopy, isOwn bool, err error) {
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
	t.byName[name] = &lease{shared: s, expiry: time.AfterFunc(hostapi.DumpLife, func() { t.drop(name) })}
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

// update changes the lease with a name, which then stays for another DumpLife. It reports whether there is one.
func (t *leases) update(name string, change func(*lease)) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.byName[name]
	if l != nil {
		l.expiry.Reset(hostapi.DumpLife)
		change(l)
	}
	return l != nil
}

// get returns the copy with a name.
func (t *leases) get(name string) (_ *heldCopy, r reading, _ error) {
	var s *sharedCopy
	if t.update(name, func(l *lease) { s, r = l.shared, l.reading }); s == nil {
		return nil, r, errCopyGone
	}
	c, err := s.get()
	return c, r, err
}

// pin calls release when a name is dropped.
func (t *leases) pin(name string, release func()) {
	if !t.update(name, func(l *lease) { l.unpin = append(l.unpin, release) }) {
		release()
	}
}

// free gives back a name's share of its copy.
func (t *leases) free(name string) { t.end(name, false) }

// drop also forgets the name.
func (t *leases) drop(name string) { t.end(name, true) }

func (t *leases) end(name string, forget bool) {
	var last *sharedCopy
	var unpin []func()
	t.update(name, func(l *lease) {
		if s := l.shared; s != nil {
			if s.leases--; s.leases == 0 {
				t.unshare(s)
				last = s
			}
		}
		if l.shared, l.reading = nil, (reading{}); forget {
			l.expiry.Stop()
			delete(t.byName, name)
			unpin = l.unpin
		}
	})
	for _, release := range unpin {
		release()
	}
	if last == nil {
		return
	}
	if c, _ := last.get(); c != nil { // even if its moment was over
		c.close()
	}
}

func (t *leases) names() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Keys(t.byName))
}
