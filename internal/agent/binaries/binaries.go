// Package binaries sends a host's builds to the coordinator, and keeps copies of those that may be needed after their processes.
package binaries

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
)

// spareBytes is the room for copies of builds that no longer run here.
const spareBytes = 1 << 30

// A Keeper is safe for concurrent use.
type Keeper struct {
	dir     string
	store   *builds.Store
	members *members.Table
	changed func()
	needed  func() ([]string, error)

	listing sync.Mutex // so that an older list replaces no newer one

	kept   atomic.Pointer[[]target.BuildID]
	copies sync.Map // by target.BuildID: a *copying
	held   sync.Map // by target.BuildID: a *pinned that the disk has refused
	stall  notify.Stall
}

// A copying is a binary on its way to the store.
type copying struct {
	done  chan struct{} // closed once the copy is made
	hurry context.CancelFunc
}

// Open takes up the copies in a folder. It calls changed when Kept has, and needed for the builds that stored hits need.
func Open(dir string, members *members.Table, changed func(), needed func() ([]string, error)) *Keeper {
	k := &Keeper{dir: dir, store: builds.Open(dir), members: members, changed: changed, needed: needed}
	k.list()
	return k
}

// Kept lists the copies, and the binaries that are held open in place of one.
func (k *Keeper) Kept() []target.BuildID { return *k.kept.Load() }

func (k *Keeper) list() {
	defer k.changed()
	k.listing.Lock()
	defer k.listing.Unlock()
	var ids []target.BuildID
	for _, kept := range k.store.List() {
		ids = append(ids, kept.ID)
	}
	for id := range k.held.Range {
		if !slices.Contains(ids, id.(target.BuildID)) {
			ids = append(ids, id.(target.BuildID))
		}
	}
	k.kept.Store(&ids)
}

// Part answers hostapi.GetBuild. The host that is chosen for that keeps a copy, in case the coordinator loses its own.
func (k *Keeper) Part(ctx context.Context, request hostapi.BuildRequest) (hostapi.BuildPart, error) {
	for _, m := range k.members.Living() {
		if m.Describe().Build != string(request.Build) {
			continue
		}
		file, err := m.Local.OpenBinary()
		if err != nil {
			continue
		}
		part, err := builds.Part(file, request.Offset)
		if m.Local.Exited() { // so the file may have been written to
			continue
		}
		if request.IsSlow && request.Offset == 0 {
			k.keepSlowly(m.Local)
		} else if !request.IsSlow && request.Offset+hostapi.BuildPartBytes >= part.Size {
			k.KeepSoon(m.Local)
		}
		return part, err
	}
	k.awaitCopy(ctx, request.Build)
	part, notHeld := k.heldPart(request) // first, since a binary moves from there to the store
	if notHeld == nil {
		return part, nil
	}
	file, err := k.store.Get(request.Build)
	if err != nil {
		return part, notHeld
	}
	return builds.Part(file, request.Offset)
}

// KeepSoon copies a process's binary in the background, unless there is a copy. The process may end as soon as it returns.
func (k *Keeper) KeepSoon(p *target.Local) { k.keepSlowly(p).hurry() }

func (k *Keeper) keepSlowly(p *target.Local) *copying {
	slow, hurry := context.WithCancel(context.Background())
	id, c := p.Identity().Build, &copying{make(chan struct{}), hurry}
	if earlier, begun := k.copies.LoadOrStore(id, c); begun {
		return earlier.(*copying)
	}
	binary, err := pin(p)
	go func() {
		defer close(c.done)
		if err == nil {
			if err = k.copy(slow, id, binary); !errors.As(err, new(syscall.Errno)) || !k.hold(id, &binary) {
				binary.Close()
			}
		}
		if err != nil {
			k.copies.Delete(id)
			slog.Info("cannot keep a copy of a build", "error", err)
		}
	}()
	return c
}

// copyPatience is far longer than a sound disk takes for a binary.
const copyPatience = 10 * time.Second

// Keep is KeepSoon, and waits for the copy unless the disk has stalled.
func (k *Keeper) Keep(p *target.Local) {
	c := k.keepSlowly(p)
	c.hurry()
	k.stall.Await(c.done, copyPatience)
}

func (k *Keeper) awaitCopy(ctx context.Context, id target.BuildID) {
	if c, begun := k.copies.Load(id); begun {
		c.(*copying).hurry()
		_ = notify.Await(ctx, c.(*copying).done) // the store then has it or not
	}
}

// A pinned binary was opened while a process ran it, and so while nobody could write to it.
type pinned struct {
	*os.File
	was os.FileInfo
}

func pin(p *target.Local) (pinned, error) {
	file, err := p.OpenBinary()
	if err != nil {
		return pinned{}, err
	}
	was, err := file.Stat()
	if err == nil && p.Exited() {
		err = target.ErrExited
	}
	if err != nil {
		file.Close()
	}
	return pinned{file, was}, err
}

// check fails if the file may no longer have the build.
func (p pinned) check() error {
	now, err := p.Stat()
	if err == nil && (!now.ModTime().Equal(p.was.ModTime()) || now.Size() != p.was.Size()) {
		err = errors.New("its file was written to after its process had ended")
	}
	return err
}

// trickle copies a file at a slow pace until ctx ends, and then at full speed. Meanwhile it
// syncs each piece, since one large sync could delay the services' own.
func trickle(slow context.Context, to, from *os.File) error {
	const bytesPerSecond, piecesPerSecond = 2 * builds.SlowBytesPerSecond, 4 // so that it ends before the coordinator's copy does
	for ; slow.Err() == nil; notify.Sleep(slow, time.Second/piecesPerSecond) {
		_, err := io.CopyN(to, from, bytesPerSecond/piecesPerSecond)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err = cmp.Or(err, to.Sync()); err != nil {
			return err
		}
	}
	_, err := io.Copy(to, from)
	return err
}

func (k *Keeper) copy(slow context.Context, id target.BuildID, binary pinned) error {
	if file, err := k.store.Get(id); err == nil {
		return file.Close()
	}
	err := k.store.Put(id, func(copied *os.File) error {
		if err := trickle(slow, copied, binary.File); err != nil {
			return err
		}
		return binary.check()
	})
	k.prune(id)
	k.list()
	if err == nil {
		go func() { _ = k.store.Sync(id) }() // if this disk fails, the coordinator's copy must do
	}
	return err
}

// prune spares the builds that run here, those that the host's hits need, and the newest.
func (k *Keeper) prune(newest target.BuildID) {
	needed, err := k.needed()
	if err != nil {
		return
	}
	k.store.Prune(spareBytes, func(id target.BuildID) bool {
		if id == newest || slices.Contains(needed, string(id)) || k.members.Find(func(m *members.Member) bool { return m.Describe().Build == string(id) }) != nil {
			return true
		}
		k.copies.Delete(id) // if it goes, the next of its processes is copied again
		return false
	})
}
