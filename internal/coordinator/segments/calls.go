package segments

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/segment/placement"
)

const (
	// listTimeout is how long a store may be silent before it is taken to be away.
	listTimeout = 2 * time.Second
	// workTimeout is for a call that uses the store's disk. A Copy's last part may wait for each of its sources in turn.
	workTimeout = 10 * time.Second
	// fetchesAtOnce is how many segments a store fetches at a time for users, and how many more for repairs.
	fetchesAtOnce = 4
)

// A peer is one session of a place.
type peer struct {
	Site
	ctx            context.Context // of its fetches, which end if it falls silent
	cancel         context.CancelFunc
	fresh, repairs *semaphore.Weighted
}

func (x *Index) newPeer(site Site) *peer {
	p := &peer{Site: site, fresh: semaphore.NewWeighted(fetchesAtOnce), repairs: semaphore.NewWeighted(fetchesAtOnce)}
	p.ctx, p.cancel = context.WithCancel(x.ctx)
	return p
}

// lookAtPlaces tells the table of the fleet's places.
func (x *Index) lookAtPlaces() {
	x.looking.Lock()
	defer x.looking.Unlock()
	sites := x.sites()
	x.mu.Lock()
	defer x.mu.Unlock()
	places, peers := make([]placement.Place, len(sites)), make(map[string]*peer, len(sites))
	for i, site := range sites {
		p := x.peers[site.Name]
		if p == nil || p.Session != site.Session {
			p = x.newPeer(site)
			delete(x.leaving, site.Name)
		}
		peers[site.Name], places[i] = p, site.Place
		places[i].IsLeaving = x.leaving[site.Name]
	}
	for name, old := range x.peers {
		if peers[name] != old {
			old.cancel()
		}
		if peers[name] == nil {
			delete(x.leaving, name)
		}
	}
	x.peers = peers
	x.table.SetPlaces(time.Now(), places)
}

func call[Request, Reply any](ctx context.Context, p *peer, method rpc.Method[Request, Reply], request Request, timeout time.Duration) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return method.Call(ctx, p.Client, request)
}

// begin needs x.mu.
func (x *Index) begin(work placement.Work) {
	for _, list := range work.Lists {
		p := x.peers[list.Place]
		go func() {
			inventory, err := call(p.ctx, p, segment.List, list.ListRequest, listTimeout)
			x.change(func(now time.Time) {
				if x.table.Listed(now, list, inventory, err); err != nil && x.peers[list.Place] == p {
					p.cancel()
					x.peers[list.Place] = x.newPeer(p.Site)
				}
			})
		}()
	}
	for _, drop := range work.Drops {
		p := x.peers[drop.Place]
		go func() {
			pinned, err := call(p.ctx, p, segment.Drop, drop.DropRequest, workTimeout)
			x.change(func(now time.Time) { x.table.Dropped(now, drop, pinned, err) })
		}()
	}
	for _, fetch := range work.Fetches {
		go x.fetch(x.peers[fetch.Place], fetch, x.contacts(fetch.From))
	}
}

func (x *Index) fetch(p *peer, fetch placement.Fetch, from []segment.Contact) {
	turns := p.fresh
	if fetch.IsRepair {
		turns = p.repairs
	}
	var reply segment.Copied
	err := turns.Acquire(p.ctx, 1)
	if err == nil {
		reply, err = call(p.ctx, p, segment.Copy, segment.CopyRequest{ID: fetch.ID, Length: fetch.Length, From: from}, workTimeout)
		turns.Release(1)
	}
	x.change(func(now time.Time) { x.table.Fetched(now, fetch, reply, err) })
}

// contacts needs x.mu.
func (x *Index) contacts(places []string) (contacts []segment.Contact) {
	for _, name := range places {
		contacts = append(contacts, x.peers[name].Contact)
	}
	return contacts
}
