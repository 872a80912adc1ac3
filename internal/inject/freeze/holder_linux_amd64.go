package freeze

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"os/signal"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/clock"
)

// The kernel lets a thread go when its tracer dies. So an agent's stops are kept by a
// process of their own, the holder, which keeps a pause for the next agent if this one ends.

// HolderCommand is the argument with which this program must call Hold, with the argument that follows.
const HolderCommand = "freezer"

// orphanPoll is how soon a holder finds that the clock goes on without an agent that knows of its stops.
const orphanPoll = 5 * time.Millisecond

// holderAddress is where the holder for a clock page listens. Its number changes with the calls.
func holderAddress(page string) *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: fmt.Sprintf("@lull-freezer-2-%x", sha256.Sum256([]byte(page)))}
}

// A holder serves one agent after another.
type holder struct {
	freezer *Freezer
	page    string

	mu        sync.Mutex // held while inherited processes thaw
	paused    bool       // all was frozen for a pause, and it has not ended
	inherited []int      // frozen for an earlier agent, and not yet for this one
	agents    int        // how many have gone
	guarding  bool       // guardHold is running
	loose     []int      // frozen for the agent, and not for a pause
}

// Hold serves the agent at the other end of a socket, and then any that comes while its pause lasts.
func Hold(socket *os.File, page string) error {
	agent, err := net.FileConn(socket)
	if err != nil {
		return errors.New("this command is only for an agent to run")
	}
	_ = socket.Close()
	signal.Ignore(unix.SIGTERM, unix.SIGINT, unix.SIGHUP) // an agent that is told to stop still needs it
	proc.WakePromptly()
	successors, err := net.ListenUnix("unix", holderAddress(page))
	if err == nil {
		defer func() { _ = successors.Close() }() // after the thaw, so that the next holder finds nothing traced
	}
	h := &holder{freezer: New(), page: page}
	defer h.freezer.Close()
	for agent != nil {
		h.serve(agent.(*net.UnixConn))
		if successors == nil {
			break
		}
		h.inherit()
		agent = h.awaitAgent(successors)
	}
	return nil
}

func (h *holder) serve(agent *net.UnixConn) {
	pid, err := ownPeer(agent)
	if err != nil {
		_ = agent.Close()
		return
	}
	proc.SetPartner(pid)
	ctx, gone := context.WithCancel(context.Background())
	lapse := h.watchForLapse(ctx, pid)
	defer lapse.Stop()
	server := rpc.NewServer()
	_ = server.RegisterName(serviceName, &service{holder: h, ctx: ctx, lapse: lapse}) // its methods are as rpc wants them
	server.ServeConn(watchedConn{agent, gone})
}

// inherit keeps what a pause has frozen, until the hold that its agent left has run out, or the clock goes on.
func (h *holder) inherit() {
	h.mu.Lock()
	defer h.mu.Unlock()
	until, held := clock.HeldUntil(h.page)
	if h.agents++; !h.paused || !held {
		h.inherited = nil
		return
	}
	h.inherited = h.freezer.renew()
	go h.watchClock(h.agents, until)
}

func (h *holder) watchClock(agents int, until time.Time) {
	for watching := true; watching; time.Sleep(orphanPoll) {
		_, held := clock.HeldUntil(h.page)
		h.mu.Lock()
		if watching = h.agents == agents && len(h.inherited) > 0; watching && (!held || time.Now().After(until)) {
			h.thawInherited()
		}
		h.mu.Unlock()
	}
}

// thawInherited needs h.mu.
func (h *holder) thawInherited() {
	h.freezer.Thaw(h.inherited...)
	h.inherited = nil
}

// awaitAgent returns nil once there is nothing to keep for one.
func (h *holder) awaitAgent(successors *net.UnixListener) net.Conn {
	for {
		h.mu.Lock()
		keeping := len(h.inherited) > 0
		h.mu.Unlock()
		if !keeping {
			return nil
		}
		_ = successors.SetDeadline(time.Now().Add(orphanPoll)) // it is open
		if agent, err := successors.AcceptUnix(); err == nil {
			if _, err := ownPeer(agent); err == nil {
				return agent
			}
			_ = agent.Close()
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			time.Sleep(orphanPoll)
		}
	}
}

// ownPeer returns the process at the other end of a socket, if that runs as our user.
func ownPeer(conn *net.UnixConn) (pid int, _ error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var peer *unix.Ucred
	failed := raw.Control(func(fd uintptr) { peer, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	if err := errors.Join(failed, err); err != nil {
		return 0, err
	}
	if int(peer.Uid) != os.Geteuid() || peer.Pid <= 0 {
		return 0, unix.EPERM
	}
	return int(peer.Pid), nil
}

// A watchedConn says when its other end has gone.
type watchedConn struct {
	net.Conn
	gone func()
}

func (c watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err != nil {
		c.gone()
	}
	return n, err
}

const serviceName = "Freezer"

// A service has the calls of one agent. Most are a Freezer's.
type service struct {
	holder  *holder
	ctx     context.Context // ends with the agent
	freezes sync.Map        // of *freezing, by serial
	lapse   *time.Timer     // see watchForLapse
}

// A Request has the arguments of most calls to a holder.
type Request struct {
	PIDs   []int
	Serial uint64 // of a Freeze
}

type freezing struct {
	ctx    context.Context
	giveUp context.CancelFunc
}

// freezing returns the same to a Freeze and its GiveUp, whichever comes first.
func (s *service) freezing(serial uint64) *freezing {
	ctx, giveUp := context.WithCancel(s.ctx)
	f, known := s.freezes.LoadOrStore(serial, &freezing{ctx, giveUp})
	if known {
		giveUp()
	}
	return f.(*freezing)
}

func (s *service) Greet(Request, *bool) error { return nil }

func (s *service) Freeze(r Request, causes *map[int]string) error {
	h, f := s.holder, s.freezing(r.Serial)
	defer s.freezes.Delete(r.Serial)
	defer f.giveUp()
	h.mu.Lock()
	h.inherited = without(h.inherited, r.PIDs)
	h.guard(r.PIDs)
	h.mu.Unlock()
	if failed, ok := errors.AsType[*Error](h.freezer.Freeze(f.ctx, r.PIDs...)); ok {
		for pid, cause := range failed.Causes {
			(*causes)[pid] = cause.Error()
		}
	}
	return nil
}

func (s *service) GiveUp(r Request, _ *bool) error {
	s.freezing(r.Serial).giveUp()
	return nil
}

func (s *service) KeepPause(Request, *bool) error {
	s.holder.mu.Lock()
	defer s.holder.mu.Unlock()
	s.holder.paused, s.holder.loose = true, nil
	s.lapse.Reset(0)
	return nil
}

func (s *service) Thaw(r Request, _ *bool) error {
	s.holder.mu.Lock()
	s.holder.loose = without(s.holder.loose, r.PIDs)
	s.holder.mu.Unlock()
	s.holder.freezer.Thaw(r.PIDs...)
	return nil
}

func (s *service) ThawAll(r Request, _ *bool) error {
	s.holder.mu.Lock()
	defer s.holder.mu.Unlock()
	s.holder.paused, s.holder.inherited, s.holder.loose = false, nil, nil
	s.holder.guard(r.PIDs)
	s.holder.freezer.ThawAll(r.PIDs...)
	return nil
}

func (s *service) EndPause(Request, *bool) error {
	s.holder.mu.Lock()
	defer s.holder.mu.Unlock()
	s.holder.paused = false
	s.holder.thawInherited()
	return nil
}

func (s *service) Rouse(r Request, _ *bool) error {
	s.holder.freezer.Rouse(r.PIDs[0])
	return nil
}

func (s *service) Threads(r Request, threads *[]Thread) (err error) {
	*threads, err = s.holder.freezer.Threads(r.PIDs[0])
	return err
}

func (s *service) Since(r Request, since *time.Time) (err error) {
	*since, err = s.holder.freezer.Since(r.PIDs[0])
	return err
}

func (s *service) Glance(r GlanceRequest, glimpse *Glimpse) (err error) {
	*glimpse, err = s.holder.freezer.Glance(r)
	return err
}
