package agent

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/inject/launch"
	"lull.example/lull/internal/inject/sandbox"
	"lull.example/lull/internal/token"
)

const (
	// strayPeriod is the longest time between searches of every process for lost stubs.
	strayPeriod = 30 * time.Second
	// strayDelay keeps a search out of the way of the pause or exec that caused it.
	strayDelay = 400 * time.Millisecond

	forkNote       = "a fork"
	orphanNote     = "a fork that outlived its parent"
	unrecordedNote = "the agent restarted and found no record of it, so it pauses but takes no breakpoints; restart it"
	severedNote    = "its clock is out of the agent's reach, since the agent's files in " + members.SharedMemory + " were removed; restart it, and see that nothing removes them (RemoveIPC in logind.conf)"
	strayNote      = "on real time: it was started with no agent, is set-user-ID or 32-bit, has too strict a seccomp filter, or its exec has no hook; restart it with `lull run`"
)

// The familyService keeps track of the processes that members start.
type familyService struct {
	*host
	arming    *armService
	launching *memberService
	pausing   *pauseService

	strayHint chan struct{} // asks for a search for lost stubs
}

// openFamilies prepares to follow the services' forks and execs.
func (a *familyService) openFamilies() (err error) {
	a.strayHint = make(chan struct{}, 1)
	a.launcher = &launch.Server{Hooks: launchHooks{a.launching}, Dir: string(a.dir), Users: a.config.Users, Lost: a.suspectStrays, Sandboxed: a.noteSandbox}
	if a.launcher.Gate, err = family.Open(a.dir.Gate()); err != nil {
		return err
	}
	var folder unix.Stat_t
	err = unix.Stat(string(a.config.Home), &folder)
	a.launcher.Gate.Home = fmt.Sprintf("%x:%x", folder.Dev, folder.Ino)
	return err
}

// adoptUnrecorded lists the last agent's processes that its files no longer describe.
func (a *familyService) adoptUnrecorded() {
	for _, pid := range a.launcher.Gate.Members(a.livingPids()) {
		if stat, err := proc.ReadStat(pid); err == nil && !stat.IsFork() && !launch.IsUnfinished(string(a.dir), stat.ID) {
			a.listFork(pid, unrecordedNote)
		}
	}
	a.listSevered()
	for _, m := range a.members.Living() {
		a.noteSandbox(m.ID, family.SandboxOf(m.PID))
	}
}

// noteSandbox names a process whose seccomp filters keep some of it on real time.
func (a *familyService) noteSandbox(id proc.ID, filters sandbox.State) {
	warning := filters.Warning()
	if warning == "" {
		return
	}
	if a.members.WithID(id) == nil {
		a.listFork(id.Pid, forkNote)
	}
	if m := a.members.WithID(id); m != nil {
		m.Sandboxed.Store(&warning)
		a.uplink.InventoryChanged()
	}
}

func (a *familyService) listSevered() {
	for pid, f := range a.launcher.Gate.Severed() {
		id, err := proc.Identify(pid)
		if earlier := a.members.WithID(id); err == nil && (earlier == nil || !earlier.Severed) {
			slog.Warn("stops are off for a process: "+severedNote, "group", f.Group, "pid", pid)
			a.addUnlaunched(members.Record{Process: api.Process{Name: cmp.Or(f.Name, f.Group), Group: f.Group, Note: severedNote, Severed: true}, ID: id}, earlier)
		}
	}
}

// listFork lists a process that has the stubs and no record, under its family's name.
func (a *familyService) listFork(pid int, note string) {
	stat, err := proc.ReadStat(pid)
	if err != nil {
		return
	}
	f, _ := a.launcher.Gate.FamilyOf(pid) // without it, the parent names it
	record := members.Record{Process: api.Process{Name: cmp.Or(f.Name, f.Group, stat.Command), Group: f.Group, Note: note, NotGo: stat.IsFork()}, ID: stat.ID}
	if kin := a.members.Find(func(m *members.Member) bool { return m.ID == f.Root || m.PID == stat.Parent }); kin != nil {
		record.Name, record.Group = kin.Name, kin.Group
	}
	a.addUnlaunched(record, nil)
}

// forks lists the processes that came of a fork with no exec, and are not members in their own right.
func (a *familyService) forks(known map[int]bool) []int {
	if !a.launcher.Gate.MayFork() {
		return nil
	}
	return a.launcher.Gate.Members(known)
}

// nameFor keeps a process's name across an exec, and makes one up if none was
// given. Wrappers share a name with the Go program that they start.
func (a *familyService) nameFor(p launch.Process, incarnation token.Incarnation) string {
	earlier := a.members.WithID(p.ID)
	if earlier != nil && earlier.Group == p.Group && (p.Name == "" || p.Inherited && !earlier.NotGo) {
		return earlier.Name
	}
	name := p.Name
	if root := a.members.WithID(p.Root); p.Inherited && root != nil {
		name = cmp.Or(name, root.Name)
	}
	if name == "" {
		return fmt.Sprintf("%s-%05x", p.Group, uint64(incarnation)&0xfffff)
	}
	taken := func(m *members.Member) bool { return m.Name == name && !m.NotGo }
	if p.Inherited && p.Kind == family.Go && a.members.Find(taken) != nil {
		return fmt.Sprintf("%s.%d", name, p.ID.Pid)
	}
	return name
}

// freezeForks reports whether all forks stopped. One may fork again before it stops,
// so the search goes on until it finds nothing.
func (a *familyService) freezeForks() bool {
	defer a.suspectStrays()
	seen, all := a.livingPids(), true
	for began := time.Now(); time.Since(began) < freezeTimeout; {
		forks := a.forks(seen)
		if len(forks) == 0 {
			return all
		}
		all = a.pausing.freezeProcesses(forks...) && all
		for _, pid := range forks {
			seen[pid] = true
		}
	}
	return false
}

// noteExit handles the end of a member's process. A server that daemonises leaves
// only a fork, which must be listed first, or the host would seem idle.
func (a *familyService) noteExit(m *members.Member) {
	survivor := func(other *members.Member) bool { return other.Group == m.Group && other != m && other.ID.Alive() }
	if m.Severed && !m.Exited.Load() {
		a.listSevered() // it may leave forks
	} else if m.NotGo && !m.Exited.Load() && a.members.Find(survivor) == nil {
		for _, pid := range a.forks(a.livingPids()) {
			if f, _ := a.launcher.Gate.FamilyOf(pid); f.Group == m.Group {
				a.listFork(pid, orphanNote)
			}
		}
	}
	a.launching.markExited(m)
}

// addUnlaunched lists a process that did not pass through Prepare, in place of
// earlier, unless an exec has listed it meanwhile.
func (a *familyService) addUnlaunched(record members.Record, earlier *members.Member) {
	record.PID, record.Incarnation, record.Began = record.ID.Pid, uint64(token.NewIncarnation()), a.page.Real()
	record.Executable, _ = os.Readlink(proc.Path(record.PID, "exe")) // only for show
	m := &members.Member{Record: record}
	a.dir.Save(record)
	if err := a.launching.addMemberIf(m, func() bool { return a.members.WithID(m.ID) == earlier }); err != nil {
		a.dir.Drop(m.Incarnation)
		return
	}
	a.arming.arm(m) // so that breakpoints name it as unarmed
	a.uplink.InventoryChanged()
}

// suspectStrays asks for a search soon.
func (a *familyService) suspectStrays() {
	select {
	case a.strayHint <- struct{}{}:
	default:
	}
}

// watchStrays searches at the start, since execs may have found no agent, and
// then on suspicion and now and then.
func (a *familyService) watchStrays(ctx context.Context) error {
	strangers, afresh := map[int]bool{}, time.NewTimer(jittered(strayPeriod))
	for ctx.Err() == nil {
		notify.Sleep(ctx, jittered(strayDelay))
		a.listStrays(strangers)
		select {
		case <-ctx.Done():
		case <-a.strayHint:
		case <-afresh.C:
			clear(strangers)
			afresh.Reset(jittered(strayPeriod))
		}
	}
	return nil
}

// jittered keeps agents that share a machine from all searching at once.
func jittered(most time.Duration) time.Duration { return most - rand.N(most/2) }

// listStrays shows each process that has lost its stubs in the status and the log.
func (a *familyService) listStrays(strangers map[int]bool) {
	living := map[proc.ID]*members.Member{}
	for _, m := range a.members.Living() {
		living[m.ID] = m
	}
	if len(living) == 0 {
		return
	}
	for _, stray := range a.launcher.Gate.Strays(a.livingPids(), strangers, a.launcher.Following) {
		earlier := living[stray.ID]
		kin := cmp.Or(earlier, living[stray.Family.Root], a.members.Find(func(m *members.Member) bool { return m.PID == stray.Parent }))
		record := members.Record{ID: stray.ID}
		record.NotGo = stray.Kind != family.Go
		record.Name, record.Group, record.Note = cmp.Or(stray.Family.Name, stray.Family.Group), stray.Family.Group, strayNote
		if kin != nil {
			record.Name, record.Group = kin.Name, kin.Group
		}
		if record.Group != "" && (earlier == nil || earlier.Note != strayNote) {
			slog.Warn("a process runs "+strayNote, "process", record.Name, "pid", stray.ID.Pid)
			a.addUnlaunched(record, earlier)
		}
	}
}
