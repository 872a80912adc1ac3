// Package backup keeps on a host a sealed copy of what only the coordinator has, and takes back what that has lost.
//
// A backup never changes, and its name follows from its key. Each agent names those that it has as it joins.
// One that the coordinator does not know is read before it may be dropped, so an old or empty disk needs no special case.
package backup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/hostapi"
)

const (
	roundPeriod = 250 * time.Millisecond
	// absence is how long a host's backups still count after its session has ended, so that a restart moves none.
	absence = 10 * time.Second
	// A host that has failed is left alone for a while, and for longer if the backup was large.
	shortRest, longRest = time.Second, 5 * time.Minute
	partPatience        = 10 * time.Second
	bytesPerSecond      = 50 << 20
)

// An Item is something that must have a backup.
type Item struct {
	Key string // changes with its content
	// Write is nil if the coordinator needs the item, and lacks it.
	Write func(io.Writer) error
}

// A Kind is one sort of items. Its functions are called with no lock held.
type Kind struct {
	Name  string // in small letters, and not the start of another's
	Items func() ([]Item, error)
	// Restore merges what some Write wrote, or declines it by returning nil.
	Restore func(*bufio.Reader) error
	// MayRestore and MayDrop, if they are set, put those off.
	MayRestore, MayDrop func() bool
	// MayRescue, if it is set, overrules MayRestore for a host that is leaving, which gives no later chance.
	MayRescue func() bool
	// Replaces says that an item takes the place of earlier ones, which stay until it has its backup.
	Replaces bool
	// Reseals says that another identity's backup of an item goes once this one's has taken its place. No other kind may need such an item.
	Reseals bool
	// Small items are copied even while the fleet is paused, and to hosts that are leaving if no other takes them.
	Small bool
}

// Config is what a Keeper needs of the coordinator.
type Config struct {
	Hosts    *hosts.Table
	Identity string // in hex; another's backups cannot be read, and are left in case its key is found
	Key      []byte
	Boot     string      // names the coordinator's machine, as the start of a host's Site.Machine would
	Busy     func() bool // the fleet is stopping, paused or resuming
}

// A Keeper is safe for concurrent use.
type Keeper struct {
	config  Config
	seal    cipher.AEAD
	pace    *rate.Limiter
	wake    notify.Signal
	changed notify.Signal // a backup has been read, or a round has ended

	mu       sync.Mutex // only the hosts' is taken under it
	holders  map[*hosts.Link]*holder
	sorted   []*holder       // replaced, never edited
	outdated <-chan struct{} // once those two are
	known    map[string]bool // by name: the coordinator has had what is in it
	asked    uint64          // counts calls of Flush
	served   map[*Kind]uint64
}

// A holder is a host in one session. The Keeper guards it.
type holder struct {
	*hosts.Link
	names   map[string]bool
	rests   map[string]time.Time // by name, or for all under ""
	leaving bool
}

// New returns a keeper, which does nothing for a kind until Run.
func New(config Config) (*Keeper, error) {
	block, err := aes.NewCipher(config.Key)
	if err != nil {
		return nil, err
	}
	k := &Keeper{
		config: config, pace: rate.NewLimiter(bytesPerSecond, hostapi.BackupPartBytes),
		holders: map[*hosts.Link]*holder{}, known: map[string]bool{}, served: map[*Kind]uint64{},
	}
	k.seal, err = cipher.NewGCMWithRandomNonce(block)
	return k, err
}

func (k *Keeper) locked(do func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	do()
}

func (k *Keeper) nameOf(kind *Kind, key string) string {
	sum := sha256.Sum256([]byte(key))
	return fmt.Sprintf("%s-%s-%x", k.config.Identity, kind.Name, sum[:16])
}

// all returns the hosts, the best for a backup first: on another machine, and then the oldest. It needs k.mu.
func (k *Keeper) all() []*holder {
	if k.outdated != nil {
		select {
		case <-k.outdated:
		default:
			return k.sorted
		}
	}
	k.outdated = k.config.Hosts.Next()
	var all []*holder
	current := make(map[*hosts.Link]*holder, len(k.holders))
	for _, link := range k.config.Hosts.Latest() {
		h := k.holders[link]
		if h == nil {
			h = &holder{Link: link, names: map[string]bool{}, rests: map[string]time.Time{}}
			for _, name := range link.Backups {
				h.names[name] = true
			}
		}
		current[link], all = h, append(all, h)
	}
	k.holders, k.sorted = current, all
	slices.SortFunc(all, func(a, b *holder) int {
		return cmp.Or(cmp.Compare(k.nearness(a), k.nearness(b)), cmp.Compare(a.ID, b.ID))
	})
	return all
}

// nearness is 1 for a host that may share the coordinator's disk.
func (k *Keeper) nearness(h *holder) int {
	if strings.HasPrefix(h.Site.Machine, k.config.Boot+" ") {
		return 1
	}
	return 0
}

// held returns a host's backups of a kind, under this identity. It needs k.mu.
func (k *Keeper) held(h *holder, kind *Kind) (names []string) {
	for name := range h.names {
		if strings.HasPrefix(name, k.config.Identity+"-"+kind.Name) {
			names = append(names, name)
		}
	}
	return names
}

// isNews reports whether a backup may have something that the coordinator lacks. It needs k.mu.
func (k *Keeper) isNews(name string) bool { return !k.known[name] }

func (h *holder) mayCall(about string) bool {
	return h.Ctx.Err() == nil && time.Now().After(h.rests[""]) && time.Now().After(h.rests[about])
}

// Unread names the hosts whose backups of a kind may have something that the coordinator lacks.
func (k *Keeper) Unread(kind *Kind) []string {
	return k.unread(kind, func(*holder, string) bool { return true })
}

func (k *Keeper) unread(kind *Kind, match func(*holder, string) bool) (names []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, h := range k.all() {
		if slices.ContainsFunc(k.held(h, kind), func(name string) bool { return k.isNews(name) && match(h, name) }) {
			names = append(names, h.Name)
		}
	}
	return names
}

// AwaitRead waits until Unread is empty.
func (k *Keeper) AwaitRead(ctx context.Context, kind *Kind) error {
	return k.await(ctx, func() bool { return len(k.Unread(kind)) == 0 })
}

// AwaitReadable is AwaitRead, but for the backups that cannot be had now.
func (k *Keeper) AwaitReadable(ctx context.Context, kind *Kind) error {
	return k.await(ctx, func() bool { return len(k.unread(kind, (*holder).mayCall)) == 0 || !allows(kind.MayRestore) })
}

func (k *Keeper) await(ctx context.Context, done func() bool) error {
	if done() {
		return nil
	}
	k.wake.Broadcast()
	return k.changed.Until(ctx, done)
}

func allows(condition func() bool) bool { return condition == nil || condition() }

// HolderOf names a host that has the backup of an item, if one has.
func (k *Keeper) HolderOf(kind *Kind, key string) string {
	k.mu.Lock()
	defer k.mu.Unlock()
	name := k.nameOf(kind, key)
	for _, h := range k.all() {
		if h.names[name] {
			return h.Name
		}
	}
	return ""
}

// Leaving says that a host's backups no longer count.
func (k *Keeper) Leaving(link *hosts.Link) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.all(); k.holders[link] != nil {
		k.holders[link].leaving = true
	}
}

// IsLeaving reports whether Leaving was called.
func (k *Keeper) IsLeaving(link *hosts.Link) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.holders[link] != nil && k.holders[link].leaving
}

// Flush waits until the items that some kinds have now are with a host, as far as one takes them. It does not wait out a pause.
func (k *Keeper) Flush(ctx context.Context, kinds ...*Kind) {
	var mine uint64
	k.locked(func() { k.asked++; mine = k.asked })
	_ = k.await(ctx, func() (done bool) { // the rounds go on
		busy := k.config.Busy()
		k.locked(func() {
			done = !slices.ContainsFunc(kinds, func(kind *Kind) bool { return k.served[kind] < mine && (kind.Small || !busy) })
		})
		return done
	})
}

// Run looks after one kind until ctx ends.
func (k *Keeper) Run(ctx context.Context, kind *Kind) {
	tick := time.NewTicker(roundPeriod)
	defer tick.Stop()
	for ctx.Err() == nil {
		woken := k.wake.Next()
		var asked uint64
		k.locked(func() { asked = k.asked })
		k.round(ctx, kind)
		k.locked(func() { k.served[kind] = asked })
		k.changed.Broadcast()
		select {
		case <-woken:
		case <-tick.C:
		case <-ctx.Done():
		}
	}
}
