package backup

import (
	"bufio"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
)

// busyPeriod is how often a transfer looks whether a pause has ended.
const busyPeriod = 50 * time.Millisecond

var errLeaving = errors.New("the host is leaving")

// A placement is one backup on one host.
type placement struct {
	*holder
	name string
}

func (k *Keeper) round(ctx context.Context, kind *Kind) {
	items, err := k.wanted(kind)
	if err == nil && k.restoreAll(ctx, kind) {
		items, err = k.wanted(kind)
	}
	if err != nil || !kind.Small && k.config.Busy() { // the disk reports its own trouble
		return
	}
	var stayers []*holder
	k.locked(func() { stayers = slices.DeleteFunc(slices.Clone(k.all()), func(h *holder) bool { return h.leaving }) })
	placed := true
	for name, item := range items {
		if k.place(ctx, kind, name, item, stayers) {
			continue
		}
		if placed = false; kind.Small {
			k.giveToLeavers(ctx, kind, name, item)
		}
	}
	if (placed || !kind.Replaces) && allows(kind.MayDrop) {
		for _, p := range k.needless(kind, items) {
			k.drop(ctx, p)
		}
	}
}

// wanted returns a kind's items by name.
func (k *Keeper) wanted(kind *Kind) (map[string]Item, error) {
	items, err := kind.Items()
	byName := make(map[string]Item, len(items))
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, item := range items {
		name := k.nameOf(kind, item.Key)
		if byName[name] = item; item.Write != nil {
			k.known[name] = true
		}
	}
	return byName, err
}

// restoreAll reports whether it has read any backup.
func (k *Keeper) restoreAll(ctx context.Context, kind *Kind) (read bool) {
	var all []placement
	k.locked(func() {
		for _, h := range k.all() {
			for _, name := range k.held(h, kind) {
				all = append(all, placement{h, name})
			}
		}
	})
	for _, p := range all {
		var due, leaving bool
		k.locked(func() { due, leaving = k.isNews(p.name) && p.mayCall(p.name), p.leaving })
		if due && (allows(kind.MayRestore) || leaving && kind.MayRescue != nil && kind.MayRescue()) {
			k.restore(ctx, kind, p)
			k.changed.Broadcast()
			read = true
		}
	}
	return read
}

func (k *Keeper) restore(ctx context.Context, kind *Kind, p placement) {
	from := &opener{seal: k.seal, next: hostapi.BackupPart{Name: p.name}, get: func(part hostapi.BackupPart) ([]byte, error) {
		_ = k.pace.WaitN(ctx, hostapi.BackupPartBytes) // the call sees the end of ctx
		return call(ctx, p, hostapi.GetBackup, part)
	}}
	switch err := kind.Restore(bufio.NewReader(from)); {
	case err == nil:
		k.locked(func() { k.known[p.name] = true })
	case errors.Is(from.err, errDamaged), rpc.CodeOf(from.err) == rpc.NotFound:
		slog.Error("a host's backup is lost", "host", p.Name, "backup", p.name, "error", from.err)
		k.drop(ctx, p)
	default:
		k.rest(ctx, p, from.next.Offset, "cannot take back a backup", err)
	}
}

// rest leaves a backup alone for a time that grows with the bytes that were moved in vain.
func (k *Keeper) rest(ctx context.Context, p placement, wasted int64, message string, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if p.rests[p.name].IsZero() && ctx.Err() == nil && p.Ctx.Err() == nil && !errors.Is(err, errLeaving) {
		slog.Warn(message, "host", p.Name, "backup", p.name, "error", err)
	}
	p.rests[p.name] = time.Now().Add(min(longRest, shortRest*time.Duration(1+wasted>>20)))
}

func call[Reply any](ctx context.Context, p placement, method rpc.Method[hostapi.BackupPart, Reply], part hostapi.BackupPart) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, partPatience)
	defer cancel()
	defer context.AfterFunc(p.Ctx, cancel)()
	return method.Call(ctx, p.Client, part)
}

// place gives an item to the best host that takes it, unless one as good has it. It reports whether some host has it then.
func (k *Keeper) place(ctx context.Context, kind *Kind, name string, item Item, all []*holder) (placed bool) {
	var takers []*holder
	k.locked(func() {
		has := slices.IndexFunc(all, func(h *holder) bool { return h.names[name] && h.Away() < absence })
		placed = has >= 0
		for _, h := range all {
			if placed && k.nearness(h) >= k.nearness(all[has]) {
				break
			}
			if h.mayCall(name) {
				takers = append(takers, h)
			}
		}
	})
	if item.Write == nil {
		return true
	}
	const attempts = 3
	return slices.ContainsFunc(takers[:min(len(takers), attempts)], func(h *holder) bool { return k.give(ctx, kind, placement{h, name}, item) }) || placed
}

// giveToLeavers is for an item that no other host has taken. They name it if they return, and any of them may be the only one to.
func (k *Keeper) giveToLeavers(ctx context.Context, kind *Kind, name string, item Item) {
	var takers []*holder
	k.locked(func() {
		takers = slices.DeleteFunc(slices.Clone(k.all()), func(h *holder) bool { return !h.leaving || h.names[name] || !h.mayCall(name) })
	})
	var giving sync.WaitGroup
	defer giving.Wait()
	for _, h := range takers {
		giving.Go(func() { k.give(ctx, kind, placement{h, name}, item) })
	}
}

func (k *Keeper) give(ctx context.Context, kind *Kind, p placement, item Item) bool {
	var hostFailed bool
	to := &sealer{seal: k.seal, next: hostapi.BackupPart{Name: p.name}, put: func(part hostapi.BackupPart) error {
		if !kind.Small {
			_ = k.pace.WaitN(ctx, len(part.Data)) // the call sees the end of ctx
			for ; k.config.Busy() && ctx.Err() == nil; notify.Sleep(ctx, busyPeriod) {
				k.changed.Broadcast() // this round no longer ends
			}
		}
		if !kind.Small && k.IsLeaving(p.Link) {
			return errLeaving
		}
		_, err := call(ctx, p, hostapi.PutBackup, part)
		hostFailed = err != nil
		return err
	}}
	err := item.Write(to)
	if err == nil {
		err = to.Close()
	}
	if err == nil {
		k.locked(func() { p.names[p.name] = true })
		return true
	}
	k.rest(ctx, p, to.next.Offset, "cannot give a host a backup", err)
	if hostFailed { // so that a full or silent one is not offered each item in turn
		k.locked(func() { p.rests[""] = time.Now().Add(shortRest) })
	} else if to.next.Offset > 0 {
		k.drop(ctx, p)
	}
	return false
}

// needless returns the backups that nothing wants, and those of which a better host has another.
func (k *Keeper) needless(kind *Kind, items map[string]Item) (needless []placement) {
	k.mu.Lock()
	defer k.mu.Unlock()
	kept := map[string]bool{}
	for _, h := range k.all() {
		for _, name := range k.held(h, kind) {
			switch _, isWanted := items[name]; {
			case k.isNews(name), !h.mayCall(name):
			case isWanted && !kept[name]:
				kept[name] = !h.leaving
			default:
				needless = append(needless, placement{h, name})
			}
		}
	}
	if kind.Reseals {
		needless = append(needless, k.resealed(kind, items, kept)...)
	}
	return needless
}

func (k *Keeper) drop(ctx context.Context, p placement) {
	if _, err := call(ctx, p, hostapi.DropBackup, hostapi.BackupPart{Name: p.name}); err != nil {
		k.rest(ctx, p, 0, "cannot remove a backup", err)
		return
	}
	k.locked(func() { delete(p.names, p.name) })
}
