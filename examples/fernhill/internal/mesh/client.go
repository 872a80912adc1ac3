package mesh

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"lull.example/fernhill/internal/catalog"
)

// A Client calls other groups. It is safe for concurrent use.
type Client struct {
	etcd   *clientv3.Client
	spread int
	seed   maphash.Seed
	pools  sync.Map // by group
}

// NewClient returns a client that spreads its calls over at most spread members
// of each group, so that a large fleet is not a full mesh of connections.
func NewClient(etcd *clientv3.Client, spread int) *Client {
	return &Client{etcd: etcd, spread: spread, seed: maphash.MakeSeed()}
}

// Call calls a method on one member of a group. A member that is unavailable
// passes the call to the next, so methods must be safe to repeat.
func (c *Client) Call(ctx context.Context, group, method string, request, reply any) error {
	pool := c.pool(group)
	select {
	case <-pool.listed:
	case <-ctx.Done():
		return fmt.Errorf("list the members of %s: %w", group, ctx.Err())
	}
	peers := *pool.peers.Load()
	if len(peers) == 0 {
		return fmt.Errorf("%s has no members", group)
	}
	turn := pool.turn.Load()
	if group != catalog.Ledger { // the ledger's calls stay with its leader
		turn = pool.turn.Add(1)
	}
	var err error
	for range peers {
		err = peers[turn%uint64(len(peers))].call(ctx, method, request, reply)
		if status.Code(err) != codes.Unavailable {
			break
		}
		turn++
		pool.turn.Store(turn)
	}
	return err
}

// A pool is the members of one group that a client uses.
type pool struct {
	listed chan struct{} // closed once peers is set
	peers  atomic.Pointer[[]peer]
	turn   atomic.Uint64
	open   map[string]peer // by address; only the watcher uses it
}

func (c *Client) pool(group string) *pool {
	if known, ok := c.pools.Load(group); ok {
		return known.(*pool)
	}
	fresh := &pool{listed: make(chan struct{})}
	if known, raced := c.pools.LoadOrStore(group, fresh); raced {
		return known.(*pool)
	}
	go watchGroup(c.etcd.Ctx(), c.etcd, group, func(members map[string]string) {
		fresh.use(catalog.ProtocolOf(group), c.choose(members))
	})
	return fresh
}

// choose picks this client's share of a group. Few choices change when the group does.
func (c *Client) choose(members map[string]string) []string {
	addresses := slices.SortedFunc(maps.Values(members), func(a, b string) int {
		return cmp.Compare(maphash.String(c.seed, a), maphash.String(c.seed, b))
	})
	addresses = slices.Compact(addresses)
	return addresses[:min(len(addresses), c.spread)]
}

func (p *pool) use(protocol catalog.Protocol, addresses []string) {
	const lastCallsDone = 10 * time.Second
	stale := p.open
	p.open = map[string]peer{}
	var peers []peer
	for _, address := range addresses {
		next, ok := stale[address]
		if !ok {
			var err error
			if next, err = dial(protocol, address); err != nil {
				continue // not an address
			}
		}
		delete(stale, address)
		p.open[address] = next
		peers = append(peers, next)
	}
	if p.peers.Swap(&peers) == nil {
		close(p.listed)
	}
	for _, old := range stale {
		time.AfterFunc(lastCallsDone, old.close)
	}
}
