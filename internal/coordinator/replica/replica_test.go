package replica

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
)

var facts = store.Table[string]("facts")

// A group is members in this process, on real files and sockets.
type group struct {
	t        testing.TB
	identity rpc.Identity
	logBytes int
	lease    time.Duration // of members that start later
	nodes    []*node

	handovers atomic.Int32
}

// A node keeps its port while its member is down.
type node struct {
	*group
	dir, address string
	seeds        []string
	cut          atomic.Bool
	hosts        atomic.Int32
	isFull       atomic.Bool
	meddler      atomic.Pointer[meddler]
	member       atomic.Pointer[Member]
	routes       atomic.Pointer[http.ServeMux]
	stop         func()
	failure      atomic.Pointer[error]
}

func newGroup(t *testing.T, size, logBytes int) *group {
	t.Parallel()
	return startGroup(t, size, logBytes)
}

func startGroup(t testing.TB, size, logBytes int) *group {
	key := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	g := &group{t: t, identity: must.Get(rpc.NewIdentity(key)), logBytes: logBytes}
	for range size {
		g.add()
	}
	g.awaitReady(size)
	return g
}

func (g *group) add() *node {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	n := &node{group: g, dir: g.t.TempDir(), address: listener.Addr().String()}
	for _, other := range g.nodes {
		n.seeds = append(n.seeds, other.address)
	}
	go func() { _ = rpc.Serve(g.t.Context(), listener, g.identity, n) }()
	g.nodes = append(g.nodes, n)
	n.start()
	g.t.Cleanup(func() { n.stop() })
	return n
}

func (n *node) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	from, _ := rpc.Credentials(r)
	routes := n.routes.Load()
	if _, callerIsCut := cutOff.Load(from); routes == nil || callerIsCut || n.cut.Load() {
		rpc.Refuse(w, r, rpc.Errorf(rpc.Unavailable, "down"))
		return
	}
	if strings.HasSuffix(r.URL.Path, "members/take-over") {
		n.handovers.Add(1)
	}
	if meddle := n.meddler.Load(); meddle != nil {
		(*meddle)(w, r, routes)
		return
	}
	routes.ServeHTTP(w, r)
}

var cutOff sync.Map // of addresses

func (n *node) isolate() (heal func()) {
	n.cut.Store(true)
	cutOff.Store(n.address, true)
	heal = func() {
		n.cut.Store(false)
		cutOff.Delete(n.address)
	}
	n.t.Cleanup(heal)
	return heal
}

func (n *node) start() {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	n.stop = func() { cancel(); running.Wait() }
	running.Go(func() {
		err := ErrReopen
		for errors.Is(err, ErrReopen) {
			err = n.run(ctx)
		}
		n.failure.Store(&err)
	})
}

func (n *node) run(ctx context.Context) error {
	m := must.Get(Open(Config{
		State: must.Get(store.Open(filepath.Join(n.dir, "state"), store.Migration{})), LogPath: filepath.Join(n.dir, "log"),
		Address: n.address, Seeds: n.seeds, LogBytes: n.logBytes, CheckRoom: n.checkRoom, lease: n.lease,
		Hosts: func() int { return int(n.hosts.Load()) },
		Dial:  func(address string) *rpc.Client { return rpc.NewClient(address, n.identity.Fingerprint, n.address) },
		Guard: func(r *http.Request) (context.Context, error) { return r.Context(), nil },
	}))
	routes := http.NewServeMux()
	m.Register(routes)
	n.member.Store(m)
	n.routes.Store(routes)
	defer n.routes.Store(nil)
	defer n.member.Store(nil)
	return m.Run(ctx, func(term *Term) error {
		select {
		case <-term.Ctx.Done():
		case <-ctx.Done():
		}
		return nil
	})
}

// backUp stops a node and copies its disk. The function stops it again, and puts the copy back.
func (n *node) backUp() (putBack func()) {
	n.stop()
	copied := n.t.TempDir()
	must.Succeed(n.t, os.CopyFS(copied, os.DirFS(n.dir)))
	n.start()
	return func() {
		n.stop()
		n.dir = copied
	}
}

func (n *node) term() *Term {
	if m := n.member.Load(); m != nil {
		if term := m.term.Load(); term != nil && term.Ctx.Err() == nil {
			return term
		}
	}
	return nil
}

func (g *group) until(what string, done func() bool) {
	g.t.Helper()
	must.Happen(g.t, what, done)
}

func (g *group) leader() (leader *node, term *Term) {
	g.t.Helper()
	g.until("a member leads", func() bool {
		for _, leader = range g.nodes {
			if term = leader.term(); term != nil && !leader.cut.Load() && term.Verify() == nil {
				return true
			}
		}
		return false
	})
	return leader, term
}

func (g *group) followers() []*node {
	leader, _ := g.leader()
	return slices.DeleteFunc(slices.Clone(g.nodes), func(n *node) bool { return n == leader })
}

func (g *group) awaitReady(size int) {
	g.t.Helper()
	g.until("all are ready", func() bool {
		_, term := g.leader()
		all := term.Coordinators(g.t.Context())
		return len(all) == size && !slices.ContainsFunc(all, func(c api.Coordinator) bool { return !c.Ready })
	})
}

func (g *group) confirm(key string) {
	g.t.Helper()
	g.until("a change is confirmed", func() bool {
		_, term := g.leader()
		return facts.Save(term.DB, key, "true") == nil
	})
}

func (n *node) has(key string) (found bool) {
	if m := n.member.Load(); m != nil {
		_ = m.View(func(tx *store.Tx) { _, found = facts.Get(tx, key) })
	}
	return found
}

func (g *group) expectEverywhere(keys ...string) {
	g.t.Helper()
	leader, _ := g.leader()
	for _, key := range keys {
		if !leader.has(key) {
			g.t.Fatalf("the leader lacks %q, which was confirmed", key)
		}
		for _, n := range g.nodes {
			g.until(n.address+" has "+key, func() bool { return n.has(key) })
		}
	}
}

func TestALoneMemberIsJoinedAndOutlived(t *testing.T) {
	g := newGroup(t, 1, 0)
	g.confirm("alone")
	_, first := g.leader()
	mark := first.Mark()
	if _, err := os.Stat(filepath.Join(g.nodes[0].dir, "log")); err == nil {
		t.Error("a lone member keeps a log")
	}
	g.add()
	g.add()
	g.awaitReady(3)
	g.confirm("together")
	g.nodes[0].stop()
	g.confirm("without the founder")
	g.nodes[0].start()
	g.expectEverywhere("alone", "together", "without the founder")
	_, term := g.leader()
	must.Succeed(t, term.DB.View(func(tx *store.Tx) {
		if !Has(tx, mark) || Has(tx, Mark{mark.Term, mark.Count + 1}) {
			t.Errorf("the state does not end its first term at %+v", mark)
		}
	}))
}

// A write is on two members. One of those comes back without it while the other is away.
func TestAnOldOrEmptyDiskLosesNothing(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			g := newGroup(t, 3, 0)
			forgetful := g.followers()[0]
			putBack := forgetful.backUp()
			g.awaitReady(3)
			holder, _ := g.leader()
			i := slices.IndexFunc(g.nodes, func(n *node) bool { return n != holder && n != forgetful })
			if holder == forgetful { // an election came in between
				holder = g.nodes[3-i-slices.Index(g.nodes, forgetful)]
			}
			ignorant := g.nodes[i]
			heal := ignorant.isolate()
			g.confirm("precious")
			healHolder := holder.isolate()
			putBack()
			if disk == "empty" {
				forgetful.dir, forgetful.seeds = t.TempDir(), []string{ignorant.address}
			}
			forgetful.start()
			heal()
			g.until("it names the member that it waits for", func() bool {
				m := forgetful.member.Load()
				return m != nil && strings.Contains(m.Problem(), "waits for "+holder.address+" to")
			})
			for end := time.Now().Add(4 * electionTimeout); time.Now().Before(end); time.Sleep(pollPeriod) {
				if ignorant.term() != nil || forgetful.term() != nil {
					t.Fatal("a member leads without the write")
				}
			}
			healHolder()
			g.expectEverywhere("precious")
		})
	}
}

func TestAMemberCatchesUpBeyondTheLog(t *testing.T) {
	g := newGroup(t, 3, 1)
	away := g.followers()[0]
	away.stop()
	var keys []string
	for i := range 20 {
		keys = append(keys, fmt.Sprint(i))
		g.confirm(keys[i])
	}
	leader, term := g.leader()
	must.Succeed(t, facts.Save(term.DB, "large", strings.Repeat("x", 2*partBytes)))
	g.confirm("last")
	g.until("the log is compacted", func() bool {
		log := leader.member.Load().log.Load()
		return must.Get(log.LastIndex()) == must.Get(log.FirstIndex())
	})
	away.start()
	g.expectEverywhere(append(keys, "large", "last")...)
	g.awaitReady(3)
	leader.stop()
	g.confirm("later")
	leader.start()
	g.expectEverywhere("last", "later")
}

func TestALeaderThatIsCutOffConfirmsNothing(t *testing.T) {
	g := newGroup(t, 3, 0)
	old, term := g.leader()
	heal := old.isolate()
	if err := facts.Save(term.DB, "unheard", "true"); !errors.Is(err, ErrDeposed) || term.Verify() == nil || term.Ctx.Err() == nil {
		t.Errorf("its change gave %v", err)
	}
	g.confirm("heard")
	heal()
	g.expectEverywhere("heard")
	if old.has("unheard") {
		t.Error("it has applied its own change")
	}
}

func TestALeaderWithAStalledDiskFallsSilent(t *testing.T) {
	g := newGroup(t, 3, 0)
	stalled, term := g.leader()
	held, release := make(chan struct{}), make(chan struct{})
	stalled.member.Load().log.Load().db.Post(func(*store.Tx) { close(held); <-release }, func(error) {})
	<-held
	if err := facts.Save(term.DB, "stuck", "true"); !errors.Is(err, ErrDeposed) {
		t.Errorf("its change gave %v", err)
	}
	g.confirm("meanwhile")
	close(release)
	g.expectEverywhere("meanwhile")
	g.awaitReady(3)
}

func TestAMemberIsReplacedAtANewAddress(t *testing.T) {
	g := newGroup(t, 3, 0)
	g.confirm("before")
	fourth := g.add()
	g.until("a fourth is refused", func() bool { return fourth.failure.Load() != nil })
	if err := *fourth.failure.Swap(nil); err == nil || !strings.Contains(err.Error(), "lull forget") {
		t.Errorf("a fourth got %v", err)
	}
	gone := g.nodes[0]
	_, term := g.leader()
	if err := term.Forget(t.Context(), gone.address); rpc.CodeOf(err) != rpc.Conflict {
		t.Errorf("forgetting one that runs gave %v", err)
	}
	gone.stop()
	g.nodes = g.nodes[1:]
	_, term = g.leader()
	must.Succeed(t, term.Forget(t.Context(), gone.address))
	fourth.start()
	g.awaitReady(3)
	g.expectEverywhere("before")

	gone.start()
	g.until("the forgotten one gives up", func() bool { return gone.failure.Load() != nil && *gone.failure.Load() != nil })
	if err := *gone.failure.Load(); !strings.Contains(err.Error(), "is not one") {
		t.Errorf("the forgotten one got %v", err)
	}
}

func TestTheFoundersDiskFromWhenItWasAloneIsSetAside(t *testing.T) {
	g := newGroup(t, 1, 0)
	founder := g.nodes[0]
	g.confirm("alone")
	putBack := founder.backUp()
	g.add()
	g.add()
	g.awaitReady(3)
	g.confirm("together")
	putBack()
	g.confirm("without the founder")
	founder.start()
	g.until("it has caught up", func() bool { return founder.has("without the founder") })
	g.expectEverywhere("alone", "together")
	if kept := must.Get(filepath.Glob(filepath.Join(founder.dir, "state.superseded-*"))); len(kept) != 1 {
		t.Errorf("it kept %v", kept)
	}
}

func TestAllMembersRestartTogether(t *testing.T) {
	g := newGroup(t, 3, 0)
	g.confirm("before")
	g.expectEverywhere("before")
	for _, n := range g.nodes {
		n.stop()
	}
	must.Succeed(t, os.Remove(filepath.Join(g.nodes[0].dir, "state")))
	for _, n := range g.nodes {
		n.start()
	}
	g.confirm("after")
	g.expectEverywhere("before", "after")
}

func TestALeaderHandsOverAtShutdown(t *testing.T) {
	g := newGroup(t, 3, 0)
	leader, _ := g.leader()
	leader.stop()
	if g.handovers.Load() != 1 {
		t.Errorf("%d members were asked to take over", g.handovers.Load())
	}
	g.confirm("after")
}
