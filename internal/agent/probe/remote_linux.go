package probe

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/rpc"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/clock"
)

// The watchdog answers the probes, so that a crash or a hang of the agent fails none.

const keeperName = "Probes"

// A Keeper answers probes for one agent after another.
type Keeper struct {
	ctx      context.Context
	releases sync.Map // by Request.key, what Set.Answer returned for each living service
}

// NewKeeper returns one that lasts until ctx ends.
func NewKeeper(ctx context.Context) *Keeper { return &Keeper{ctx: ctx} }

// Serve takes an agent's calls until that agent ends.
func (k *Keeper) Serve(agent io.ReadWriteCloser) {
	server := rpc.NewServer()
	_ = server.RegisterName(keeperName, keeperCalls{k}) // its methods are as rpc wants them
	server.ServeConn(agent)
}

// A Request describes one service's probes.
type Request struct {
	Service proc.ID
	Probes  []string
	Page    string // the path of its clock
	Dir     string // for the last answers
	Runs    bool   // or else it counts as paused, until a request says otherwise
}

// key tells apart the runs of a process that execs `lull run` again.
func (r Request) key() string { return fmt.Sprint(r.Service.Pid, r.Service.Start, r.Probes) }

type keeperCalls struct{ k *Keeper }

// Answer fails with an error, unless the cause is that a port is taken. It then gives the cause in taken.
func (c keeperCalls) Answer(r Request, taken *string) error {
	if r.Probes = r.withoutEarlierPorts(); len(r.Probes) == 0 {
		return nil
	}
	release, isKnown := c.k.releases.Load(r.key())
	if isKnown {
		if r.Runs {
			release.(func())()
		}
		return nil
	}
	err := c.k.add(r)
	if errors.Is(err, syscall.EADDRINUSE) {
		*taken, err = err.Error(), nil
	}
	return err
}

func (k *Keeper) add(r Request) error {
	page, err := os.Open(r.Page) // it stays readable if it is removed
	if err != nil {
		return err
	}
	path := proc.Path(os.Getpid(), fmt.Sprint("fd/", page.Fd()))
	set, release := NewSet(k.ctx, r.Dir, func() bool { return clock.IsStill(path) }), func() {}
	if r.Runs {
		set.Adopt(r.Service, r.Probes, func(err error) { slog.Warn("a service's probe is failing", "pid", r.Service.Pid, "error", err) })
	} else if release, err = set.Answer(r.Service, r.Probes); err != nil {
		return errors.Join(err, page.Close())
	}
	k.releases.Store(r.key(), release)
	if err := remember(r); err != nil {
		slog.Warn("a service's probes may not outlive this agent", "pid", r.Service.Pid, "error", err)
	}
	forget := func() {
		if !r.Service.Alive() {
			_ = os.Remove(probesFile(r.Dir, r.Service)) // or else it goes with the folder
		}
		k.releases.Delete(r.key())
		_ = page.Close()
	}
	if err = proc.Watch(k.ctx, r.Service, forget); err != nil {
		forget()
	}
	return err
}

// A Client is an agent's way to its Keeper. It is safe for concurrent use.
type Client struct {
	calls  *rpc.Client
	isUsed atomic.Bool
}

// NewClient takes the other end of what Keeper.Serve is given.
func NewClient(keeper io.ReadWriteCloser) *Client { return &Client{calls: rpc.NewClient(keeper)} }

// Answer has a service's probes answered, or says why they cannot be. A port that is taken is tried for as long as isPatient says.
func (c *Client) Answer(r Request, isPatient func() bool) error {
	for len(r.Probes) > 0 {
		c.isUsed.Store(true)
		var taken string
		if err := c.calls.Call(keeperName+".Answer", r, &taken); err != nil || taken == "" {
			return err
		}
		if !isPatient() {
			return errors.New(taken)
		}
	}
	return nil
}

// IsUsed reports whether the Keeper has been given any probe.
func (c *Client) IsUsed() bool { return c.isUsed.Load() }
