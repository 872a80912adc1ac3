package launch

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/inject/sandbox"
	"lull.example/lull/internal/inject/tracee"
)

const drainPatience = time.Second

// A Process is a service that is being started.
type Process struct {
	Request
	ID proc.ID
	// Executable is a path by which the agent can open the command before it
	// runs, to load its symbols early. It is a hint: the command may be a script.
	Executable string
	// Inherited means that a member ran this program with a plain exec. It was
	// not admitted, and has the Request of Root, which `lull run` started.
	Inherited bool
	Root      proc.ID
	Kind      family.Kind // set from Prepare on, if the Server has a Gate
}

// Hooks is the agent's part in a launch. For one launch the methods are called in
// order, from one goroutine. Many launches run at once. If the agent dies before
// Started, the next one loads the program afresh and calls them all again.
type Hooks interface {
	// Admit blocks while services must not start. Its context also ends if the
	// process goes away. An error is shown to the user, and nothing starts.
	Admit(ctx context.Context, p Process) error
	// Prepare puts in the stubs. After an error, a service says why on its standard
	// error and exits, and an inherited program runs outside the fleet.
	Prepare(ctx context.Context, p Process, t *tracee.Tracee) error
	// Release arms breakpoints, and blocks if a pause has begun since Admit. The
	// process is still at its exec stop, and cannot be frozen. If the end of ctx cut
	// that work short, it returns false, and the process waits for the next agent.
	Release(ctx context.Context, p Process) (mayRun bool)
	// Started reports that the process has been let go. If the command is lull itself, it follows Admit directly.
	Started(p Process)
}

// A Server is the agent's side of Exec.
type Server struct {
	Hooks Hooks
	Log   *slog.Logger // nil means the default
	// Dir holds a record of each launch that is under way, for the next agent.
	Dir string
	// Users may start services, besides root and the agent's own user. A
	// service can stop the whole fleet, so list only trusted ones.
	Users []int
	// Vet, if set, decides who may start a service, in place of Users.
	Vet func(Request) error
	// Gate, if set, keeps every descendant of a service in the fleet: the hooks
	// but Admit are called again for each program that one of them execs.
	Gate *family.Gate
	// Lost, if set, is called when an exec may not have been followed.
	Lost func()
	// Unfinished, if set, is called for a launch of the last agent's that could not be finished. Its program may run without stubs.
	Unfinished func(Process)
	// Sandboxed, if set, is called when a member or a fork installs a seccomp filter.
	Sandboxed func(proc.ID, sandbox.State)

	lastLost atomic.Int64 // a pid

	mu     sync.Mutex
	traced []int        // pids, once for each goroutine that traces one
	left   atomic.Int32 // how many of those are left to the next agent
}

// Serve handles launches until ctx ends, and closes l. Those that are waiting to
// be admitted then wait for the next agent.
func (s *Server) Serve(ctx context.Context, l *net.UnixListener) error {
	defer context.AfterFunc(ctx, func() { _ = l.Close() })()
	for _, r := range unfinished(s.Dir) {
		go s.recover(ctx, r)
	}
	if s.Gate != nil {
		go s.Gate.Serve(ctx, func(k *family.Knock) { s.answer(ctx, k) })
	}
	for {
		conn, err := l.AcceptUnix()
		switch {
		case err == nil:
			go s.handle(ctx, conn)
		case ctx.Err() != nil:
			s.drain()
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // out of descriptors or memory, which may pass
			s.log().Warn("cannot accept a launch", "err", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// ServeExecs is Serve for the members' own execs alone.
func (s *Server) ServeExecs(ctx context.Context) {
	s.Gate.Serve(ctx, func(k *family.Knock) { s.answer(ctx, k) })
	s.drain()
}

// drain gives execs that are under way time to finish, as those that an agent leaves
// wait for the next one.
func (s *Server) drain() {
	for began := time.Now(); time.Since(began) < drainPatience; time.Sleep(time.Millisecond) {
		s.mu.Lock()
		busy := len(s.traced) - int(s.left.Load())
		s.mu.Unlock()
		if busy == 0 {
			return
		}
	}
}

// begin readies the calling goroutine to trace a process, until end is called.
func (s *Server) begin(pid int) (end func()) {
	runtime.LockOSThread()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.traced = append(s.traced, pid)
	return func() {
		runtime.UnlockOSThread()
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.Index(s.traced, pid)
		s.traced = slices.Delete(s.traced, i, i+1)
	}
}

// Following reports whether a process is being taken through an exec.
func (s *Server) Following(pid int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Contains(s.traced, pid)
}

func (s *Server) log() *slog.Logger { return cmp.Or(s.Log, slog.Default()) }

func (s *Server) handle(ctx context.Context, conn *net.UnixConn) {
	defer func() { _ = conn.Close() }()
	var h hello
	r, err := s.readHello(conn, &h)
	if err == nil {
		err = s.admit(ctx, conn, r.Process)
	}
	if err == nil && h.OnlyAsks {
		_ = json.NewEncoder(conn).Encode(refusal{MayStart: true}) // it may have died
		return
	}
	if err == nil {
		err = s.start(ctx, r)
	}
	if isRoutine(err) || ctx.Err() != nil || errors.Is(err, io.EOF) {
		return // a client that is still waiting asks again
	}
	s.log().Warn("a service did not start", "group", r.Process.Group, "pid", r.Process.ID.Pid, "err", err)
	_ = json.NewEncoder(conn).Encode(refusal{Error: err.Error()}) // it may have died
}

func (s *Server) readHello(conn *net.UnixConn, h *hello) (*record, error) {
	r := &record{}
	p := &r.Process
	if err := json.NewDecoder(io.LimitReader(conn, maxHello)).Decode(h); err != nil {
		return r, fmt.Errorf("the launch request is malformed or over %d bytes: %w", maxHello, err)
	}
	peer, err := peerOf(conn)
	if err != nil {
		return r, err
	}
	switch uid := int(peer.Uid); {
	case s.Vet == nil && uid != 0 && uid != os.Geteuid() && !slices.Contains(s.Users, uid):
		return r, fmt.Errorf("user %d may not start services through the agent of user %d; run as that user, or start the agent as root with --allow-user %d", uid, os.Geteuid(), uid)
	case h.Version != protocolVersion:
		return r, errors.New("this lull and the agent are different versions; use the agent's lull binary")
	case peer.Pid == 0:
		return r, errors.New("the agent cannot see this process; run the agent in the same PID namespace or an outer one (in Kubernetes, hostPID: true)")
	case h.OnlyAsks:
		return r, nil
	}
	if s.Vet != nil {
		err = s.Vet(h.Request)
	}
	if err != nil {
		return r, err
	}
	*p = Process{Request: h.Request, Executable: proc.Path(int(peer.Pid), "root") + h.Executable}
	if p.ID, err = proc.Identify(int(peer.Pid)); err != nil {
		return r, err
	}
	if err := proc.CheckMemory(p.ID.Pid); err != nil {
		return r, err
	}
	if tracee.IsPrivileged(p.Executable) {
		return r, tracee.ErrPrivileged
	}
	p.Root, r.Exec = p.ID, tracee.Exec{Number: unix.SYS_EXECVE, Mask: h.Mask, Strict: true}
	r.Thread, err = proc.FindThread(p.ID.Pid, h.Thread)
	return r, err
}

type waitsKey struct{}

// TellWaiting shows the user of `lull run` why Admit, whose context this is, has not returned.
func TellWaiting(ctx context.Context, why string) {
	if tell, ok := ctx.Value(waitsKey{}).(func(string)); ok {
		tell(why)
	}
}

// admit waits for the agent's consent, or returns io.EOF if the client leaves.
func (s *Server) admit(ctx context.Context, conn net.Conn, p Process) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, conn)
		cancel()
	}()
	tell := func(why string) { _ = json.NewEncoder(conn).Encode(refusal{Waits: why}) } // it may have died
	err := s.Hooks.Admit(context.WithValue(ctx, waitsKey{}, tell), p)
	if ctx.Err() != nil {
		return io.EOF
	}
	return err
}

// start takes a thread through its exec, and lets the new program run.
func (s *Server) start(ctx context.Context, r *record) error {
	defer s.begin(r.Process.ID.Pid)()
	t, err := seize(r.Process.ID.Pid, r.Thread)
	if err != nil {
		return err
	}
	// `lull run` has worked under these filters, so they are likely to be a container's.
	if r.Exec.Sandbox.CatchUp(r.Thread, true); !r.Exec.Sandbox.AllowsStubs() {
		t.Leave()
		return fmt.Errorf("cannot start this service: %w", tracee.ErrSandboxed)
	}
	defer s.keep(r)()
	if err := t.Follow(r.Exec); err != nil {
		return err
	}
	return s.finish(ctx, r.Process, t)
}

// finish puts the stubs into a process at its exec stop, and lets it run.
func (s *Server) finish(ctx context.Context, p Process, t *tracee.Tracee) (err error) {
	if s.Gate != nil {
		if p.Kind, err = s.Gate.KindOf(p.ID.Pid); err == nil && p.Kind == family.Lull {
			if !p.Inherited {
				s.Hooks.Started(p) // first, since it may be a `lull run` that asks to be admitted again
			}
			return t.Detach()
		}
		if err == nil {
			err = s.Gate.Enrol(t, family.Family{Group: p.Group, Name: p.Name, Root: p.Root, Probes: p.Probes})
		}
		if err != nil {
			return giveUp(t, p, err)
		}
	}
	if s.Gate == nil || s.Gate.NeedsConsent() { // it ends with the old main thread, and later agents need it
		_, _ = t.Syscall(unix.SYS_PRCTL, unix.PR_SET_PTRACER, unix.PR_SET_PTRACER_ANY)
	}
	if err := s.Hooks.Prepare(ctx, p, t); err != nil {
		if s.Gate != nil {
			s.Gate.Expel(t)
		}
		return giveUp(t, p, err)
	}
	if s.Gate != nil {
		if err := s.Gate.Hook(t); err != nil && !p.ID.Alive() {
			return errors.Join(err, t.Detach())
		} else if err != nil {
			s.log().Warn("the programs that this process runs will be on real time", "pid", p.ID.Pid, "err", err)
		}
	}
	if !s.Hooks.Release(ctx, p) {
		s.left.Add(1)
		select {} // this thread's end then leaves the launch as an agent that is killed does
	}
	if err := t.Detach(); err != nil {
		return err
	}
	s.Hooks.Started(p)
	return nil
}

// giveUp handles a process that cannot be a member. `lull run` has asked for one, and
// fails. A member's child has asked for nothing, and runs as it would without lull.
func giveUp(t *tracee.Tracee, p Process, err error) error {
	if p.Inherited {
		return errors.Join(err, t.Detach())
	}
	return abort(t, p, err)
}

func abort(t *tracee.Tracee, p Process, err error) error {
	t.Abort(fmt.Sprintf("lull: cannot start this member of %s: %v\n", p.Group, err), exitFailed)
	return err
}
