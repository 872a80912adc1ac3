// Package coordinator is the fleet's one meeting point. It keeps the breakpoints
// and the hits, decides who holds the pause, joins the agents' parts of a stack,
// and serves the API. Losing it only ends a pause: the agents keep a copy of
// what matters, and give it back when it returns.
package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/endpoint"
	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/coordinator/counts"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/ticket"
)

const (
	defaultAddress         = "127.0.0.1:7411"
	defaultHoldLimit       = 15 * time.Minute
	defaultTightestTimeout = 100 * time.Millisecond
	// housekeepingPeriod is how often holds, sessions and breakpoints are checked for expiry.
	housekeepingPeriod = 250 * time.Millisecond
	ballastBytes       = 16 << 20
)

var (
	addressTable = store.Table[string]("address")
	epochTable   = store.Table[uint64]("epoch")
)

// Config says how to run a coordinator. Only Home is required.
type Config struct {
	Home      home.Home
	Listen    string // by default, where it listened last, or a port on loopback
	Advertise string // where others reach it, if not at Listen
	// TightestTimeout is the fleet's shortest election timeout, which sets how far clocks may differ.
	TightestTimeout time.Duration
	HoldLimit       time.Duration // how long a hold lasts unless it is extended
	// Reader, if it is set, has the arguments with which this program runs a reader beside the coordinator.
	Reader []string
}

type coordinator struct {
	ctx        context.Context // ends at shutdown
	address    string
	everywhere bool // it listens on every interface
	issuer     *ticket.Issuer
	db         *store.DB
	orders     *orderBook
	hosts      *hostTable
	hits       *hits.Store
	readers    *readers.Pool
	plans      memo.Cache[hostapi.Plan]
	clock      *pacer.Coordinator
	fresh      freshStacks
	roots      memo.Cache[image.Roots] // by build
	counts     *counts.Counts
	floor      *floor.Floor
	sessions   sessions
	metrics    *metrics
	recoveries recoveries
	graceEnds  time.Time  // of recoveryGrace, if it started with a key and no host
	naming     sync.Mutex // from taking a name until its session has begun; taken before enrolling
	enrolling  sync.Mutex // orders changes of the roster
	demand     demand
	refusals   rate.Sometimes // logs hosts of another version
	warned     sync.Map       // users who were told what will notice a pause
}

// Run serves until ctx ends. If its file turns out to be damaged, it starts afresh on the same port.
func Run(ctx context.Context, config Config) error {
	if err := config.Home.Create(); err != nil {
		return err
	}
	for {
		if err := serve(ctx, config); !errors.Is(err, store.ErrDamaged) || ctx.Err() != nil {
			return err
		}
	}
}

func serve(ctx context.Context, config Config) (err error) {
	db, err := store.Open(config.Home.CoordinatorDB(), hits.Migration)
	if errors.Is(err, store.ErrInUse) {
		return fmt.Errorf("a coordinator already runs in %s; stop it, or set %s to another folder", config.Home, home.Variable)
	}
	if err != nil {
		return err
	}
	defer db.Close()
	ctx, end := context.WithCancel(ctx)
	defer end()
	go func() {
		_ = notify.Await(ctx, db.Damaged())
		end()
	}()
	defer func() {
		if db.IsDamaged() {
			err = store.ErrDamaged
		}
	}()
	port, err := listen(db, config.Listen, config.Home)
	if err != nil {
		return err
	}
	defer port.Close()

	// The heap is small and stacks pass through it, so the collector would run for
	// every few of them. This is never touched, and only spaces the collections out.
	defer runtime.KeepAlive(make([]byte, ballastBytes))

	_, keyErr := os.Stat(config.Home.Identity())
	c := &coordinator{ctx: ctx, db: db, hosts: newHostTable(), hits: hits.New(db)}

	c.readers = readers.New(ctx, builds.Open(config.Home.Builds()))
	c.recoveries.begin()
	c.refusals.Interval = refusalLogPeriod
	if err := c.open(config, port); err != nil {
		return err
	}
	defer c.clock.Close()
	if keyErr == nil && len(c.orders.get().Roster.ByID) == 0 {
		c.graceEnds = time.Now().Add(recoveryGrace)
	}

	var background sync.WaitGroup
	defer background.Wait()
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	background.Go(func() { c.recover(running, keyErr == nil) })
	background.Go(func() { c.followClock(running) })
	background.Go(func() { c.keepHouse(running) })
	background.Go(func() { c.briefReaders(running) })
	if config.Reader != nil {
		background.Go(func() { readers.KeepChild(running, config.Home, config.Reader) })
	}
	context.AfterFunc(ctx, func() {
		c.resumeForShutdown()
		stop()
	})
	slog.Info("coordinator listening", "address", c.address)
	return rpc.Serve(running, port.Calls, c.issuer.Identity, c.routes())
}

// listen opens the port. Tickets name it, so unless the wish does, it stays the same from run to run.
func listen(db *store.DB, wish string, h home.Home) (port endpoint.Endpoint, err error) {
	if wish != "" && !strings.HasSuffix(wish, ":0") {
		return endpoint.Listen(wish)
	}
	key := cmp.Or(wish, "default")
	last, err := addressTable.Load(db, key)
	if err != nil {
		return port, err
	}
	known := last != ""
	if !known {
		last = addressInLogin(h, wish)
	}
	port, err = endpoint.Listen(cmp.Or(last, wish, defaultAddress))
	if (!known || wish != "") && errors.Is(err, syscall.EADDRINUSE) {
		port, err = endpoint.Listen(cmp.Or(wish, "127.0.0.1:0"))
	}
	if err != nil {
		return port, err
	}
	if !known || last != port.Address().String() {
		_ = addressTable.Save(db, key, port.Address().String()) // the disk reports its own trouble
	}
	return port, nil
}

// addressInLogin recalls the last port for a coordinator that has lost its file.
func addressInLogin(h home.Home, wish string) string {
	login, err := h.Ticket()
	if _, keyErr := os.Stat(h.Identity()); err != nil || keyErr != nil {
		return ""
	}
	host, _, _ := net.SplitHostPort(cmp.Or(wish, defaultAddress))
	_, port, _ := net.SplitHostPort(login.Address)
	return net.JoinHostPort(host, port)
}

func (c *coordinator) open(config Config, port endpoint.Endpoint) (err error) {
	if c.issuer, err = ticket.OpenIssuer(config.Home.Identity()); err != nil {
		return err
	}
	if c.orders, err = openOrderBook(c.db, c.ownFleet()); err != nil {
		return err
	}
	c.recallRevocations()
	local, public := port.Address().String(), port.Address().String()
	if port.Address().Addr().IsUnspecified() {
		number := strconv.Itoa(int(port.Address().Port()))
		local, public = net.JoinHostPort("127.0.0.1", number), net.JoinHostPort(endpoint.PublicHost(c.ctx), number)
	}
	c.address = cmp.Or(config.Advertise, public)
	c.everywhere = port.Address().Addr().IsUnspecified()
	if err := config.Home.Login(c.issuer.Issue(local, ticket.Claim{User: api.User{Name: administrator, Role: api.RoleAdmin}})); err != nil {
		return err
	}
	if err := c.startClock(port, cmp.Or(config.TightestTimeout, defaultTightestTimeout)); err != nil {
		return err
	}
	c.floor = floor.New(c.clock, cmp.Or(config.HoldLimit, defaultHoldLimit), c.auditAnyway)
	c.counts, c.metrics = c.openCounts(), newMetrics(c)
	return nil
}

func (c *coordinator) keepHouse(ctx context.Context) {
	_ = c.recoveries.await(ctx) // the loop sees the end of ctx
	for ctx.Err() == nil {
		c.expireHolds(ctx)
		c.expireSessions(ctx)
		c.expireBreakpoints()
		c.clearFinished()
		c.orders.retry()
		notify.Sleep(ctx, housekeepingPeriod)
	}
}
