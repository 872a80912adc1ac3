package backup

import (
	"context"
	"slices"
	"strings"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
)

// foreign returns the backups that other identities have sealed. It needs k.mu.
func (k *Keeper) foreign() (found []placement) {
	for _, h := range k.all() {
		for name := range h.names {
			if !strings.HasPrefix(name, k.config.Identity+"-") {
				found = append(found, placement{h, name})
			}
		}
	}
	return found
}

// Foreign names the hosts that have another identity's backup of a kind, of an item that this coordinator has not had.
func (k *Keeper) Foreign(kind *Kind) (hosts []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, p := range k.foreign() {
		if _, item, _ := strings.Cut(p.name, "-"); strings.HasPrefix(item, kind.Name) && k.isNews(k.config.Identity+"-"+item) {
			hosts = append(hosts, p.Name)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// resealed returns other identities' backups of the items that have one under this identity, or have been removed.
// After a restart, the latter would pass for missing. It needs k.mu.
func (k *Keeper) resealed(kind *Kind, items map[string]Item, kept map[string]bool) []placement {
	return slices.DeleteFunc(k.foreign(), func(p placement) bool {
		_, item, _ := strings.Cut(p.name, "-")
		own := k.config.Identity + "-" + item
		_, isWanted := items[own]
		return !strings.HasPrefix(item, kind.Name) || k.isNews(own) || isWanted && !kept[own] || !p.mayCall(p.name)
	})
}

// DropForeign removes every backup of another identity, as far as its host answers.
func (k *Keeper) DropForeign(ctx context.Context) (err error) {
	var all []placement
	if k.locked(func() { all = k.foreign() }); len(all) == 0 {
		return rpc.Errorf(rpc.NotFound, "no host has a backup that is sealed with an earlier key")
	}
	failed := map[*holder]bool{}
	for _, p := range all {
		if failed[p.holder] {
			continue
		}
		if _, failure := call(ctx, p, hostapi.DropBackup, hostapi.BackupPart{Name: p.name}); failure != nil {
			failed[p.holder], err = true, rpc.Errorf(rpc.Failed, "host %s still has backups of an earlier key: %v", p.Name, failure)
			continue
		}
		k.locked(func() { delete(p.names, p.name) })
	}
	return err
}
