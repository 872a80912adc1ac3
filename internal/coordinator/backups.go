package coordinator

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/coordinator/backup"
	"lull.example/lull/internal/coordinator/counts"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/roster"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/target"
)

const (
	// backupPatience is how long a host that goes, or a command, waits for backups. They go on afterwards.
	backupPatience = 3 * time.Second
	// awayTime is how long after its session a host's hits get a backup. A restart of its agent takes less.
	awayTime = time.Second
)

// backups says what only the coordinator has: snapshots, the hits of hosts that are not here, the binaries and source of both, and the notes.
type backups struct {
	*backup.Keeper
	fleet    *fleet
	binaries *builds.Store
	sources  builds.Sources
	notebook *notebook

	ofNotes, ofBuilds, ofHits, ofSnapshots *backup.Kind
}

func openBackups(f *fleet, binaries *builds.Store, sources builds.Sources, counts *counts.Counts) (b *backups, err error) {
	b = &backups{fleet: f, binaries: binaries, sources: sources}
	b.notebook = &notebook{fleet: f, counts: counts, stayers: b.stayers}
	b.ofNotes = &backup.Kind{Name: "notes", Items: b.notebook.items, Restore: b.notebook.restore, Replaces: true, Small: true}
	b.ofBuilds = &backup.Kind{Name: "build", Items: b.buildItems, Restore: b.restoreBuild, MayDrop: f.hasEveryHit}
	b.ofHits = &backup.Kind{Name: "hits", Items: b.hitItems, Restore: func(from *bufio.Reader) error { return f.hits.Restore(from) }, Replaces: true}
	b.ofSnapshots = &backup.Kind{Name: "snapshot", Items: b.snapshotItems, Restore: b.restoreSnapshot, MayRestore: b.mayRestoreSnapshots, MayRescue: b.hasReadNotesAndBuilds, Reseals: true}
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, any host will do
	b.Keeper, err = backup.New(backup.Config{
		Hosts: f.hosts, Identity: f.tickets.OwnFleet(), Key: f.tickets.issuer.Key("backups"), Boot: strings.TrimSpace(string(boot)),
		Busy: func() bool {
			status := f.clock.Status()
			return status.Paused || status.Engaged && !status.Confirmed
		},
	})
	if err != nil {
		return nil, err
	}
	return b, b.notebook.open()
}

func (b *backups) kinds() []*backup.Kind {
	return []*backup.Kind{b.ofNotes, b.ofBuilds, b.ofHits, b.ofSnapshots}
}

// flush is for whatever must not be lost once its caller has returned.
func (b *backups) flush(ctx context.Context, kinds ...*backup.Kind) {
	ctx, cancel := context.WithTimeout(ctx, backupPatience)
	defer cancel()
	b.Flush(ctx, kinds...)
}

// noteRemovals returns once no backup can bring back the snapshots that have been removed.
func (b *backups) noteRemovals(ctx context.Context) {
	b.notebook.look()
	b.fleet.db.Settle()
	b.flush(ctx, b.ofNotes)
}

// takeOver moves to other hosts what would go with one.
func (b *backups) takeOver(ctx context.Context, link *hosts.Link) {
	b.Leaving(link)
	b.notebook.look()
	if slices.Contains(b.Unread(b.ofSnapshots), link.Name) {
		b.awaitReadable(ctx, b.ofNotes, b.ofBuilds) // or else the flush would pass over its snapshots
	}
	b.flush(ctx, b.kinds()...)
}

// owes reports whether a host may have the only copy of a snapshot, of some hits or of their binaries.
func (b *backups) owes(host string) bool {
	return slices.Contains(b.unread(b.ofSnapshots, b.ofHits, b.ofBuilds), host)
}

// stayers returns the names of the hosts that are in the fleet and not about to leave it, with their latest sessions, if any.
func (b *backups) stayers() map[string]*hosts.Link {
	stayers := map[string]*hosts.Link{}
	for id, member := range b.fleet.orders.Get().Roster.ByID {
		if link := b.fleet.hosts.Link(id); !b.IsLeaving(link) {
			stayers[member.Name] = link
		}
	}
	return stayers
}

// absentLogs describes the hits of the hosts that may never bring them again.
func (b *backups) absentLogs() (map[string]hitlog.Versions, error) {
	stayers := b.stayers()
	return b.fleet.hits.Logs(func(host string) bool { return stayers[host] == nil || stayers[host].Away() > awayTime })
}

func (b *backups) hitItems() (items []backup.Item, _ error) {
	logs, err := b.absentLogs()
	for host, versions := range logs {
		items = append(items, backup.Item{Key: fmt.Sprintf("%q %v", host, versions), Write: func(to io.Writer) error { return b.fleet.hits.Save(host, to) }})
	}
	return items, err
}

func (b *backups) snapshotItems() (items []backup.Item, _ error) {
	for _, kept := range b.fleet.snapshots.List() {
		items = append(items, backup.Item{Key: kept.Name, Write: func(to io.Writer) error { return b.fleet.snapshots.Save(kept, to) }})
	}
	return items, nil
}

// mayRestoreSnapshots waits for their binaries, and for every host, since any may know that one was discarded.
func (b *backups) mayRestoreSnapshots() bool {
	orders := b.fleet.orders.Get()
	return !roster.LacksRoster(orders.Orders) && len(b.fleet.recoveries.Unheard(orders, b.fleet.hosts)) == 0 && b.hasReadNotesAndBuilds()
}

// restoreSnapshot hides one that cannot wait for every host, since its own is leaving.
func (b *backups) restoreSnapshot(from *bufio.Reader) error {
	if b.mayRestoreSnapshots() {
		return b.fleet.snapshots.Restore(from)
	}
	return b.fleet.snapshots.RestoreInDoubt(from)
}

// settleDoubts shows the hidden snapshots, if no host can know that they were discarded.
func (b *backups) settleDoubts() {
	if b.fleet.snapshots.HasDoubts() {
		b.missingSnapshots()
	}
}

func (b *backups) hasReadNotesAndBuilds() bool { return len(b.unread(b.ofNotes, b.ofBuilds)) == 0 }

// awaitSnapshots waits a little for those that are on their way.
func (b *backups) awaitSnapshots(ctx context.Context) {
	b.awaitReadable(ctx, b.ofNotes, b.ofBuilds, b.ofSnapshots)
}

// missingSnapshots says why some may be lacking. It ends the doubts once it no longer speaks for the hidden ones.
func (b *backups) missingSnapshots() string {
	orders := b.fleet.orders.Get()
	if roster.LacksRoster(orders.Orders) {
		return "snapshots" + lackRoster
	}
	awaited := b.fleet.recoveries.Unheard(orders, b.fleet.hosts)
	if len(awaited) == 0 {
		awaited = b.unread(b.ofNotes, b.ofSnapshots)
	}
	if len(awaited) > 0 {
		return notGiven("snapshots", awaited)
	}
	b.fleet.snapshots.EndDoubts()
	return b.sealedSnapshots()
}

// sealedSnapshots says that some may have gone with a key. Until a fleet has changed its key, all foreign backups are another fleet's.
func (b *backups) sealedSnapshots() string {
	if b.fleet.orders.Get().Fleet == b.fleet.tickets.OwnFleet() {
		return ""
	}
	holders := b.Foreign(b.ofSnapshots)
	if len(holders) == 0 {
		return ""
	}
	return "snapshots may be missing, since host " + nameSome(holders) + " has some that are sealed with an earlier key; " +
		"put that identity.pem back, or run `lull forget " + api.EarlierKey + "`, which deletes them"
}

func (b *backups) unread(kinds ...*backup.Kind) (hosts []string) {
	for _, kind := range kinds {
		hosts = append(hosts, b.Unread(kind)...)
	}
	return hosts
}

func (b *backups) awaitReadable(ctx context.Context, kinds ...*backup.Kind) {
	ctx, cancel := context.WithTimeout(ctx, backupPatience)
	defer cancel()
	for _, kind := range kinds {
		_ = b.AwaitReadable(ctx, kind) // the caller looks at what is left
	}
}

// holderOf names the host that has a snapshot's backup, once its binaries have theirs too.
func (b *backups) holderOf(kept *snapshots.Kept) string {
	if slices.ContainsFunc(kept.Builds(), func(build string) bool { return b.HolderOf(b.ofBuilds, build) == "" }) {
		return ""
	}
	return b.HolderOf(b.ofSnapshots, kept.Name)
}

// buildsOnHosts returns those that some host which stays runs or keeps.
func (b *backups) buildsOnHosts() map[string]bool {
	found := map[string]bool{}
	for _, link := range b.stayers() {
		if link == nil || link.Away() > awayTime {
			continue
		}
		inventory := b.fleet.hosts.InventoryOf(link)
		for _, build := range inventory.Kept {
			found[string(build)] = true
		}
		for _, process := range inventory.Processes {
			found[process.Build] = true
		}
	}
	return found
}

func (b *backups) buildItems() (items []backup.Item, _ error) {
	logs, logsErr := b.absentLogs()
	needed, err := b.fleet.hits.Builds()
	if err = cmp.Or(logsErr, err); len(logs) == 0 && len(needed) > 0 {
		elsewhere := b.buildsOnHosts()
		needed = slices.DeleteFunc(needed, func(build string) bool { return elsewhere[build] })
	}
	needed = append(needed, b.fleet.snapshots.Needed()...)
	if len(needed) == 0 {
		return nil, err
	}
	stored := b.binaries.List()
	slices.Sort(needed)
	for _, build := range slices.Compact(needed) {
		item, id := backup.Item{Key: build}, target.BuildID(build)
		if slices.ContainsFunc(stored, func(kept builds.Kept) bool { return kept.ID == id }) {
			item.Write = func(to io.Writer) error { return b.saveBuild(id, to) }
		}
		items = append(items, item)
		for _, part := range builds.SourceParts {
			items = append(items, b.sourceItem(id, part))
		}
	}
	return items, err
}

// sourceItem goes with the binaries, so that it is back before any snapshot that is read with it.
func (b *backups) sourceItem(id target.BuildID, part builds.SourcePart) backup.Item {
	item := backup.Item{Key: string(id) + string(part)}
	if b.sources.Has(id, part) {
		item.Write = func(to io.Writer) error {
			if _, err := fmt.Fprintln(to, item.Key); err != nil {
				return err
			}
			return b.sources.Save(id, part, to)
		}
	}
	return item
}

func (b *backups) saveBuild(id target.BuildID, to io.Writer) error {
	file, err := b.binaries.Get(id)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(to, io.MultiReader(strings.NewReader(string(id)+"\n"), file))
	return err
}

func (b *backups) restoreBuild(from *bufio.Reader) error {
	line, err := from.ReadString('\n')
	if err != nil {
		return err
	}
	key := strings.TrimSpace(line)
	for _, part := range builds.SourceParts {
		if build, isSource := strings.CutSuffix(key, string(part)); isSource {
			return b.sources.Restore(target.BuildID(build), part, from)
		}
	}
	id := target.BuildID(key)
	if b.binaries.Sync(id) == nil {
		return nil
	}
	if err := b.binaries.Put(id, func(file *os.File) error { _, err := from.WriteTo(file); return err }); err != nil {
		return err
	}
	return b.binaries.Sync(id)
}
