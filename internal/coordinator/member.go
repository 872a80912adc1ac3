package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/endpoint"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/blobs"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/replica"
	"lull.example/lull/internal/coordinator/restore"
	"lull.example/lull/internal/front/web"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/migrate"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/ticket"
)

// A member is what a coordinator's process has whether it leads or not.
type member struct {
	*replica.Member
	config    Config
	port      endpoint.Endpoint
	address   string // where others reach it
	issuer    *ticket.Issuer
	front     front
	mirror    *blobs.Mirror
	segments  *segment.Store
	toSelf    *rpc.Client                  // as another coordinator would call it
	floor     atomic.Pointer[floor.Floor]  // the present term's
	hosts     atomic.Pointer[hosts.Table]  // likewise
	keepDoubt atomic.Pointer[func() error] // likewise
	inPause   atomic.Int32                 // commands that began in a pause, and are under way
	mayBeOld  bool                         // the disk, as far as the next term knows
	outdated  atomic.Pointer[string]       // why the disk is old, from the term that has found that out
}

// Run serves until ctx ends. If a file turns out to be damaged, it starts afresh on the same port.
func Run(ctx context.Context, config Config) error {
	proc.CalmMonitor()
	proc.CollectSeldom(32 << 20)
	join, err := joinTicket(config)
	if err != nil {
		return err
	}
	err = config.Home.Create()
	if err != nil {
		return err
	}
	err = rewind(ctx, config, join)
	if err != nil {
		return err
	}
	for {
		err := runMember(ctx, config, join)
		if ctx.Err() != nil {
			if config.Restore != "" {
				restore.NoteShutdown(config.Home)
			}
			return nil
		}
		if !errors.Is(err, replica.ErrReopen) && !errors.Is(err, store.ErrDamaged) {
			return err
		}
	}
}

func openState(h home.Home) (*store.DB, error) {
	db, err := store.Open(h.CoordinatorDB(), hits.Migration)
	if errors.Is(err, store.ErrInUse) {
		return nil, fmt.Errorf("a coordinator already runs in %s; stop it, or set %s to another folder", h, home.Variable)
	}
	if err == nil {
		if err = migrate.Era(db); err != nil {
			return nil, errors.Join(err, db.Close())
		}
	}
	return db, err
}

func runMember(ctx context.Context, config Config, join *ticket.Ticket) error {
	db, err := openState(config.Home)
	if err != nil {
		return err
	}
	defer db.Close()
	if config.Restore == "" {
		restore.NotePlainStart(config.Home, db, join != nil)
	}
	m := &member{config: config, segments: segment.Open(config.Home.Segments(), math.MaxInt64/1024)}
	m.port, err = listen(db, config.Listen, config.Home)
	if err != nil {
		return err
	}
	defer m.port.Close()
	err = m.open(ctx, db, join)
	if err != nil {
		return err
	}

	m.mirror = &blobs.Mirror{Home: string(config.Home), Member: m.Member, SnapshotLife: config.Snapshots.LifeOrDefault()}

	defer m.toSelf.Close()
	var background sync.WaitGroup
	defer background.Wait()
	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	ctx, fail := context.WithCancel(ctx)
	defer fail()
	var serveErr error
	background.Go(func() {
		defer fail()
		identity := m.issuer.Identity
		identity.Public = config.Certificate
		serveErr = rpc.Serve(serving, m.port.Calls, identity, m.routes())
	})
	background.Go(func() { m.rememberCoordinators(serving) })
	background.Go(func() { m.rememberRevocations(serving) })
	background.Go(func() { m.mirror.Run(serving) })
	background.Go(func() { m.segments.Scrub(serving) })
	slog.Info("coordinator listening", "address", m.address)
	err = m.Run(ctx, func(term *replica.Term) error { return m.serveTerm(ctx, term) })
	stopServing()
	background.Wait()
	return cmp.Or(err, serveErr)
}

// open finds the member's key and its place among the coordinators, and logs its home in.
func (m *member) open(ctx context.Context, db *store.DB, join *ticket.Ticket) (err error) {
	h := m.config.Home
	local, public := m.port.Address().String(), m.port.Address().String()
	if m.port.Address().Addr().IsUnspecified() {
		number := strconv.Itoa(int(m.port.Address().Port()))
		local, public = net.JoinHostPort("127.0.0.1", number), net.JoinHostPort(endpoint.PublicHost(ctx), number)
	}
	m.address = cmp.Or(m.config.Advertise, public)
	_, err = os.Stat(h.Identity())
	m.mayBeOld = err == nil
	_, logErr := os.Stat(h.CoordinatorLog())
	var seeds []string
	var founds bool
	switch {
	case join != nil:
		seeds, err = m.obtainKey(ctx, *join)
	case err == nil:
	case logErr == nil:
		err = fmt.Errorf("%s is missing, and this is one of several coordinators; add --join with a ticket from `lull invite --coordinator`", h.Identity())
	default:
		founds, err = true, restore.Found(db, m.config.FoundThree)
	}
	if err != nil {
		return err
	}
	m.issuer, err = ticket.OpenIssuer(h.Identity())
	if err == nil && founds {
		err = restore.NoteFirstKey(db, access.KeyName(m.issuer))
	}
	if err != nil {
		return err
	}
	if isOfThree, _ := store.Read(db, replica.IsFoundedAsThree); m.config.FoundThree && join == nil && !isOfThree {
		return fmt.Errorf("%s already has a fleet, which was not founded as three; start it without --found-three, and add the others with --join", h)
	}
	if join != nil && join.Coordinator != m.issuer.Identity.Fingerprint {
		return fmt.Errorf("%s is the home of another fleet's coordinator than the ticket's; set %s to an empty folder", h, home.Variable)
	}
	err = h.Login(m.issuer.Issue(local, ticket.Claim{User: api.User{Name: access.Administrator, Role: api.RoleAdmin}}))
	if err != nil {
		return err
	}
	peer := m.issuer.Issue("", access.Coordinator)
	m.toSelf = rpc.NewClient(local, peer.Coordinator, peer.Secret)
	m.Member, err = replica.Open(replica.Config{
		State: db, LogPath: h.CoordinatorLog(), Address: m.address, Seeds: seeds,
		Dial:          func(address string) *rpc.Client { return rpc.NewClient(address, peer.Coordinator, peer.Secret) },
		Guard:         access.CoordinatorsOnly(m.issuer),
		Unanswered:    m.hail,
		CheckRoom:     m.checkRoom,
		Hosts:         m.countHosts,
		IsPaused:      m.needsTerm,
		BeforeCompany: m.beforeCompany,
	})
	m.front.member, m.front.isIssued, m.front.toLeader = m.Member, m.isIssued, rpc.NewTransport(peer.Coordinator)
	return err
}

func (m *member) isIssued(secret string) bool {
	_, ok := m.issuer.Verify(secret)
	return ok
}

// routes has the calls that any member answers, and passes all others to the term's.
func (m *member) routes() http.Handler {
	mux := http.NewServeMux()
	web.Register(mux)
	m.Register(mux)
	m.mirror.Register(mux, m.Guard)
	m.segments.Handle(mux, access.CoordinatorsOnly(m.issuer), m.guardSegments)
	getKey.Handle(mux, maxRequestBytes, m.Guard, func(context.Context, api.None) ([]byte, error) { return m.issuer.KeyFile(), nil })
	rpc.ServeLead(mux, m.isIssued, &m.Changed, m.front.lead)
	mux.Handle("POST /api/", &m.front)
	mux.Handle("GET /metrics", &m.front)
	return http.NewCrossOriginProtection().Handler(mux)
}

// rememberCoordinators lets commands in this home find the leader while this member is down.
func (m *member) rememberCoordinators(ctx context.Context) {
	var last []string
	_ = m.Applied.Until(ctx, func() bool {
		if now := m.Addresses(); len(now) > 1 && !slices.Equal(now, last) {
			m.config.Home.RememberCoordinators(m.issuer.Identity.Fingerprint, now)
			last = now
		}
		return false
	})
}

// rememberRevocations copies them to the key's file as a follower applies them, so that no older database in this home admits their tickets.
func (m *member) rememberRevocations(ctx context.Context) {
	for ; ctx.Err() == nil; notify.Sleep(ctx, housekeepingPeriod) {
		applied := m.Applied.Next()
		if m.Leader() != m.address { // or else its term does
			var counts map[string]int
			_ = m.View(func(tx *store.Tx) { counts = intents.Stored(tx).Revocations }) // the disk reports its own trouble
			_ = m.issuer.AddRevocations(counts)                                        // or else after the next change
		}
		select {
		case <-applied:
		case <-ctx.Done():
		}
	}
}

// noteCommand counts a command that may end a pause, until its reply has been written.
func (m *member) noteCommand(ctx context.Context) {
	if m.isPaused() {
		m.inPause.Add(1)
		context.AfterFunc(ctx, func() { m.inPause.Add(-1) })
	}
}

// needsTerm reports whether the end of the term would end a pause, or fail the command that has ended one.
func (m *member) needsTerm() bool { return m.isPaused() || m.inPause.Load() > 0 }

func (m *member) isPaused() bool {
	present := m.floor.Load()
	return present != nil && present.State().State != api.Running
}

// beforeCompany lets the term store what it doubts, before a second coordinator ends it.
func (m *member) beforeCompany() error {
	keep := m.keepDoubt.Load()
	if keep == nil {
		return rpc.Errorf(rpc.Unavailable, "the coordinator is starting")
	}
	return (*keep)()
}

// checkRoom fails while no snapshot would fit.
func (m *member) checkRoom() error {
	folder := m.config.Home.Snapshots()
	if _, err := os.Stat(folder); err != nil { // it is made with its first file
		folder = string(m.config.Home)
	}
	return statefile.CheckRoom(folder, 0, "snapshots")
}

func (m *member) countHosts() int {
	present := m.hosts.Load()
	if present == nil {
		return 0
	}
	return len(slices.DeleteFunc(present.Connected(), (*hosts.Link).IsSilent))
}
