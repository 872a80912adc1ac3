// Package processes takes a host's processes in as they start, follows their forks and execs, and lets them go.
package processes

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/agent/admission"
	"lull.example/lull/internal/agent/arming"
	"lull.example/lull/internal/agent/fence"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/orders"
	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/agent/peers"
	"lull.example/lull/internal/agent/probe"
	"lull.example/lull/internal/agent/session"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/inject/launch"
	"lull.example/lull/internal/inject/libcwait"
	"lull.example/lull/internal/inject/trap"
)

// Config is what a Keeper needs of the agent.
type Config struct {
	Ctx     context.Context // ends at shutdown
	Home    home.Home
	Users   []int  // who may start services, besides the agent's own user and root
	PodDir  string // if set, it serves pods through this folder, and nobody else
	Dir     members.RunDir
	Members *members.Table // only the Keeper adds and removes them
	Clock   Clock
	Probes  *probe.Client
	// GuardWorked is told how long each scan of the members' sockets took.
	GuardWorked func(time.Duration)

	// What a new member is given.
	Page     *clock.Page
	Counters *trap.Counters
	Freezer  *freeze.Freezer
	Orders   *orders.Copy
	Arming   *arming.Armer

	// What decides when it starts, and who hears of it.
	Gate    *admission.Gate
	Pauses  *pause.Owner
	Uplink  *uplink.Link
	Session *session.Session
	Peers   *peers.Circle
	Fences  *fence.Keeper
}

// A Clock is the host's part in the clock protocol, which it may have yet to join.
type Clock interface {
	// SetMembers is called with the list locked.
	SetMembers(list []*members.Member)
	// Running reports whether a process may start now, and AwaitTurn waits for that.
	Running() bool
	AwaitTurn(context.Context) error
}

// A Keeper is safe for concurrent use.
type Keeper struct {
	config    Config
	launcher  *launch.Server
	libc      libcwait.Installer
	strayHint chan struct{} // asks for a search for lost stubs
	vitals    atomic.Pointer[hostapi.Vitals]
	crashes   crashes
	leaving   atomic.Bool
	admitted  sync.Map // of proc.ID: services that may start, and are not members yet
}

// Open takes over the last agent's processes.
func Open(config Config) (k *Keeper, err error) {
	k = &Keeper{config: config, strayHint: make(chan struct{}, 1)}
	k.launcher = &launch.Server{Hooks: launchHooks{k}, Dir: string(config.Dir), Users: config.Users, Lost: k.suspectStrays, Unfinished: k.listEscaped, Sandboxed: k.noteSandbox}
	if err := k.launcher.StartStandby(); err != nil {
		slog.Warn("if this agent dies during an exec and no other comes, that process will not start", "error", err)
	}
	if k.launcher.Gate, err = family.Open(config.Dir.Gate()); err != nil {
		return nil, err
	}
	var folder unix.Stat_t
	if err := unix.Stat(string(config.Home), &folder); err != nil {
		return nil, err
	}
	k.launcher.Gate.Home = fmt.Sprintf("%x:%x", folder.Dev, folder.Ino)
	if err := k.adoptMembers(); err != nil {
		return nil, err
	}
	k.adoptUnrecorded()
	return k, nil
}

// Start serves launches, and watches the processes, as tasks of a group.
func (k *Keeper) Start(tasks *errgroup.Group) error {
	socket, err := k.listen()
	if err != nil {
		return err
	}
	k.adoptProbes()
	tasks.Go(func() error { return k.launcher.Serve(k.config.Ctx, socket) })
	tasks.Go(func() error { return k.watchStrays(k.config.Ctx) })
	tasks.Go(k.guardConnections)
	tasks.Go(k.trackVitals)
	return nil
}

func (k *Keeper) listen() (*net.UnixListener, error) {
	if k.config.PodDir != "" {
		return k.listenForPods()
	}
	return launch.Listen(k.config.Home.AgentSocket())
}

// StopAdmitting makes new services wait for the next agent. It returns how many processes run, or are about to.
func (k *Keeper) StopAdmitting() (count int) {
	k.leaving.Store(true)
	for id := range k.admitted.Range { // first, since one leaves this set only once it is a member
		if id := id.(proc.ID); id.Alive() && k.config.Members.WithID(id) == nil {
			count++
		}
	}
	return count + len(k.withForks())
}

// Shut tells members that no agent is coming, so that their execs do not wait for one.
func (k *Keeper) Shut() { k.launcher.Gate.Shut() }

// Vitals says where others can look for the processes. It is nil at first.
func (k *Keeper) Vitals() *hostapi.Vitals { return k.vitals.Load() }

// adoptProbes takes over the last agent's probes. If their file is missing, the service may still have them.
func (k *Keeper) adoptProbes() {
	for _, m := range k.config.Members.Living() {
		for _, probes := range probe.Remembered(string(k.config.Dir), m.ID) {
			k.answerAsRunning(m.ID, probes)
		}
		if f, err := k.launcher.Gate.FamilyOf(m.PID); err == nil && f.Root == m.ID {
			k.answerAsRunning(m.ID, f.Probes)
		}
	}
}

func (k *Keeper) probeRequest(service proc.ID, probes []string) probe.Request {
	return probe.Request{Service: service, Probes: probes, Page: k.config.Page.OpenPath(), Dir: string(k.config.Dir)}
}

// answerAsRunning has a service's probes passed on to it, whenever the fleet runs.
func (k *Keeper) answerAsRunning(service proc.ID, probes []string) {
	request := k.probeRequest(service, probes)
	request.Runs = true
	if err := k.config.Probes.Answer(request, func() bool { return false }); err != nil && service.Alive() {
		slog.Warn("a service's probe is failing", "pid", service.Pid, "error", err)
	}
}
