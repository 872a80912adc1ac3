package launch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/tracee"
)

const recordSuffix = ".launch"

// A record is what the next agent needs in order to finish a launch.
type record struct {
	Process Process
	Thread  int // the one that execs
	Exec    tracee.Exec
	path    string
}

// keep saves a record until drop is called. The launch goes ahead even if that
// fails, since the record matters only if the agent dies.
func (s *Server) keep(r *record) (drop func()) {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now)
	r.path = filepath.Join(s.Dir, fmt.Sprintf("%016x-%d%s", now.Nano(), r.Thread, recordSuffix))
	data, _ := json.Marshal(r)
	if err := os.WriteFile(r.path, data, 0o600); err != nil {
		s.log().Warn("cannot record a launch; if the agent dies now, the process will not start", "pid", r.Process.ID.Pid, "err", err)
	}
	return r.drop
}

func (r *record) drop() { _ = os.Remove(r.path) }

// HasUnfinished reports whether some process may be waiting for the next Server in dir.
func HasUnfinished(dir string) bool { return len(unfinished(dir)) > 0 }

// IsUnfinished reports whether a process waits for the next Server in dir.
func IsUnfinished(dir string, id proc.ID) bool {
	return slices.ContainsFunc(unfinished(dir), func(r *record) bool { return r.Process.ID == id })
}

// IsUnderWay reports whether a thread's launch is. It tidies nothing, so others than the Server in dir may ask.
func IsUnderWay(dir string, thread int) bool {
	suffix := fmt.Sprintf("-%d%s", thread, recordSuffix)
	return slices.ContainsFunc(recordFiles(dir), func(path string) bool { return strings.HasSuffix(path, suffix) })
}

func recordFiles(dir string) []string {
	paths, _ := filepath.Glob(filepath.Join(dir, "*"+recordSuffix))
	return paths
}

// unfinished returns the newest record of each living thread, and drops the rest.
// One that is cut short was written before anything was done to its thread.
func unfinished(dir string) []*record {
	byThread := map[int]*record{}
	for _, path := range slices.Backward(recordFiles(dir)) {
		r := &record{path: path}
		data, _ := os.ReadFile(path)
		if json.Unmarshal(data, r) == nil && r.Process.ID.Alive() && byThread[r.Thread] == nil {
			byThread[r.Thread] = r
		} else {
			r.drop()
		}
	}
	return slices.Collect(maps.Values(byThread))
}

// recover finishes a launch that the last agent left.
func (s *Server) recover(ctx context.Context, r *record) {
	p := r.Process
	defer s.begin(p.ID.Pid)()
	if !p.Inherited {
		if err := s.Hooks.Admit(ctx, p); err != nil && ctx.Err() == nil {
			s.log().Warn("starting a service that only the last agent admitted", "pid", p.ID.Pid, "err", err)
		}
	}
	woken := false
	for delay := time.Millisecond; ctx.Err() == nil; delay = min(2*delay, maxFrozenRetry) {
		switch err := s.resume(ctx, r); {
		case errors.Is(err, errFrozen):
		case errors.Is(err, errUntraceable) && !woken:
			// Under Yama it may have stopped before it could consent. It now either parks or runs.
			_ = unix.Kill(p.ID.Pid, unix.SIGCONT)
			woken, delay = true, time.Second
		default:
			if r.drop(); !isRoutine(err) {
				s.lose(p.ID.Pid, err)
			}
			if err != nil && s.Unfinished != nil {
				s.Unfinished(p)
			}
			return
		}
		time.Sleep(delay)
	}
}

func (s *Server) resume(ctx context.Context, r *record) error {
	p := r.Process
	var t *tracee.Tracee
	threads, err := proc.Threads(p.ID.Pid)
	if !p.ID.Alive() {
		return proc.ErrGone
	}
	if slices.Contains(threads, r.Thread) {
		t, err = seize(p.ID.Pid, r.Thread)
	}
	if t == nil && (err == nil || errors.Is(err, tracee.ErrExited) || errors.Is(err, proc.ErrGone)) {
		t, err = seize(p.ID.Pid, p.ID.Pid) // the exec has renumbered it
	}
	if err != nil {
		return err
	}
	switch err := t.Recover(r.Exec); {
	case errors.Is(err, tracee.ErrLostProgram):
		return abort(t, p, err)
	case err != nil:
		return err
	}
	return s.finish(ctx, p, t)
}
