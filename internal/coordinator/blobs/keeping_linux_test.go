package blobs

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/ticket"
)

type loneMember struct{ Member }

func (loneMember) Peers() []*rpc.Client { return nil }

func until(t *testing.T, what string, done func() bool) {
	for end := time.Now().Add(30 * time.Second); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("never happened:", what)
		}
	}
}

func TestAJoinerThatLeadsFetchesWhatTheFounderHadAlone(t *testing.T) {
	g := newGroup(t)
	founder := &Mirror{Home: g.mirrors[0].Home, Member: loneMember{g.mirrors[0].Member}, SnapshotLife: time.Hour}
	must.Succeed(t, statefile.Write(founder.path(Builds+"old"), []byte("binary")))
	alone := must.Get(founder.Lead(t.Context(), g.db, nil))
	alone.Keep(func(string) bool { return true }, true)
	must.Succeed(t, statefile.Write(founder.path(Snapshots+"new"), []byte("memory")))
	must.Succeed(t, alone.Await(t.Context(), Snapshots+"new"))

	next := must.Get(g.mirrors[1].Lead(t.Context(), g.db, nil))
	next.Fetch(t.Context(), "")
	must.Succeed(t, next.Await(t.Context(), Builds+"old", Snapshots+"new"))
	must.Succeed(t, g.mirrors[2].follow(t.Context(), must.Get(store.Read(g.db, readCatalog))))
}

func TestDamageToARunningCoordinatorsCopyIsMended(t *testing.T) {
	name := Snapshots + "a"
	for how, notice := range map[string]func(*group, *Store){
		"a look": func(g *group, s *Store) {
			must.Succeed(t, os.Chtimes(s.mirror.path(name), time.Time{}, time.Now().Add(time.Second)))
			must.Succeed(t, s.mirror.follow(t.Context(), must.Get(store.Read(g.db, readCatalog))))
		},
		"a save": func(_ *group, s *Store) { must.Succeed(t, s.Check(t.Context(), name)) },
		"a later reading": func(_ *group, s *Store) {
			s.mirror.sound.Store(name, soundCopy{s.entry(name).Made, time.Now().Add(-recheckPeriod), true})
			s.NoteReading(name)
		},
	} {
		g := newGroup(t)
		s := g.store(t, name, []byte("memory"))
		must.Succeed(t, s.mirror.follow(t.Context(), must.Get(store.Read(g.db, readCatalog))))
		must.Succeed(t, os.WriteFile(s.mirror.path(name), []byte("mem0ry"), 0o600))
		must.Succeed(t, os.Chtimes(s.mirror.path(name), time.Time{}, s.entry(name).Made))
		notice(g, s)
		until(t, how+" mends it", func() bool {
			got, _ := os.ReadFile(s.mirror.path(name))
			return string(got) == "memory"
		})
	}
}

func TestACopyEndsOnALinkThatIsTooSlowForWholeParts(t *testing.T) {
	t.Parallel()
	g, name, data, mux := newGroup(t), Snapshots+"a", bytes.Repeat([]byte("memory"), 30_000), http.NewServeMux()
	must.Succeed(t, statefile.Write(g.mirrors[0].path(name), data))
	getPart.Handle(mux, 1<<10, func(r *http.Request) (context.Context, error) { return r.Context(), nil }, func(ctx context.Context, request partRequest) ([]byte, error) {
		part, err := g.mirrors[0].getPart(ctx, request)
		if len(part) > 60_000 {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return part, err
	})
	identity, listener := must.Get(ticket.OpenIssuer(filepath.Join(t.TempDir(), "identity.pem"))).Identity, must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = rpc.Serve(t.Context(), listener, identity, mux) }()
	g.clients[0] = rpc.NewClient(listener.Addr().String(), identity.Fingerprint, "")
	must.Succeed(t, g.mirrors[1].fetch(t.Context(), name, must.Get(describe(g.mirrors[0].path(name)))))
	if !bytes.Equal(must.Get(os.ReadFile(g.mirrors[1].path(name))), data) {
		t.Error("the copy differs")
	}
}

func TestAMemberThatCannotFetchIsNotReady(t *testing.T) {
	t.Parallel()
	g := newGroup(t)
	s := g.store(t, Builds+"a", []byte("binary"))
	s.Keep(func(string) bool { return true }, true)
	go g.mirrors[2].Run(t.Context())
	isReady := func() bool { return s.HasCaughtUp(t.Context(), g.clients[2].Address()) }
	until(t, "it is ready", isReady)
	must.Succeed(t, os.WriteFile(g.mirrors[2].path(Snapshots), nil, 0o600)) // in the way of its folder
	must.Succeed(t, statefile.Write(s.mirror.path(Snapshots+"b"), []byte("memory")))
	must.Succeed(t, s.Await(t.Context(), Snapshots+"b"))
	until(t, "it is not ready", func() bool { return !isReady() })
	must.Succeed(t, os.Remove(g.mirrors[2].path(Snapshots)))
	until(t, "it is ready again", isReady)
}

func TestABinaryThatIsNeededAgainOutlivesARestart(t *testing.T) {
	g, name := newGroup(t), Builds+"a"
	must.Succeed(t, g.store(t, name, []byte("binary")).Remove(name))
	restored := &Mirror{Home: g.mirrors[0].Home, Member: loneMember{g.mirrors[0].Member}}
	must.Get(restored.Lead(t.Context(), g.db, nil)).Keep(func(string) bool { return true }, true)
	if blob := must.Get(store.Read(g.db, readCatalog))[name]; !restored.has(name, blob) {
		t.Errorf("it is deleted, or its entry is %+v", blob)
	}
}
