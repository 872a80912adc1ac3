// Package recovery keeps copies on the hosts of what only the coordinator has, and says what a coordinator may still lack.
package recovery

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
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/backup"
	"lull.example/lull/internal/coordinator/clock"
	"lull.example/lull/internal/coordinator/counts"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/reach"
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

// A Fleet is the parts of the coordinator that have backups.
type Fleet struct {
	DB         *store.DB
	Orders     *intents.Book
	Hosts      *hosts.Table
	Hits       *hits.Store
	Snapshots  *snapshots.Store
	Recoveries *roster.Recoveries
	Tickets    *access.Tickets
	Audit      *access.Audit
	Clock      *clock.Clock
	Reach      *reach.Service
}

// Backups says what only the coordinator has: snapshots, the hits of hosts that are not here, the binaries and source of both, and the notes.
type Backups struct {
	*backup.Keeper
	Fleet    *Fleet
	binaries *builds.Store
	sources  builds.Sources
	Notebook *notebook

	OfNotes, OfBuilds, OfHits, OfSnapshots *backup.Kind
}

func OpenBackups(f *Fleet, binaries *builds.Store, sources builds.Sources, counts *counts.Counts) (b *Backups, err error) {
	b = &Backups{Fleet: f, binaries: binaries, sources: sources}
	b.Notebook = &notebook{Fleet: f, counts: counts, stayers: b.stayers}
	b.OfNotes = &backup.Kind{Name: "notes", Items: b.Notebook.items, Restore: b.Notebook.restore, Replaces: true, Small: true}
	b.OfBuilds = &backup.Kind{Name: "build", Items: b.buildItems, Restore: b.restoreBuild, MayDrop: b.HasEveryHit}
	b.OfHits = &backup.Kind{Name: "hits", Items: b.hitItems, Restore: func(from *bufio.Reader) error { return f.Hits.Restore(from) }, Replaces: true}
	b.OfSnapshots = &backup.Kind{Name: "snapshot", Items: b.snapshotItems, Restore: b.restoreSnapshot, MayRestore: b.mayRestoreSnapshots, MayRescue: b.hasReadNotesAndBuilds, Reseals: true}
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, any host will do
	b.Keeper, err = backup.New(backup.Config{
		Hosts: f.Hosts, Identity: f.Tickets.OwnFleet(), Key: f.Tickets.Issuer.Key("backups"), Boot: strings.TrimSpace(string(boot)),
		Busy: func() bool {
			status := f.Clock.Status()
			return status.Paused || status.Engaged && !status.Confirmed
		},
	})
	if err != nil {
		return nil, err
	}
	return b, b.Notebook.open()
}

func (b *Backups) Kinds() []*backup.Kind {
	return []*backup.Kind{b.OfNotes, b.OfBuilds, b.OfHits, b.OfSnapshots}
}

// flush is for whatever must not be lost once its caller has returned.
func (b *Backups) flush(ctx context.Context, kinds ...*backup.Kind) {
	ctx, cancel := context.WithTimeout(ctx, backupPatience)
	defer cancel()
	b.Flush(ctx, kinds...)
}

// NoteRemovals returns once no backup can bring back the snapshots that have been removed.
func (b *Backups) NoteRemovals(ctx context.Context) {
	b.Notebook.look()
	b.Fleet.DB.Settle()
	b.flush(ctx, b.OfNotes)
}

// TakeOver moves to other hosts what would go with one.
func (b *Backups) TakeOver(ctx context.Context, link *hosts.Link) {
	b.Leaving(link)
	b.Notebook.look()
	if slices.Contains(b.Unread(b.OfSnapshots), link.Name) {
		b.AwaitBriefly(ctx, b.OfNotes, b.OfBuilds) // or else the flush would pass over its snapshots
	}
	b.flush(ctx, b.Kinds()...)
}

// Owes reports whether a host may have the only copy of a snapshot, of some hits or of their binaries.
func (b *Backups) Owes(host string) bool {
	return slices.Contains(b.unread(b.OfSnapshots, b.OfHits, b.OfBuilds), host)
}

// stayers returns the names of the hosts that are in the fleet and not about to leave it, with their latest sessions, if any.
func (b *Backups) stayers() map[string]*hosts.Link {
	stayers := map[string]*hosts.Link{}
	for id, member := range b.Fleet.Orders.Get().Roster.ByID {
		if link := b.Fleet.Hosts.Link(id); !b.IsLeaving(link) {
			stayers[member.Name] = link
		}
	}
	return stayers
}

// absentLogs describes the hits of the hosts that may never bring them again.
func (b *Backups) absentLogs() (map[string]hitlog.Versions, error) {
	stayers := b.stayers()
	return b.Fleet.Hits.Logs(func(host string) bool { return stayers[host] == nil || stayers[host].Away() > awayTime })
}

func (b *Backups) hitItems() (items []backup.Item, _ error) {
	logs, err := b.absentLogs()
	for host, versions := range logs {
		items = append(items, backup.Item{Key: fmt.Sprintf("%q %v", host, versions), Write: func(to io.Writer) error { return b.Fleet.Hits.Save(host, to) }})
	}
	return items, err
}

func (b *Backups) snapshotItems() (items []backup.Item, _ error) {
	for _, kept := range b.Fleet.Snapshots.List() {
		items = append(items, backup.Item{Key: kept.Name, Write: func(to io.Writer) error { return b.Fleet.Snapshots.Save(kept, to) }})
	}
	return items, nil
}

// mayRestoreSnapshots waits for their binaries, and for every host, since any may know that one was discarded.
func (b *Backups) mayRestoreSnapshots() bool {
	orders := b.Fleet.Orders.Get()
	return len(b.Fleet.Recoveries.Unheard(orders, b.Fleet.Hosts)) == 0 && b.hasReadNotesAndBuilds()
}

// restoreSnapshot hides one that cannot wait for every host, since its own is leaving.
func (b *Backups) restoreSnapshot(from *bufio.Reader) error {
	if b.mayRestoreSnapshots() {
		return b.Fleet.Snapshots.Restore(from)
	}
	return b.Fleet.Snapshots.RestoreInDoubt(from)
}

// SettleDoubts shows the hidden snapshots, if no host can know that they were discarded.
func (b *Backups) SettleDoubts() {
	if b.Fleet.Snapshots.HasDoubts() {
		b.MissingSnapshots()
	}
}

func (b *Backups) hasReadNotesAndBuilds() bool { return len(b.unread(b.OfNotes, b.OfBuilds)) == 0 }

// AwaitSnapshots waits a little for those that are on their way.
func (b *Backups) AwaitSnapshots(ctx context.Context) {
	b.AwaitBriefly(ctx, b.OfNotes, b.OfBuilds, b.OfSnapshots)
}

// MissingSnapshots says why some may be lacking. It ends the doubts once it no longer speaks for the hidden ones.
func (b *Backups) MissingSnapshots() string {
	orders := b.Fleet.Orders.Get()
	awaited := b.Fleet.Recoveries.Unheard(orders, b.Fleet.Hosts)
	if len(awaited) == 0 {
		awaited = b.unread(b.OfNotes, b.OfSnapshots)
	}
	if len(awaited) > 0 {
		return NotGiven("snapshots", awaited)
	}
	b.Fleet.Snapshots.EndDoubts()
	return b.sealedSnapshots()
}

// sealedSnapshots says that some may have gone with a key. Until a fleet has changed its key, all foreign backups are another fleet's.
func (b *Backups) sealedSnapshots() string {
	if b.Fleet.Orders.Get().Fleet == b.Fleet.Tickets.OwnFleet() {
		return ""
	}
	holders := b.Foreign(b.OfSnapshots)
	if len(holders) == 0 {
		return ""
	}
	return "snapshots may be missing, since host " + hosts.NameSome(holders) + " has some that are sealed with an earlier key; " +
		"put that identity.pem back, or run `lull forget " + api.EarlierKey + "`, which deletes them"
}

func (b *Backups) unread(kinds ...*backup.Kind) (hosts []string) {
	for _, kind := range kinds {
		hosts = append(hosts, b.Unread(kind)...)
	}
	return hosts
}

func (b *Backups) AwaitBriefly(ctx context.Context, kinds ...*backup.Kind) {
	ctx, cancel := context.WithTimeout(ctx, backupPatience)
	defer cancel()
	for _, kind := range kinds {
		_ = b.AwaitReadable(ctx, kind) // the caller looks at what is left
	}
}

// BackupOf names the host that has a snapshot's backup, once its binaries have theirs too.
func (b *Backups) BackupOf(kept *snapshots.Kept) string {
	if slices.ContainsFunc(kept.Builds(), func(build string) bool { return b.HolderOf(b.OfBuilds, build) == "" }) {
		return ""
	}
	return b.HolderOf(b.OfSnapshots, kept.Name)
}

// buildsOnHosts returns those that some host which stays runs or keeps.
func (b *Backups) buildsOnHosts() map[string]bool {
	found := map[string]bool{}
	for _, link := range b.stayers() {
		if link == nil || link.Away() > awayTime {
			continue
		}
		inventory := b.Fleet.Hosts.InventoryOf(link)
		for _, build := range inventory.Kept {
			found[string(build)] = true
		}
		for _, process := range inventory.Processes {
			found[process.Build] = true
		}
	}
	return found
}

func (b *Backups) buildItems() (items []backup.Item, _ error) {
	logs, logsErr := b.absentLogs()
	needed, err := b.Fleet.Hits.Builds()
	if err = cmp.Or(logsErr, err); len(logs) == 0 && len(needed) > 0 {
		elsewhere := b.buildsOnHosts()
		needed = slices.DeleteFunc(needed, func(build string) bool { return elsewhere[build] })
	}
	needed = append(needed, b.Fleet.Snapshots.Needed()...)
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
func (b *Backups) sourceItem(id target.BuildID, part builds.SourcePart) backup.Item {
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

func (b *Backups) saveBuild(id target.BuildID, to io.Writer) error {
	file, err := b.binaries.Get(id)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(to, io.MultiReader(strings.NewReader(string(id)+"\n"), file))
	return err
}

func (b *Backups) restoreBuild(from *bufio.Reader) error {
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
