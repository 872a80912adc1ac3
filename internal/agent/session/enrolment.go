package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/endpoint"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

const enrolmentKey = "enrolment"

var enrolments = store.Table[Enrolment]("enrolment")

// An Enrolment is what the coordinator made of this host. With it, a restarted
// agent rejoins the clock protocol at once.
type Enrolment struct {
	Coordinator rpc.Fingerprint `json:"coordinator"`
	ID          int             `json:"id"`
	Name        string          `json:"name"`
	Key         [32]byte        `json:"key"`
	Port        uint16          `json:"port"`
	Site        hostapi.Site    `json:"site,omitzero"`
	// The coordinator's address in the ticket, and the IP address of the one that last led, so that a restart needs no name server.
	Address string         `json:"address,omitempty"`
	Reached netip.AddrPort `json:"reached,omitzero"`
	// Commit is a recent one of the coordinator's. Hits and counts are committed with no change of the orders.
	Commit hostapi.Commit `json:"commit,omitzero"`
}

// An enrolmentCopy is the enrolment in use, which is on disk too. If the disk has failed, it is in the run
// folder instead: an agent that began with an earlier id or key would only have to restart again.
type enrolmentCopy struct {
	db   *store.DB
	dir  members.RunDir
	site hostapi.Site // of this agent

	mu              sync.Mutex // taken before the disk's
	current, posted Enrolment
	hasFailed       atomic.Bool // some write has, and so the next edit writes again
	writes          int         // that have been posted

	filing     sync.Mutex // guards the run folder's file too
	lastResult int        // the latest write that has ended
}

func openEnrolment(db *store.DB, h home.Home) (*enrolmentCopy, error) {
	stored, err := enrolments.Load(db, enrolmentKey)
	boot, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	container, containerErr := os.Readlink("/proc/self/ns/pid")
	dir, folder, folderErr := members.RunDirOf(h)
	site := hostapi.Site{Machine: strings.TrimSpace(string(boot)) + " " + container, Home: folder}
	e := &enrolmentCopy{db: db, dir: dir, site: site, current: stored, posted: stored}
	var unstored Enrolment
	if members.ReadJSON(dir.EnrolmentFile(), &unstored) == nil {
		e.current = unstored
		e.hasFailed.Store(true)
	}
	return e, cmp.Or(err, bootErr, containerErr, folderErr)
}

func (e *enrolmentCopy) get() Enrolment {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.current
}

func (e *enrolmentCopy) edit(change func(*Enrolment)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if change(&e.current); e.current != e.posted || e.hasFailed.Swap(false) {
		posted := e.current
		e.posted = posted
		e.writes++
		write := e.writes
		e.db.UpdateBriefly(func(tx *store.Tx) { enrolments.Put(tx, enrolmentKey, posted) }, func(err error) {
			e.hasFailed.CompareAndSwap(false, err != nil)
			e.fileIfRefused(write, posted, err)
		})
	}
}

// fileIfRefused takes the result of a write. Results may come out of order.
func (e *enrolmentCopy) fileIfRefused(write int, posted Enrolment, err error) {
	e.filing.Lock()
	defer e.filing.Unlock()
	if write < e.lastResult {
		return
	}
	e.lastResult = write
	if err == nil || members.WriteJSON(e.dir.EnrolmentFile(), posted) != nil {
		_ = os.Remove(e.dir.EnrolmentFile()) // an old copy would win over the disk's
	}
}

// findCoordinator looks up the ticket's address, unless it has been reached before.
func (e *enrolmentCopy) findCoordinator(t ticket.Ticket) (err error) {
	if e.current.Address == t.Address {
		return nil
	}
	for _, address := range t.Addresses() {
		e.current.Reached, err = endpoint.Resolve(address)
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf("cannot find the coordinator that the ticket names: %w", err)
}

// loadTicket returns the ticket that was given, or else the one that last worked.
func loadTicket(config Config) (ticket.Ticket, error) {
	if config.Join != "" {
		return ticket.Parse(config.Join)
	}
	text, err := os.ReadFile(config.Home.HostTicket())
	if errors.Is(err, fs.ErrNotExist) {
		return ticket.Ticket{}, fmt.Errorf("%s has not joined a fleet; add --join with a ticket from `lull invite --host`", config.Home)
	}
	if err != nil {
		return ticket.Ticket{}, err
	}
	stored, err := ticket.Parse(string(text))
	if err != nil {
		err = fmt.Errorf("%s is damaged; add --join with a ticket from `lull invite --host`", config.Home.HostTicket())
	}
	return stored, err
}

// storeTicket keeps a ticket that has worked. With a full disk, the agent goes on without.
func (s *Session) storeTicket() {
	if stored, _ := loadTicket(Config{Home: s.config.Home}); stored != s.ticket {
		if err := statefile.Write(s.config.Home.HostTicket(), []byte(s.ticket.String()+"\n")); err != nil {
			slog.Error("cannot store the ticket, so the next `lull agent` needs --join", "error", err)
		}
	}
}

// commitSavePeriod keeps a busy coordinator from costing every host a write for each of its own.
const commitSavePeriod = 10 * time.Second

// followCommits remembers the coordinator's latest commit until the session ends.
func (s *Session) followCommits(ctx context.Context, client *rpc.Client) {
	latest := s.Enrolment().Commit
	save := func() { s.enrolment.edit(func(e *Enrolment) { e.Commit = latest }) }
	defer save()
	for saved := time.Now(); ; {
		commit, err := hostapi.AwaitCommit.Call(ctx, client, latest)
		if err != nil {
			return
		}
		latest = commit
		if time.Since(saved) > commitSavePeriod {
			saved = time.Now()
			save()
		}
	}
}

// SetKey notes that the fleet's key has changed.
func (s *Session) SetKey(key [32]byte) { s.enrolment.edit(func(e *Enrolment) { e.Key = key }) }

// Enrolment returns the host's, as it is now.
func (s *Session) Enrolment() Enrolment { return s.enrolment.get() }

// Machine names this boot of the machine, or the container on it.
func (s *Session) Machine() string { return s.enrolment.site.Machine }

// Place returns the id that the ticket's coordinator last gave the host, and the fleet's key. Both are zero if it has given none.
func (s *Session) Place() (id int, key [32]byte) {
	if enrolled := s.Enrolment(); enrolled.Coordinator == s.ticket.Coordinator {
		return enrolled.ID, enrolled.Key
	}
	return 0, key
}

// IsCurrent reports whether the agent may use its id before it has joined. A copy of another host's disk must not.
func (s *Session) IsCurrent() bool {
	id, _ := s.Place()
	return id != 0 && cmp.Or(s.Enrolment().Site, s.enrolment.site) == s.enrolment.site
}

// ThisBoot leaves out what it cannot read. Many containers have no machine id.
func ThisBoot() hostapi.Boot {
	machine, _ := os.ReadFile("/etc/machine-id")
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return hostapi.Boot{Machine: strings.TrimSpace(string(machine)), ID: strings.TrimSpace(string(boot))}
}
