// Package binaries sends a host's builds to the coordinator, and keeps copies of those that may be needed after their processes.
package binaries

import (
	"context"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
)

// spareBytes is the room for copies of builds that no longer run here.
const spareBytes = 1 << 30

// A Keeper is safe for concurrent use.
type Keeper struct {
	store   *builds.Store
	members *members.Table
	changed func()

	kept    atomic.Pointer[[]target.BuildID]
	copying sync.Map // of target.BuildID
}

// Open takes up the copies in a folder. It calls changed when Kept has.
func Open(dir string, members *members.Table, changed func()) *Keeper {
	k := &Keeper{store: builds.Open(dir), members: members, changed: changed}
	k.list()
	return k
}

// Kept lists the copies.
func (k *Keeper) Kept() []target.BuildID { return *k.kept.Load() }

func (k *Keeper) list() {
	var ids []target.BuildID
	for _, kept := range k.store.List() {
		ids = append(ids, kept.ID)
	}
	k.kept.Store(&ids)
	k.changed()
}

// Part answers hostapi.GetBuild. The host that is chosen for that keeps a copy, in case the coordinator loses its own.
func (k *Keeper) Part(_ context.Context, request hostapi.BuildRequest) (hostapi.BuildPart, error) {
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
		if request.Offset+hostapi.BuildPartBytes >= part.Size {
			k.KeepSoon(m.Local)
		}
		return part, err
	}
	file, err := k.store.Get(request.Build)
	if err != nil {
		return hostapi.BuildPart{}, rpc.Errorf(rpc.NotFound, "its host no longer has it")
	}
	return builds.Part(file, request.Offset)
}

// KeepSoon is Keep in the background.
func (k *Keeper) KeepSoon(p *target.Local) {
	id := p.Identity().Build
	if _, underWay := k.copying.LoadOrStore(id, true); !underWay {
		go func() {
			defer k.copying.Delete(id)
			k.Keep(p)
		}()
	}
}

// Keep copies a process's binary, unless there is a copy.
func (k *Keeper) Keep(p *target.Local) {
	id := p.Identity().Build
	if file, err := k.store.Get(id); err == nil {
		file.Close()
		return
	}
	err := k.store.Put(id, func(copied *os.File) error {
		binary, err := p.OpenBinary()
		if err != nil {
			return err
		}
		defer binary.Close()
		if _, err = io.Copy(copied, binary); err == nil && p.Exited() {
			err = target.ErrExited
		}
		return err
	})
	if err != nil {
		slog.Info("cannot keep a copy of a build", "error", err)
	}
	k.store.Prune(spareBytes, func(id target.BuildID) bool {
		return k.members.Find(func(m *members.Member) bool { return m.Describe().Build == string(id) }) != nil
	})
	k.list()
}
