// Package reader is `lull reader`: the process that has each build's symbols, and
// turns the bytes that agents copy into breakpoints' plans, stacks and values.
// It stores nothing and changes nothing, so one that dies loses nothing.
package reader

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/subtle"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/reader/private"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/snapshot"
)

// Config says how to run a reader. Only Home is required.
type Config struct {
	Home      home.Home // logged in as an administrator
	Listen    string    // by default a free port on every interface
	Advertise string    // where the coordinator reaches it, if not at Listen
}

// niceness lets any services on the same machine come first. In a stop they leave the cores idle.
const niceness = 10

const retryPause = 50 * time.Millisecond

type reader struct {
	secret   string
	shelf    *shelf
	agents   agents
	moments  moments
	keptIn   string // where the coordinator's snapshots are, if it has this home
	blocks   snapshot.Cache
	segments segmentFinder
	legs     sync.Map // of *inspect.Leg, by name
	copies   private.Stepper
	lists    memo.Batch[listKey, api.GoroutineList]
}

// Run serves until ctx ends, or the coordinator refuses the reader.
func Run(ctx context.Context, config Config) error {
	proc.Yield(niceness)
	coordinator, err := config.Home.AdministratorsClient()
	if err != nil {
		return err
	}
	defer coordinator.Close()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	identity, err := rpc.NewIdentity(key)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", cmp.Or(config.Listen, ":0"))
	if err != nil {
		return err
	}
	local := listener.Addr().(*net.TCPAddr)
	address := local.String()
	if local.IP.IsUnspecified() {
		address = ":" + strconv.Itoa(local.Port)
	}
	tasks, ctx := errgroup.WithContext(ctx)
	r := &reader{keptIn: config.Home.Snapshots(), secret: rand.Text(), shelf: newShelf(ctx, coordinator, config.Home)}
	request := readerapi.JoinRequest{Protocol: hostapi.Protocol, PID: os.Getpid()}
	request.Contact = readerapi.Contact{Address: cmp.Or(config.Advertise, address), Fingerprint: identity.Fingerprint, Secret: r.secret}
	tasks.Go(func() error { return rpc.Serve(ctx, listener, identity, r.routes()) })
	tasks.Go(func() error { return r.stayJoined(ctx, coordinator, request) })
	tasks.Go(func() error { return feedWatchdog(ctx, rpc.NewClient(local.String(), identity.Fingerprint, r.secret)) })
	return tasks.Wait()
}

func (r *reader) stayJoined(ctx context.Context, coordinator *rpc.Client, request readerapi.JoinRequest) error {
	var lastProblem string
	for ; ctx.Err() == nil; notify.Sleep(ctx, retryPause) {
		session, end := context.WithCancel(ctx)
		go r.followAgenda(session, coordinator)
		_, err := readerapi.Join.Call(session, coordinator, request)
		switch end(); {
		case err == nil || ctx.Err() != nil:
		case rpc.CodeOf(err) != rpc.Unavailable:
			return err
		case err.Error() != lastProblem:
			lastProblem = err.Error()
			slog.Warn("the reader is not joined to the coordinator; trying again", "error", err)
		}
	}
	return ctx.Err()
}

// followAgenda learns which builds run, and connects to agents ahead of the first hit.
func (r *reader) followAgenda(ctx context.Context, coordinator *rpc.Client) {
	for request := (readerapi.AgendaRequest{Secret: r.secret}); ; {
		agenda, err := readerapi.GetAgenda.Call(ctx, coordinator, request)
		if err != nil {
			return
		}
		request.Serial = agenda.Serial
		r.shelf.keep(agenda.Builds)
		r.agents.keepOnly(agenda.Agents)
	}
}

func (r *reader) guard(request *http.Request) (context.Context, error) {
	if offered, _ := rpc.Credentials(request); subtle.ConstantTimeCompare([]byte(offered), []byte(r.secret)) != 1 {
		return nil, rpc.Errorf(rpc.Unauthenticated, "this reader answers only its coordinator")
	}
	return request.Context(), nil
}
