package blobs

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/ticket"
)

// A group is coordinators that share one catalog, and serve each other on loopback.
type group struct {
	db      *store.DB
	mirrors []*Mirror
	clients []*rpc.Client
}

type member struct {
	*group
	place int
}

func (m member) Peers() []*rpc.Client {
	return slices.Delete(slices.Clone(m.clients), m.place, m.place+1)
}

func (m member) View(read func(*store.Tx)) error { return m.db.View(read) }

func newGroup(t *testing.T) *group {
	g := &group{db: storetest.Open(t)}
	identity := must.Get(ticket.OpenIssuer(filepath.Join(t.TempDir(), "identity.pem"))).Identity
	for place := range 3 {
		mirror, mux := &Mirror{Home: t.TempDir(), Member: member{g, place}, SnapshotLife: time.Hour}, http.NewServeMux()
		mirror.Register(mux, func(r *http.Request) (context.Context, error) { return r.Context(), nil })
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		go func() { _ = rpc.Serve(t.Context(), listener, identity, mux) }()
		g.mirrors, g.clients = append(g.mirrors, mirror), append(g.clients, rpc.NewClient(listener.Addr().String(), identity.Fingerprint, ""))
	}
	return g
}

// store gives the first coordinator a file, and has it stored on all.
func (g *group) store(t *testing.T, name string, data []byte) *Store {
	must.Succeed(t, statefile.Write(g.mirrors[0].path(name), data))
	s := must.Get(g.mirrors[0].Lead(t.Context(), g.db, nil))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if err := s.Await(ctx, name); err != nil {
		_, problem := s.Storing()
		t.Fatal(err, problem)
	}
	for _, follower := range g.mirrors[1:] {
		must.Succeed(t, follower.follow(t.Context(), must.Get(store.Read(g.db, readCatalog))))
	}
	return s
}

func TestOnlyASoundCopyIsFetched(t *testing.T) {
	for _, size := range []int{0, 1, partBytes, 2*partBytes + 64<<10} {
		g, name, data := newGroup(t), Snapshots+"a", make([]byte, size)
		copy(data, "the rest is a hole")
		g.store(t, name, data)
		must.Succeed(t, os.Remove(g.mirrors[2].path(name)))
		must.Succeed(t, os.WriteFile(g.mirrors[0].path(name), bytes.Repeat([]byte{1}, max(1, size)), 0o600))
		next := must.Get(g.mirrors[2].Lead(t.Context(), g.db, func(string) { t.Error("it is called lost") }))
		next.Fetch(t.Context(), name)
		if got := must.Get(os.ReadFile(g.mirrors[2].path(name))); !bytes.Equal(got, data) || next.Lacks("") {
			t.Errorf("of %d bytes, %d came, or others", size, len(got))
		}
	}
}

func TestAFileThatNoDiskHasIsCalledLost(t *testing.T) {
	g, name := newGroup(t), Builds+"a"
	g.store(t, name, []byte("binary"))
	for _, mirror := range g.mirrors {
		must.Succeed(t, os.Remove(mirror.path(name)))
	}
	lost := make(chan string, 1)
	restarted := &Mirror{Home: g.mirrors[1].Home, Member: g.mirrors[1].Member} // with no fetch under way
	next := must.Get(restarted.Lead(t.Context(), g.db, func(name string) { lost <- name }))
	if got := <-lost; got != name || next.Lacks("") {
		t.Errorf("%s is called lost", got)
	}
}

func TestARemovedSnapshotIsDeletedAndNeverStoredAgain(t *testing.T) {
	g, name := newGroup(t), Snapshots+"a"
	s := g.store(t, name, []byte("memory"))
	must.Succeed(t, s.Remove(name))
	if s.Await(t.Context(), name) == nil {
		t.Error("it is stored again")
	}
	must.Succeed(t, g.mirrors[1].follow(t.Context(), must.Get(store.Read(g.db, readCatalog))))
	if left := g.mirrors[1].list(Snapshots); len(left) > 0 {
		t.Errorf("a follower has %q", left)
	}
}

func TestOnlyBlobsAreServed(t *testing.T) {
	g := newGroup(t)
	for _, name := range []string{"identity.pem", "builds/../identity.pem", "builds/..", "builds/", "/builds/a"} {
		if _, err := getPart.Call(t.Context(), g.clients[0], partRequest{Name: name}); rpc.CodeOf(err) != rpc.Invalid {
			t.Errorf("%q gives %v", name, err)
		}
	}
}

func TestACopyThatWasDamagedWhileItsCoordinatorWasDownIsMended(t *testing.T) {
	g, name := newGroup(t), Snapshots+"a"
	g.store(t, name, []byte("memory"))
	restarted := &Mirror{Home: g.mirrors[2].Home, Member: g.mirrors[2].Member}
	must.Succeed(t, os.WriteFile(restarted.path(name), []byte("mem0ry"), 0o600))
	must.Succeed(t, restarted.follow(t.Context(), must.Get(store.Read(g.db, readCatalog))))
	if got := string(must.Get(os.ReadFile(restarted.path(name)))); got != "memory" {
		t.Errorf("it has %q", got)
	}
}
