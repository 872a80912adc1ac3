package freeze

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

// A holder that leaves a call unanswered for so many beats is hung. Counting them, not the time, spares one that was stopped with its agent.
const (
	holderBeat  = 250 * time.Millisecond
	missedBeats = 20
	// One that a signal has stopped is not merely slow. It must end before the clock goes on without its processes.
	stoppedBeats = 6
)

// A remote is an agent's way to its holder.
type remote struct {
	client    *rpc.Client
	process   *os.Process
	lost      context.Context
	serial    atomic.Uint64
	inherited atomic.Bool // the holder came with a pause
	frozen    sinceCache
}

// Open returns a Freezer whose stops are kept by a holder. That is the last agent's if it still
// has a pause, or else a new one. The caller has the clock page at a path open, as the host's agent.
func Open(page string) (*Freezer, error) {
	if conn, err := net.DialUnix("unix", nil, holderAddress(page)); err == nil {
		if r, err := adopt(conn); err == nil {
			return &Freezer{holder: r}, nil
		}
		_ = conn.Close()
	}
	r, err := startHolder(page)
	if err != nil {
		return nil, fmt.Errorf("start the process that freezes services: %w", err)
	}
	return &Freezer{holder: r}, nil
}

func adopt(conn *net.UnixConn) (*remote, error) {
	pid, err := ownPeer(conn)
	if err != nil {
		return nil, err
	}
	process, err := os.FindProcess(pid)
	if err != nil {
		return nil, err
	}
	r := newRemote(conn, process)
	r.inherited.Store(true)
	return r, r.call("Greet", nil) // one that has nothing to keep ends instead
}

func startHolder(page string) (*remote, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "holder"), os.NewFile(uintptr(pair[1]), "agent")
	defer func() { _, _ = ours.Close(), theirs.Close() }()
	cmd := exec.Command("/proc/self/exe", HolderCommand, page)
	cmd.Args[0], cmd.Dir, cmd.Stdin = os.Args[0], "/", theirs
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // a kill of the agent's group must spare it
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	go func() { _ = cmd.Wait() }()
	conn, err := net.FileConn(ours)
	if err != nil {
		return nil, err
	}
	return newRemote(conn, cmd.Process), nil
}

func newRemote(conn net.Conn, process *os.Process) *remote {
	proc.SetPartner(process.Pid)
	lost, gone := context.WithCancel(context.Background())
	return &remote{client: rpc.NewClient(watchedConn{conn, gone}), process: process, lost: lost}
}

func (r *remote) call(method string, reply any, pids ...int) error {
	return r.send(method, Request{PIDs: pids}, reply)
}

func (r *remote) send(method string, request, reply any) error {
	return r.await(r.client.Go(serviceName+"."+method, request, reply, make(chan *rpc.Call, 1)))
}

// await kills a holder that is hung, which fails the call.
func (r *remote) await(call *rpc.Call) error {
	beats := time.NewTicker(holderBeat)
	defer beats.Stop()
	return r.awaitCounting(call, beats.C)
}

func (r *remote) awaitCounting(call *rpc.Call, beats <-chan time.Time) error {
	for missed, stopped := 0, 0; ; {
		select {
		case <-call.Done:
			if errors.Is(call.Error, rpc.ServerError(ErrNotFrozen.Error())) {
				return ErrNotFrozen
			}
			return call.Error
		case <-beats:
			if r.isStopped() {
				stopped++
			} else {
				stopped = 0
			}
			if missed++; missed == missedBeats || stopped == stoppedBeats {
				_ = r.process.Kill()
			}
		}
	}
}

func (r *remote) isStopped() bool {
	stat, err := proc.ReadStat(r.process.Pid)
	return err == nil && stat.State == 'T'
}

func (r *remote) killIfStopped() {
	if r.isStopped() {
		_ = r.process.Kill() // it fails only if that has ended
	}
}

func (r *remote) freeze(ctx context.Context, pids []int) map[int]error {
	var texts map[int]string
	request := Request{PIDs: pids, Serial: r.serial.Add(1)}
	defer context.AfterFunc(ctx, func() { _ = r.client.Call(serviceName+".GiveUp", request, nil) })() // the Freeze fails too
	causes := map[int]error{}
	if err := r.await(r.client.Go(serviceName+".Freeze", request, &texts, make(chan *rpc.Call, 1))); err != nil {
		for _, pid := range pids {
			causes[pid] = fmt.Errorf("the process that freezes services has ended: %w", err)
		}
	}
	for pid, text := range texts {
		causes[pid] = errors.New(text)
	}
	return causes
}

func (r *remote) since(pid int) (time.Time, error) {
	if r.lost.Err() != nil {
		return time.Time{}, ErrNotFrozen
	}
	return r.frozen.get(pid, func() (since time.Time, err error) {
		err = r.call("Since", &since, pid)
		return since, err
	})
}

// Lost is closed if the holder ends, and with it every stop. The other methods then have nothing to do, or fail.
func (f *Freezer) Lost() <-chan struct{} { return f.holder.lost.Done() }

// KeepPause says that all is frozen for a pause, which is to outlast the caller until ThawAll.
func (f *Freezer) KeepPause() {
	_ = f.holder.call("KeepPause", nil)
	f.holder.frozen.beginPause()
}

// Leave is Close, but a pause lasts as it would if the caller were killed.
func (f *Freezer) Leave() { _ = f.holder.client.Close() }

// EndInheritedPause thaws what was frozen for the last agent, and not again for this one.
func (f *Freezer) EndInheritedPause() {
	if f.holder.inherited.Swap(false) {
		defer f.holder.frozen.beginThaw(true)()
		_ = f.holder.call("EndPause", nil)
	}
}
