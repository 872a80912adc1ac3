package local

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"lull.example/lull/internal/fleettest"
	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
)

// stormFaults are those that a storm draws. "Coordinator" in a name is the one that leads.
var stormFaults = map[string]fault{
	"kill-coordinator":           {record.Coordinator, func(s scene) error { return s.bounce(s.leader, keepDisk) }},
	"end-coordinator":            {record.Coordinator, func(s scene) error { fleettest.Stop(s.leader.Process); return s.bounce(s.leader, keepDisk) }},
	"stop-coordinator":           {record.Coordinator, func(s scene) error { return s.suspend(s.leader.Pid, s.length()) }},
	"kill-two-coordinators":      {record.Coordinator, scene.loseQuorum},
	"power-cut-coordinator":      {record.Coordinator, func(s scene) error { return s.cutPower(s.leader) }},
	"power-cut-all-coordinators": {record.Coordinator, func(s scene) error { return s.cutPower(s.fleet.Coordinators...) }},
	"old-disk-coordinator":       {record.Coordinator, func(s scene) error { return s.bounce(s.leader, s.oldDisk) }},
	"empty-disk-coordinator":     {record.Coordinator, func(s scene) error { return s.bounce(s.leader, blankDisk) }},
	"damaged-disk-coordinator":   {record.Coordinator, func(s scene) error { return s.bounce(s.leader, s.damagedDisk) }},
	"old-disk-follower":          {record.Daemon, func(s scene) error { return s.bounce(s.follower(), s.oldDisk) }},
	"empty-disk-follower":        {record.Daemon, func(s scene) error { return s.bounce(s.follower(), blankDisk) }},
	"full-coordinator":           {record.Daemon, func(s scene) error { return s.fill(s.leader) }},
	"full-follower":              {record.Daemon, func(s scene) error { return s.fill(s.follower()) }},
	"stalled-coordinator":        {record.Daemon, func(s scene) error { return s.stall(s.leader) }},
	"stalled-follower":           {record.Daemon, func(s scene) error { return s.stall(s.follower()) }},
	"cut-coordinator":            {record.Coordinator, func(s scene) error { return s.block(s.leader, s.daemons(), everything) }},
	"split-coordinators":         {record.Daemon, func(s scene) error { return s.block(s.leader, s.fleet.Coordinators, everything) }},
	"kill-readers":               {record.Reader, scene.killReaders},
	"stop-readers":               {record.Reader, scene.stopReaders},

	"kill-agent":       {record.Daemon, func(s scene) error { return s.signalAgent(s.host(), syscall.SIGKILL) }},
	"stop-agent":       {record.Daemon, func(s scene) error { return s.signalAgent(s.host(), syscall.SIGSTOP) }},
	"restart-agent":    {record.Daemon, func(s scene) error { return s.restartAgent(s.length(), keepDisk) }},
	"old-disk-agent":   {record.Daemon, func(s scene) error { return s.restartAgent(s.length(), s.oldDisk) }},
	"empty-disk-agent": {record.Daemon, func(s scene) error { return s.restartAgent(s.length(), emptyDisk) }},
	"kill-relays":      {record.Daemon, scene.killSomeIdleAgents},
	"cut-agent":        {record.Daemon, func(s scene) error { return s.block(s.host().Daemon, s.daemons(), everything) }},
	"cut-uplink":       {record.Uplink, func(s scene) error { return s.block(s.host().Daemon, s.fleet.Coordinators, everything) }},
	"cut-calls":        {record.Daemon, func(s scene) error { return s.block(s.host().Daemon, s.daemons(), "meta l4proto tcp") }},
	"cut-datagrams":    {record.Daemon, func(s scene) error { return s.block(s.host().Daemon, s.daemons(), "meta l4proto udp") }},
	"lossy-agent":      {record.Daemon, func(s scene) error { return s.block(s.host().Daemon, s.daemons(), "numgen random mod 5 0") }},

	"kill-gate":            {record.Crash, func(s scene) error { return s.killService(layout.Gate) }},
	"kill-store-leader":    {record.Crash, func(s scene) error { return s.killService(layout.Store) }},
	"kill-ledger-leader":   {record.Crash, func(s scene) error { return s.killService(layout.Ledger) }},
	"reboot-store-leader":  {record.PowerLoss, scene.reboot},
	"reboot-ledger-leader": {record.PowerLoss, scene.reboot},
	"destroy-host":         {record.PowerLoss, scene.destroy},
}

func (s scene) follower() *fleettest.Daemon {
	all := s.fleet.Coordinators
	return all[(slices.Index(all, s.leader)+1+s.random.IntN(2))%len(all)]
}

// bounce kills a coordinator, and brings it back with some disk.
func (s scene) bounce(c *fleettest.Daemon, change disk) error {
	c.Crash()
	return errors.Join(s.wait(), change(c.Home), c.Restart())
}

// blankDisk takes the key too.
func blankDisk(home string) error {
	return errors.Join(emptyDisk(home), os.RemoveAll(filepath.Join(home, "identity.pem")))
}

// loseQuorum strikes in a pause, which must then end by itself.
func (s scene) loseQuorum() error {
	s.admin.Do("pause", "--for", "15s")
	other := s.follower()
	other.Crash()
	s.leader.Crash()
	return errors.Join(fleettest.Sleep(s.ctx, longOutage), other.Restart(), s.leader.Restart())
}

// killSomeIdleAgents spares most, since 40 agents that start at once would fill the machine.
func (s scene) killSomeIdleAgents() (err error) {
	s.starting.Lock()
	idle := slices.Clone(s.fleet.Hosts[s.Hosts:][:max(s.Idle, 1)])
	s.starting.Unlock()
	for _, i := range s.random.Perm(len(idle))[:(len(idle)+3)/4] {
		err = errors.Join(err, signalAgentNow(idle[i], syscall.SIGKILL))
	}
	return errors.Join(err, fleettest.Sleep(s.ctx, time.Second))
}

func (s scene) killService(group string) error {
	member := s.member(group)
	s.starting.Lock()
	process := s.services[member.Name]
	s.starting.Unlock()
	err := process.Kill()
	process.Wait()
	return errors.Join(err, s.wait(), s.launchOne(s.victim, member))
}

// platform is the program for --gone-check. A file beside it says that a host has ended.
func (r *run) platform() string { return filepath.Join(r.Dir, "gone") }

// destroy ends a host for good. One with a new name takes over its services.
func (s scene) destroy() error {
	old := s.host()
	if err := errors.Join(old.LoseMemory(), os.RemoveAll(old.Home), os.WriteFile(s.platform()+"."+old.Name, nil, 0o600), s.wait()); err != nil {
		return err
	}
	s.starting.Lock()
	added, err := s.fleet.AddHost(s.ctx)
	for deadline := time.Now().Add(time.Minute); err != nil && time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		added, err = s.fleet.AddHost(s.ctx) // its invitation needs a leader
	}
	if hosts := s.fleet.Hosts; err == nil {
		hosts[s.victim], hosts[len(hosts)-1] = added, old
		err = os.MkdirAll(s.backupOf(added.Home), 0o700) // its old disk is an empty one
	}
	s.starting.Unlock()
	return cmp.Or(err, fleettest.Sleep(s.ctx, time.Second), s.launch(s.victim))
}
