package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/verify/drive"
	"lull.example/lull/verify/record"
)

// longOutage outlasts the 10 s in which a paused fleet must resume.
const longOutage = 11 * time.Second

// longerOutage also outlasts the time after which a fleet counts as held for nobody.
const longerOutage = 15 * time.Second

// A fault strikes, and returns once it has been undone.
type fault struct {
	effect record.Effect
	strike func(s scene) error
}

// A scene is one fault's surroundings.
type scene struct {
	*run
	ctx    context.Context
	random *rand.Rand
	victim int // a host; never the first, and a store's only if the name says so or its services are spared
}

var faults = map[string]fault{
	"kill-coordinator":           {record.Coordinator, func(s scene) error { return s.restartCoordinator(longOutage) }},
	"old-coordinator":            {record.Coordinator, func(s scene) error { return s.loseLeadersDisk(s.oldDisk) }},
	"empty-coordinator":          {record.Coordinator, func(s scene) error { return s.loseLeadersDisk(emptyDisk) }},
	"new-coordinator":            {record.Coordinator, func(s scene) error { return s.loseLeadersDisk(os.RemoveAll) }},
	"stop-coordinator":           {record.Coordinator, func(s scene) error { return s.suspend(s.fleet.Coordinator.Pid, longOutage) }},
	"cut-coordinator":            {record.Coordinator, func(s scene) error { return s.cut(fleettest.CoordinatorName, longOutage) }},
	"kill-agents":                {record.Daemon, scene.killAgents},
	"kill-agent-at-hit":          {record.Daemon, scene.killAgentAtHit},
	"stop-agent":                 {record.Daemon, func(s scene) error { return s.signalAgent(s.host(), syscall.SIGSTOP) }},
	"cut-agent":                  {record.Daemon, func(s scene) error { return s.cut(s.host().Name, 6*time.Second) }},
	"empty-agent":                {record.Daemon, func(s scene) error { return s.restartAgent(4*time.Second, emptyDisk) }},
	"old-agent":                  {record.Daemon, func(s scene) error { return s.restartAgent(4*time.Second, s.oldDisk) }},
	"revoke-host":                {record.Daemon, scene.revokeHost},
	"damaged-coordinator":        {record.Coordinator, func(s scene) error { return s.loseLeadersDisk(s.damagedDisk) }},
	"damaged-agent":              {record.Daemon, func(s scene) error { return s.restartAgent(4*time.Second, s.damagedDisk) }},
	"full-coordinator-running":   {record.Daemon, func(s scene) error { return s.fillDisk(s.fleet.Coordinator.Pid) }},
	"full-agent-running":         {record.Daemon, scene.fillAgentsDisk},
	"unseen-build":               {record.Coordinator, scene.startUnseenBuild},
	"kill-readers":               {record.Reader, scene.killReaders},
	"kill-readers-running":       {record.Reader, scene.killReaders},
	"stop-readers":               {record.Reader, scene.stopReaders},
	"stop-readers-running":       {record.Reader, scene.stopReaders},
	"slow-agent":                 {record.Slow, scene.slow},
	"stall-coordinator":          {record.Coordinator, func(s scene) error { return s.suspend(s.fleet.Coordinator.Pid, 2*time.Second) }},
	"cut-calls-coordinator":      {record.Daemon, func(s scene) error { return s.cutCalls(fleettest.CoordinatorName) }},
	"cut-calls-agent":            {record.Daemon, func(s scene) error { return s.cutCalls(s.host().Name) }},
	"cut-uplink":                 {record.Uplink, func(s scene) error { return s.cutUplink(longerOutage) }},
	"long-cut-uplink":            {record.Uplink, func(s scene) error { return s.cutUplink(3 * longerOutage) }}, // until break gives up on the host
	"cut-one-way":                {record.Daemon, scene.cutOneWay},
	"nothing":                    {record.Slow, func(scene) error { return nil }}, // a moment's control
	"kill-agent":                 {record.Daemon, func(s scene) error { return s.signalAgent(s.host(), syscall.SIGKILL) }},
	"restart-agent":              {record.Daemon, func(s scene) error { return s.restartAgent(time.Second, keepDisk) }},
	"kill-idle-agents":           {record.Daemon, scene.killIdleAgents},
	"revoke-user":                {record.Daemon, scene.revokeStopper},
	"reboot-host":                {record.PowerLoss, scene.reboot},
	"reboot-without-coordinator": {record.PowerLoss, scene.rebootWithoutCoordinator},
	"empty-host":                 {record.PowerLoss, func(s scene) error { return s.powerCycle(emptyDisk) }},
	"old-store-host":             {record.PowerLoss, func(s scene) error { return s.powerCycle(s.oldDisk) }},
}

// needThree lists the faults that take a coordinator's disk. Only a fleet with three outlives those.
var needThree = []string{"old-coordinator", "empty-coordinator", "new-coordinator", "damaged-coordinator"}

// FaultNames lists the faults. The revocation comes first, so that it must outlive the lost disks. Those that need three
// coordinators come last, since the others strike only the founder.
func FaultNames() []string {
	const first = "revoke-host"
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(faults)), func(name string) bool { return name == first || slices.Contains(needThree, name) })
	return slices.Concat([]string{first}, names, needThree)
}

func checkFaults(names []string) error {
	for _, name := range names {
		if _, _, err := parseFault(name); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) injectAll(ctx context.Context) error {
	if err := r.backUp(); err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(r.Seed, 0xfa17))
	for _, text := range r.Faults {
		if err := fleettest.Sleep(ctx, r.Calm); err != nil {
			return err
		}
		if r.revoked != "" {
			if err := errors.Join(r.admin.Knock(r.revoked), r.admin.KnockAsUser(r.revokedUser)); err != nil {
				return err
			}
		}
		name, moment, err := parseFault(text)
		if err != nil {
			return err
		}
		if slices.Contains(needThree, name) && len(r.fleet.Coordinators) == 1 {
			err = r.growToThree(ctx)
		}
		if err != nil {
			return err
		}
		f, among := faults[name], r.layout.Hosts[1:]
		if strings.Contains(name, "store") {
			among = r.layout.StoreHosts()
		} else if f.effect == record.PowerLoss {
			among = r.layout.TierHosts()
		}
		s := scene{r, ctx, random, slices.Index(r.layout.Hosts, among[random.IntN(len(among))])}
		switch {
		case moment != "":
			err = s.aim(name, moment)
		case f.effect == record.Slow || strings.HasSuffix(name, "-running"):
			err = s.strike(name, "")
		default: // the worst moment for most is in a pause
			r.admin.Do("pause", "--for", "15s")
			err = s.strike(name, "")
			r.admin.Do("continue")
		}
		if err != nil {
			return fmt.Errorf("%s: %w", text, err)
		}
	}
	return fleettest.Sleep(ctx, r.Calm)
}

func (s scene) strike(name string, moment record.Moment) error {
	return s.suffer(name, faults[name], moment)
}

// suffer strikes with a fault, and notes it in the record.
func (s scene) suffer(name string, f fault, moment record.Moment) error {
	began, host := record.Now(), s.host()
	err := f.strike(s)
	destroyed := ""
	if s.host() != host && f.effect == record.PowerLoss {
		destroyed = host.Name
	}
	s.notes.Write(record.Event{At: began, Fault: &record.Fault{
		Name: name, Effect: f.effect, Hosts: []string{s.layout.Hosts[s.victim]}, For: record.Now().Sub(began),
		Moment: moment, Destroys: destroyed,
	}})
	return err
}

func (s scene) host() *fleettest.Host {
	s.starting.Lock()
	defer s.starting.Unlock()
	return s.fleet.Hosts[s.victim]
}

func (s scene) restartCoordinator(after time.Duration) error {
	c := s.fleet.Coordinator
	c.Crash()
	return errors.Join(fleettest.Sleep(s.ctx, after), c.Restart())
}

// growToThree adds two coordinators, and has every user's home learn of them. It restarts the first, so it is noted as a fault.
func (r *run) growToThree(ctx context.Context) error {
	began := record.Now()
	err := r.fleet.AddCoordinators(ctx, 2)
	r.notes.Write(record.Event{At: began, Fault: &record.Fault{Name: "add-coordinators", Effect: record.Coordinator, For: record.Now().Sub(began)}})
	r.admin = drive.NewAdmin(r.fleet.Client, r.notes)
	return cmp.Or(err, r.logIn(ctx), r.backUp(), fleettest.Sleep(ctx, r.Calm))
}

func (s scene) loseLeadersDisk(change disk) error {
	leader, err := s.fleet.Leader(s.ctx)
	if err != nil {
		return err
	}
	leader.Crash()
	return errors.Join(fleettest.Sleep(s.ctx, time.Second), change(leader.Home), leader.Restart(), s.fleet.AwaitCoordinators(s.ctx))
}

// revokeHost gives a host a ticket of its own and revokes that, which changes every host's key.
// It revokes a user too.
func (s scene) revokeHost() (err error) {
	const label, user = "leaked", "leaver"
	ticket, err := s.fleet.Run(s.ctx, "invite", "--user", user)
	if err != nil {
		return err
	}
	s.revokedUser = strings.TrimSpace(ticket)
	if _, err := s.fleet.Run(s.ctx, "revoke", user); err != nil {
		return err
	}
	if s.revoked, err = s.inviteAgain(s.host(), "--label", label); err != nil {
		return err
	}
	if err := fleettest.Sleep(s.ctx, time.Second); err != nil {
		return err
	}
	if _, err := s.fleet.Run(s.ctx, "revoke", "--host", "--label", label); err != nil {
		return err
	}
	return errors.Join(fleettest.Sleep(s.ctx, 4*time.Second), killDaemons(s.host()), s.host().Restart())
}

// inviteAgain restarts an agent with a new ticket, and its other arguments as they were.
func (s scene) inviteAgain(host *fleettest.Host, flags ...string) (ticket string, err error) {
	address, err := s.fleet.Network.Open(host.Name, fleettest.CoordinatorName)
	if err != nil {
		return "", err
	}
	if ticket, err = s.fleet.Run(s.ctx, append([]string{"invite", "--host", "--address", address}, flags...)...); err != nil {
		return "", err
	}
	ticket = strings.TrimSpace(ticket)
	line, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", host.Pid))
	if err := errors.Join(err, killDaemons(host)); err != nil {
		return "", err
	}
	args := strings.Split(strings.TrimRight(string(line), "\x00"), "\x00")[1:]
	cmd := host.Command(context.WithoutCancel(s.ctx), append(args, "--join", ticket)...)
	host.Process, err = fleettest.Background(cmd, filepath.Join(s.Dir, host.Name+".log"))
	return ticket, err
}

// revokeStopper invites that user again once whatever it had under way must be over.
func (s scene) revokeStopper() error {
	s.admin.Do("revoke", drive.Stopper)
	return errors.Join(fleettest.Sleep(s.ctx, longerOutage), s.logInAs(s.ctx, drive.Stopper))
}

// agentsOf returns the children of a host's watchdog. That is quicker than asking lull.
func agentsOf(host *fleettest.Host) (children []int, err error) {
	lists, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", host.Pid))
	for _, list := range lists {
		text, _ := os.ReadFile(list) // a thread may have ended
		for word := range strings.FieldsSeq(string(text)) {
			var pid int
			if _, err := fmt.Sscan(word, &pid); err == nil {
				children = append(children, pid)
			}
		}
	}
	return children, err
}

// killDaemons kills a host's watchdog and the agent that is its child.
func killDaemons(host *fleettest.Host) error {
	children, err := agentsOf(host)
	host.Crash()
	for _, pid := range children {
		_ = syscall.Kill(pid, syscall.SIGKILL) // it may have died with its parent
	}
	return err
}

func (s scene) suspend(pid int, length time.Duration) error {
	return errors.Join(syscall.Kill(pid, syscall.SIGSTOP), fleettest.Sleep(s.ctx, length), syscall.Kill(pid, syscall.SIGCONT))
}

func (s scene) signalAgent(host *fleettest.Host, signal syscall.Signal) error {
	return errors.Join(signalAgentNow(host, signal), fleettest.Sleep(s.ctx, 500*time.Millisecond))
}

func signalAgentNow(host *fleettest.Host, signal syscall.Signal) error {
	pids, err := agentsOf(host)
	if len(pids) == 0 {
		return errors.Join(err, errors.New(host.Name+" has no live agent"))
	}
	for _, pid := range pids {
		err = errors.Join(err, syscall.Kill(pid, signal))
	}
	return err
}

// killIdleAgents kills at once the agents of the hosts with no services. In a large fleet, most relays are among them.
func (s scene) killIdleAgents() (err error) {
	for _, host := range s.fleet.Hosts[s.Hosts:] {
		err = errors.Join(err, signalAgentNow(host, syscall.SIGKILL))
	}
	return errors.Join(err, fleettest.Sleep(s.ctx, time.Second))
}

// killAgents kills every agent in turn, and so every relay.
func (s scene) killAgents() (err error) {
	for _, host := range s.fleet.Hosts {
		err = errors.Join(err, s.signalAgent(host, syscall.SIGKILL))
	}
	return err
}

// killAgentAtHit kills the agent that has a thread parked, while the administrator keeps up the pause.
func (s scene) killAgentAtHit() error {
	ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
	defer cancel()
	for ctx.Err() == nil {
		s.admin.Do("continue")
		if _, err := s.fleet.Until(ctx, func(status api.Status) bool { return status.Hit != nil }); err != nil {
			return err
		}
		s.admin.Do("pause", "--for", "15s")
		if status, err := s.fleet.Status(ctx); err == nil && status.Hit != nil && status.Hit.Kind == "stop" {
			return s.signalAgent(s.fleet.Host(status.Hit.Host), syscall.SIGKILL)
		}
	}
	return ctx.Err()
}

// restartAgent leaves the host's services running.
func (s scene) restartAgent(after time.Duration, change disk) error {
	return errors.Join(killDaemons(s.host()), fleettest.Sleep(s.ctx, after), change(s.host().Home), s.host().Restart())
}

func (s scene) powerCycle(change disk) error {
	host := s.host()
	if err := errors.Join(host.PowerOff(), fleettest.Sleep(s.ctx, 3*time.Second), change(host.Home), host.Restart()); err != nil {
		return err
	}
	return errors.Join(fleettest.Sleep(s.ctx, time.Second), s.launch(s.victim))
}

// reboot keeps the host's disk, and loses what it had in memory.
func (s scene) reboot() error {
	host := s.host()
	if err := errors.Join(host.LoseMemory(), fleettest.Sleep(s.ctx, time.Second), host.Restart()); err != nil {
		return err
	}
	return errors.Join(fleettest.Sleep(s.ctx, time.Second), s.launch(s.victim))
}

// rebootWithoutCoordinator leaves the host only its peers to learn the fleet's clock from.
func (s scene) rebootWithoutCoordinator() error {
	s.fleet.Coordinator.Crash()
	return errors.Join(s.reboot(), fleettest.Sleep(s.ctx, longerOutage), s.fleet.Coordinator.Restart())
}
