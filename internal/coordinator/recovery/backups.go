package recovery

import (
	"bufio"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/coordinator/blobs"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
)

// The fourth release gave its hosts sealed backups of what only the coordinator had. Some may be the only copies, so each is
// imported once. It stays on its host until three coordinators have what was in it. Nothing writes such backups any more.

// A backup's name is the identity that sealed it, its kind, and the hash of its item's key.
type kind string

// The kinds, in the order in which they must be read.
const (
	ofNotes     kind = "notes"
	ofBuilds    kind = "build"
	ofHits      kind = "hits"
	ofSnapshots kind = "snapshot"
)

const (
	partTimeout = 10 * time.Second
	// importTimeout is how long a command, or a host that leaves, waits for backups. They are read on afterwards.
	importTimeout = 3 * time.Second
	// restTime is how long a host is left alone after a failure.
	restTime = 2 * time.Second
)

var (
	importedTable = store.Table[bool]("imported-backups")
	notesTable    = store.Table[[]byte]("notes")
)

// notes are the small facts that the fourth release kept in its database, and in backups.
type notes struct {
	Removed map[string]time.Time           `json:"removed"` // snapshots
	Skips   map[int]map[uint64]hosts.Skips `json:"skips"`
}

// importer is the state of the import.
type importer struct {
	seal    cipher.AEAD
	changed notify.Signal

	mu       sync.Mutex // nothing is taken under it
	imported map[string]bool
	holders  map[*hosts.Link]*holder
}

// A holder is a host that has backups, in one session.
type holder struct {
	names     []string
	failed    time.Time
	isLeaving bool
}

// Open must be called before any other method.
func (s *Service) Open() error {
	block, err := aes.NewCipher(s.Tickets.Issuer.Key("backups"))
	if err != nil {
		return err
	}
	s.seal, err = cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		return err
	}
	s.holders = map[*hosts.Link]*holder{}
	var own []byte
	err = s.DB.View(func(tx *store.Tx) {
		s.imported, own = maps.Collect(importedTable.From(tx, "")), notesTable.At(tx, "notes")
	})
	if err == nil && own != nil && s.takeNotes(json.NewDecoder(strings.NewReader(string(own)))) == nil { // or else the next start tries again
		s.DB.Post(notesTable.Drop, func(error) {})
	}
	return err
}

func (s *Service) prefixOf(k kind) string { return s.Tickets.OwnFleet() + "-" + string(k) + "-" }

func (s *Service) nameOf(k kind, key string) string {
	sum := sha256.Sum256([]byte(key))
	return fmt.Sprintf("%s%x", s.prefixOf(k), sum[:16])
}

// A backup is one on a host.
type backup struct {
	link *hosts.Link
	name string
}

// backups returns those that match. Its function is called with s.mu.
func (s *Service) backups(match func(h *holder, name string) bool) (found []backup) {
	links := slices.DeleteFunc(s.Hosts.Latest(), func(link *hosts.Link) bool { return len(link.Backups) == 0 })
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.holders, func(link *hosts.Link, _ *holder) bool { return !slices.Contains(links, link) })
	for _, link := range links {
		if s.holders[link] == nil {
			s.holders[link] = &holder{names: slices.Clone(link.Backups)}
		}
		for _, name := range s.holders[link].names {
			if match(s.holders[link], name) {
				found = append(found, backup{link, name})
			}
		}
	}
	return found
}

func (s *Service) edit(b backup, change func(*holder)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h := s.holders[b.link]; h != nil {
		change(h)
	}
}

// unread returns the backups of some kinds that have yet to be imported.
func (s *Service) unread(kinds ...kind) (all []backup) {
	for _, k := range kinds {
		prefix := s.prefixOf(k)
		all = append(all, s.backups(func(_ *holder, name string) bool { return strings.HasPrefix(name, prefix) && !s.imported[name] })...)
	}
	return all
}

var allKinds = []kind{ofNotes, ofBuilds, ofHits, ofSnapshots}

func hostsOf(backups []backup) (names []string) {
	for _, b := range backups {
		names = append(names, b.link.Name)
	}
	return names
}

// mayRead reports whether a backup can be imported now. A snapshot waits for every host, since any may have the note that it was discarded.
func (s *Service) mayRead(b backup) (may bool) {
	var isLeaving bool
	s.edit(b, func(h *holder) {
		may, isLeaving = b.link.Ctx.Err() == nil && time.Since(h.failed) > restTime, h.isLeaving
	})
	if may && strings.HasPrefix(b.name, s.prefixOf(ofSnapshots)) {
		return isLeaving || len(s.unheard())+len(s.unread(ofNotes)) == 0
	}
	return may
}

// awaitImport waits a little for the backups of some kinds, as far as they can be read now.
func (s *Service) awaitImport(ctx context.Context, kinds ...kind) {
	ctx, cancel := context.WithTimeout(ctx, importTimeout)
	defer cancel()
	_ = s.changed.Until(ctx, func() bool { return !slices.ContainsFunc(s.unread(kinds...), s.mayRead) }) // the caller looks at what is left
}

// Import reads the backups that are due, and drops those that are no longer needed. It is for one goroutine.
func (s *Service) Import(ctx context.Context) {
	if len(s.backups(func(*holder, string) bool { return true })) == 0 {
		return
	}
	here := s.namesOfWhatIsHere()
	for _, k := range allKinds {
		for _, b := range s.unread(k) {
			if !here[b.name] && !s.mayRead(b) {
				continue
			}
			var err error
			if !here[b.name] {
				err = s.read(ctx, k, b)
			}
			if err == nil {
				err = importedTable.Save(s.DB, b.name, true)
			}
			s.edit(b, func(h *holder) {
				if s.imported[b.name] = err == nil; err != nil {
					h.failed = time.Now()
				}
			})
			if err != nil && ctx.Err() == nil {
				slog.Warn("cannot import a host's backup; trying again", "host", b.link.Name, "backup", b.name, "error", err)
			}
			s.changed.Broadcast()
		}
	}
	s.dropNeedless(ctx)
}

// namesOfWhatIsHere returns the names that the backups of this disk's snapshots and binaries would have.
func (s *Service) namesOfWhatIsHere() map[string]bool {
	here := map[string]bool{}
	for _, kept := range s.Snapshots.Files() {
		here[s.nameOf(ofSnapshots, kept.Name)] = true
	}
	for _, kept := range s.Binaries.List() {
		here[s.nameOf(ofBuilds, string(kept.ID))] = true
	}
	return here
}

// dropNeedless drops the backups of snapshots that have gone, and all once three coordinators have everything.
func (s *Service) dropNeedless(ctx context.Context) {
	var isSafe bool
	if s.IsSafe() && len(s.unread(allKinds...)) == 0 {
		s.KeepBlobs(ctx)
		files, _ := s.Blobs.Storing()
		isSafe = files == 0
	}
	isWhole := !s.Blobs.Lacks(blobs.Snapshots)
	s.Snapshots.TakeArrivals(s.Blobs.Arrivals())
	here, prefix := s.namesOfWhatIsHere(), s.prefixOf(ofSnapshots)
	for _, b := range s.backups(func(h *holder, name string) bool {
		hasGone := isWhole && strings.HasPrefix(name, prefix) && !here[name]
		return s.imported[name] && (isSafe || hasGone) && time.Since(h.failed) > restTime
	}) {
		_ = s.drop(ctx, b) // it is tried again
	}
}

func call[Reply any](ctx context.Context, b backup, method rpc.Method[hostapi.BackupPart, Reply], offset int64) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, partTimeout)
	defer cancel()
	defer context.AfterFunc(b.link.Ctx, cancel)()
	return method.Call(ctx, b.link.Client, hostapi.BackupPart{Name: b.name, Offset: offset})
}

func (s *Service) drop(ctx context.Context, b backup) error {
	_, err := call(ctx, b, hostapi.DropBackup, 0)
	s.edit(b, func(h *holder) {
		if err == nil {
			h.names = slices.DeleteFunc(h.names, func(name string) bool { return name == b.name })
		} else {
			h.failed = time.Now()
		}
	})
	return err
}

// DropForeign removes every backup that another key has sealed, as far as its host answers.
func (s *Service) DropForeign(ctx context.Context) (err error) {
	own := s.Tickets.OwnFleet() + "-"
	all := s.backups(func(_ *holder, name string) bool { return !strings.HasPrefix(name, own) })
	if len(all) == 0 {
		return rpc.Errorf(rpc.NotFound, "no host has a backup that is sealed with an earlier key")
	}
	for _, b := range all {
		if failure := s.drop(ctx, b); failure != nil {
			return rpc.Errorf(rpc.Failed, "host %s still has backups of an earlier key: %v", b.link.Name, failure)
		}
	}
	return nil
}

// Leaving gives a host that is about to go a last chance to have its backups read.
func (s *Service) Leaving(ctx context.Context, link *hosts.Link) {
	if s.Owes(link.Name) {
		s.edit(backup{link: link}, func(h *holder) { h.isLeaving = true })
		s.awaitImport(ctx, allKinds...)
	}
}

// Owes reports whether a host has backups that may be the only copies.
func (s *Service) Owes(host string) bool {
	return slices.Contains(hostsOf(s.unread(allKinds...)), host)
}

// read takes a backup that is damaged, or has been removed, for read.
func (s *Service) read(ctx context.Context, k kind, b backup) (err error) {
	opened := &opener{seal: s.seal, name: b.name, get: func(offset int64) ([]byte, error) { return call(ctx, b, hostapi.GetBackup, offset) }}
	switch from := bufio.NewReader(opened); k {
	case ofNotes:
		err = s.takeNotes(json.NewDecoder(from))
	case ofBuilds:
		err = s.takeBuild(from)
	case ofHits:
		err = s.Hits.Import(from)
	case ofSnapshots:
		err = s.Snapshots.Import(from, func(name string) bool { return s.Blobs.WasRemoved(blobs.Snapshots + name) })
	}
	if errors.Is(opened.err, errDamaged) || rpc.CodeOf(opened.err) == rpc.NotFound {
		s.Audit.Post("lull", "backup lost", fmt.Sprintf("%s on host %s: %v", b.name, b.link.Name, opened.err))
		return nil
	}
	return err
}

func (s *Service) takeNotes(from *json.Decoder) error {
	var old notes
	err := from.Decode(&old)
	if err != nil {
		return err
	}
	s.TakeSkips(old.Skips)
	for _, kept := range s.Snapshots.Files() {
		if _, wasRemoved := old.Removed[kept.Name]; wasRemoved {
			err = errors.Join(err, s.Snapshots.Remove(kept, kept.Owner, "snapshot removed again"))
		}
	}
	for name := range old.Removed {
		err = errors.Join(err, s.Blobs.Remove(blobs.Snapshots+name))
	}
	return err
}

// takeBuild reads a binary, or a part of its source.
func (s *Service) takeBuild(from *bufio.Reader) error {
	line, err := from.ReadString('\n')
	if err != nil {
		return err
	}
	key := strings.TrimSpace(line)
	for _, part := range builds.SourceParts {
		if build, isSource := strings.CutSuffix(key, string(part)); isSource {
			return s.Sources.Import(target.BuildID(build), part, from)
		}
	}
	id := target.BuildID(key)
	err = s.Binaries.Put(id, func(file *os.File) error { _, err := from.WriteTo(file); return err })
	if err != nil {
		return err
	}
	return s.Binaries.Sync(id)
}
