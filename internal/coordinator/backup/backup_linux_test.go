package backup

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"lull.example/lull/internal/agent/backups"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

// A testHost is an agent's folder behind its calls.
type testHost struct {
	dir, machine string
	full         atomic.Bool
}

func newHost(t *testing.T, machine string) *testHost {
	return &testHost{dir: t.TempDir(), machine: machine + " pid:[1]"}
}

func (h *testHost) files() []string { return must.Get(filepath.Glob(filepath.Join(h.dir, "*"))) }

func (h *testHost) join(t *testing.T, table *hosts.Table, id int) {
	identity := must.Get(ticket.OpenIssuer(filepath.Join(t.TempDir(), "identity.pem"))).Identity
	folder, listener, mux := backups.Open(h.dir), must.Get(net.Listen("tcp", "127.0.0.1:0")), http.NewServeMux()
	anyone := func(r *http.Request) (context.Context, error) { return r.Context(), nil }
	hostapi.PutBackup.Handle(mux, hostapi.MaxRequestBytes, anyone, func(ctx context.Context, part hostapi.BackupPart) (api.None, error) {
		if h.full.Load() {
			return api.None{}, errors.New("no space left on device")
		}
		return folder.Put(ctx, part)
	})
	hostapi.GetBackup.Handle(mux, hostapi.MaxRequestBytes, anyone, folder.Get)
	hostapi.DropBackup.Handle(mux, hostapi.MaxRequestBytes, anyone, folder.Drop)
	go func() { _ = rpc.Serve(t.Context(), listener, identity, mux) }()
	request := hostapi.JoinRequest{Fingerprint: identity.Fingerprint, Session: rand.Text(), Site: hostapi.Site{Machine: h.machine}, Backups: folder.ForNewSession()}
	link := hosts.NewLink(t.Context(), request, netip.MustParseAddrPort(listener.Addr().String()))
	link.ID, link.Name = id, fmt.Sprint("h", id)
	go link.Linger(t.Context())
	table.Add(link, hostapi.Inventory{})
}

// A testCoordinator has one item, which each new one replaces.
type testCoordinator struct {
	*Keeper
	kind *Kind
	item []byte
	busy bool
}

func start(t *testing.T, item []byte, all ...*testHost) *testCoordinator {
	c, table := &testCoordinator{item: item}, hosts.NewTable()
	for i, host := range all {
		host.join(t, table, i+1)
	}
	c.Keeper = must.Get(New(Config{Hosts: table, Identity: "ab", Key: make([]byte, 32), Boot: "own", Busy: func() bool { return c.busy }}))
	c.kind = &Kind{Name: "test", Replaces: true, Items: c.items, Restore: func(from *bufio.Reader) error {
		data, err := io.ReadAll(from)
		if err == nil {
			c.item = data
		}
		return err
	}}
	return c
}

func (c *testCoordinator) items() ([]Item, error) {
	if c.item == nil {
		return nil, nil
	}
	return []Item{{Key: string(c.item), Write: func(to io.Writer) error { _, err := to.Write(c.item); return err }}}, nil
}

// plainPart is what a part holds besides its nonce and its tag.
const plainPart = hostapi.BackupPartBytes - 28

func TestABackupComesBackWholeOrNotAtAll(t *testing.T) {
	for _, size := range []int{1, plainPart - 1, plainPart, 2*plainPart + 1} {
		host, item := newHost(t, "own"), make([]byte, size)
		_, _ = rand.Read(item) // it never fails
		first := start(t, item, host)
		first.round(t.Context(), first.kind)

		c := start(t, nil, host)
		if unread := c.Unread(c.kind); len(unread) != 1 {
			t.Fatalf("with an empty disk it waits for %v", unread)
		}
		if c.round(t.Context(), c.kind); !bytes.Equal(c.item, item) || len(c.Unread(c.kind)) > 0 || len(host.files()) != 1 {
			t.Fatalf("%d bytes of %d came back, and the host has %v", len(c.item), size, host.files())
		}

		must.Succeed(t, os.Truncate(host.files()[0], int64(size/plainPart*hostapi.BackupPartBytes)))
		c = start(t, nil, host)
		if c.round(t.Context(), c.kind); c.item != nil || len(host.files()) > 0 {
			t.Fatalf("%d bytes came back from a backup that was cut short, and the host has %v", len(c.item), host.files())
		}
	}
}

func TestABackupGoesToAnotherMachineThatHasRoom(t *testing.T) {
	near, full, far := newHost(t, "own"), newHost(t, "second"), newHost(t, "third")
	full.full.Store(true)
	c := start(t, []byte("item"), near, full, far)
	if c.round(t.Context(), c.kind); len(far.files()) != 1 || len(near.files())+len(full.files()) > 0 {
		t.Errorf("the hosts have %v, %v and %v", near.files(), full.files(), far.files())
	}
}

func TestABackupStaysUntilItsSuccessorIsStored(t *testing.T) {
	host := newHost(t, "own")
	c := start(t, []byte("old"), host)
	c.round(t.Context(), c.kind)
	host.full.Store(true)
	c.item = []byte("new")
	c.round(t.Context(), c.kind)
	if len(host.files()) != 1 || c.HolderOf(c.kind, "old") == "" {
		t.Fatalf("a full host has %v", host.files())
	}
	host.full.Store(false)
	clear(c.all()[0].rests)
	if c.round(t.Context(), c.kind); len(host.files()) != 1 || c.HolderOf(c.kind, "new") == "" {
		t.Errorf("with room again it has %v", host.files())
	}
}

func TestNoHostGetsALargeBackupInAPause(t *testing.T) {
	host := newHost(t, "own")
	c := start(t, []byte("item"), host)
	c.busy = true
	if c.round(t.Context(), c.kind); len(host.files()) > 0 {
		t.Fatal("it was copied in a pause")
	}
	c.Flush(t.Context(), c.kind) // it must not wait for the pause
	c.busy = false
	if c.round(t.Context(), c.kind); len(host.files()) != 1 {
		t.Error("it was not copied afterwards")
	}
}

func TestAnEarlierKeysBackupGoesOnlyOnceItIsNotNeeded(t *testing.T) {
	host := newHost(t, "own")
	first := start(t, []byte("item"), host)
	first.round(t.Context(), first.kind)
	withNewKey := func(item []byte) *testCoordinator {
		c := start(t, item, host)
		c.config.Identity, c.kind.Reseals, c.kind.Replaces = "cd", true, false
		c.round(t.Context(), c.kind)
		return c
	}
	if c := withNewKey(nil); len(c.Foreign(c.kind)) != 1 {
		t.Fatalf("the coordinator lacks the item, and the host has %v", host.files())
	}
	host.full.Store(true)
	c := withNewKey([]byte("item"))
	clear(c.all()[0].rests)
	if needless := c.needless(c.kind, must.Get(c.wanted(c.kind))); len(needless) > 0 || len(host.files()) != 1 {
		t.Fatalf("a full host has %v, and is to drop %d", host.files(), len(needless))
	}
	host.full.Store(false)
	if c.round(t.Context(), c.kind); len(host.files()) != 1 || c.HolderOf(c.kind, "item") == "" {
		t.Errorf("with room again it has %v", host.files())
	}
	c.item = nil
	c.round(t.Context(), c.kind)
	if c = withNewKey(nil); len(c.Foreign(c.kind)) > 0 {
		t.Errorf("an item that was removed passes for missing after a restart: the host has %v", host.files())
	}
}
