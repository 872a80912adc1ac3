package grace

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/kube"
)

const roundPeriod = 500 * time.Millisecond

// Route is the pattern at which a node serves its Ender.
const Route = "POST /end/{container}/{after}"

// An Ender kills a node's containers once their grace periods are over. It is safe for concurrent use.
// A new Ender counts each period afresh, which only lengthens it.
type Ender struct {
	key   kube.Key
	notes Notes
	clock func() (fleet int64, err error)

	mu   sync.Mutex
	left map[proc.ID]*countdown // by a container's first process, with which the runtime ends the others
}

type countdown struct {
	left time.Duration
	at   reading
	// spared means that kubelet has a period that the deletion named, which may be longer than the hook knows.
	spared bool
}

// A reading is of both clocks. A node whose agent has never run has no fleet clock.
type reading struct {
	real     time.Time
	fleet    int64
	hasFleet bool
}

// since is at most the real time, which a change of the clock's page could otherwise pass.
func (r reading) since(before reading) time.Duration {
	real := r.real.Sub(before.real)
	if !r.hasFleet || !before.hasFleet {
		return real
	}
	return max(0, min(real, time.Duration(r.fleet-before.fleet)))
}

// NewEnder returns the Ender of this node.
func NewEnder(key kube.Key) *Ender {
	peek := func() (int64, error) { return clock.Peek(kube.SharedDir + "/" + kube.ClockFile) }
	return &Ender{key: key, notes: kube.NotesDir, clock: peek, left: map[proc.ID]*countdown{}}
}

// Run counts until ctx ends.
func (e *Ender) Run(ctx context.Context) {
	for ; ctx.Err() == nil; notify.Sleep(ctx, roundPeriod) {
		err := e.readNotes()
		if err != nil {
			slog.Warn("cannot look for containers that are stopping", "error", err)
		}
		e.endOverdue()
	}
}

func (e *Ender) readNotes() error {
	firsts, err := firstProcesses(containerOf)
	for container, first := range firsts {
		if left, found := e.notes.asked(container, first); found {
			e.endAfter(first, left)
		}
	}
	return err
}

// ServeHTTP takes the controller's word for a deleted pod's container, which may have no hook, or may have failed to run it.
// It answers with the time that the container has left.
func (e *Ender) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	id := r.PathValue("container")
	after, err := time.ParseDuration(r.PathValue("after"))
	if err != nil || !kube.Matches(r.Header.Get(kube.WarrantHeader), e.key.Warrant(id, after)) {
		http.Error(w, "only lull's controller may end a container", http.StatusForbidden)
		return
	}
	firsts, err := firstProcesses(func(pid int) (bool, error) {
		cgroups, err := proc.Read(pid, "cgroup")
		return bytes.Contains(cgroups, []byte(id)), err
	})
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	} else if first, found := firsts[true]; found {
		fmt.Fprint(w, e.endAfter(first, after))
	}
}

// firstProcesses sorts the node's processes into groups, and returns the oldest of each.
func firstProcesses[Group comparable](groupOf func(pid int) (Group, error)) (map[Group]proc.ID, error) {
	firsts := map[Group]proc.ID{}
	pids, err := proc.All()
	for _, pid := range pids {
		process, endedErr := proc.Identify(pid)
		group, groupErr := groupOf(pid)
		first, found := firsts[group]
		isOlder := process.Start < first.Start || process.Start == first.Start && pid < first.Pid
		if endedErr == nil && groupErr == nil && (!found || isOlder) {
			firsts[group] = process
		}
	}
	return firsts, err
}

func (e *Ender) now() reading {
	fleet, err := e.clock()
	return reading{real: time.Now(), fleet: fleet, hasFleet: err == nil}
}

// endAfter keeps the earliest end, or kube.KubeletCounts, so it can be told the same again and again.
func (e *Ender) endAfter(first proc.ID, left time.Duration) time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	if count := e.left[first]; count == nil || left < count.left {
		e.left[first] = &countdown{left: left, at: e.now(), spared: left == kube.KubeletCounts}
	}
	return e.left[first].left
}

func (e *Ender) endOverdue() {
	e.mu.Lock()
	defer e.mu.Unlock()
	for first, count := range e.left {
		now := e.now()
		count.left, count.at = count.left-now.since(count.at), now
		if !first.Alive() {
			delete(e.left, first)
		} else if count.left <= 0 && !count.spared {
			slog.Info("ending a container that has outlived its grace period", "pid", first.Pid, "error", unix.Kill(first.Pid, unix.SIGKILL))
		}
	}
}
