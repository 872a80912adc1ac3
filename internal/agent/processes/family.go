package processes

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"time"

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
	escapedNote    = "on real time: its agent died while its exec waited for the program's file; restart it"
	strayNote      = "on real time: it was started with no agent, is set-user-ID or 32-bit, has too strict a seccomp filter, or its exec has no hook; restart it with `lull run`"
)

// adoptUnrecorded lists the last agent's processes that its files no longer describe.
func (k *Keeper) adoptUnrecorded() {
	for _, pid := range k.launcher.Gate.Members(k.config.Members.LivingPids()) {
		if stat, err := proc.ReadStat(pid); err == nil && !stat.IsFork() && !launch.IsUnfinished(string(k.config.Dir), stat.ID) {
			k.listFork(pid, unrecordedNote)
		}
	}
	k.listSevered()
	for _, m := range k.config.Members.Living() {
		k.noteSandbox(m.ID, family.SandboxOf(m.PID))
	}
}

// noteSandbox names a process whose seccomp filters keep some of it on real time.
func (k *Keeper) noteSandbox(id proc.ID, filters sandbox.State) {
	warning := filters.Warning()
	if warning == "" {
		return
	}
	if k.config.Members.WithID(id) == nil {
		k.listFork(id.Pid, forkNote)
	}
	if m := k.config.Members.WithID(id); m != nil {
		m.Sandboxed.Store(&warning)
		k.config.Uplink.InventoryChanged()
	}
}

func (k *Keeper) listSevered() {
	for pid, f := range k.launcher.Gate.Severed() {
		id, err := proc.Identify(pid)
		if earlier := k.config.Members.WithID(id); err == nil && (earlier == nil || !earlier.Severed) {
			slog.Warn("stops are off for a process: "+severedNote, "group", f.Group, "pid", pid)
			k.addUnlaunched(members.Record{Process: api.Process{Name: cmp.Or(f.Name, f.Group), Group: f.Group, Note: severedNote, Severed: true}, ID: id}, earlier)
		}
	}
}

// listEscaped turns stops off while a program runs whose exec outlasted the last agent, since it would notice a pause.
func (k *Keeper) listEscaped(p launch.Process) {
	strays := k.launcher.Gate.Strays(map[int]bool{p.ID.Pid: true}, map[int]bool{}, func(pid int) bool { return pid != p.ID.Pid })
	if !slices.ContainsFunc(strays, func(stray family.Stray) bool { return stray.ID == p.ID }) {
		return
	}
	record := members.Record{Process: api.Process{Name: cmp.Or(p.Name, p.Group), Group: p.Group, Note: escapedNote, Severed: true}, ID: p.ID}
	earlier := k.config.Members.WithID(p.ID)
	if earlier != nil {
		record.Name = earlier.Name
	}
	slog.Warn("stops are off for a process that runs "+escapedNote, "process", record.Name, "pid", p.ID.Pid)
	k.addUnlaunched(record, earlier)
}

// ListFork lists a fork that a pause could not stop.
func (k *Keeper) ListFork(pid int) { k.listFork(pid, forkNote) }

// listFork lists a process that has the stubs and no record, under its family's name.
func (k *Keeper) listFork(pid int, note string) {
	stat, err := proc.ReadStat(pid)
	if err != nil {
		return
	}
	f, _ := k.launcher.Gate.FamilyOf(pid) // without it, the parent names it
	record := members.Record{Process: api.Process{Name: cmp.Or(f.Name, f.Group, stat.Command), Group: f.Group, Note: note, NotGo: stat.IsFork()}, ID: stat.ID}
	if kin := k.config.Members.Find(func(m *members.Member) bool { return m.ID == f.Root || m.PID == stat.Parent }); kin != nil {
		record.Name, record.Group = kin.Name, kin.Group
	}
	k.addUnlaunched(record, nil)
}

// forks lists the processes that came of a fork with no exec, and are not members in their own right.
func (k *Keeper) forks(known map[int]bool) []int {
	if !k.launcher.Gate.MayFork() {
		return nil
	}
	return k.launcher.Gate.Members(known)
}

// nameFor keeps a process's name across an exec, and makes one up if none was
// given. Wrappers share a name with the Go program that they start.
func (k *Keeper) nameFor(p launch.Process, incarnation token.Incarnation) string {
	earlier := k.config.Members.WithID(p.ID)
	if earlier != nil && earlier.Group == p.Group && (p.Name == "" || p.Inherited && !earlier.NotGo) {
		return earlier.Name
	}
	name := p.Name
	if root := k.config.Members.WithID(p.Root); p.Inherited && root != nil {
		name = cmp.Or(name, root.Name)
	}
	if name == "" {
		return fmt.Sprintf("%s-%05x", p.Group, uint64(incarnation)&0xfffff)
	}
	taken := func(m *members.Member) bool { return m.Name == name && !m.NotGo }
	if p.Inherited && p.Kind == family.Go && k.config.Members.Find(taken) != nil {
		return fmt.Sprintf("%s.%d", name, p.ID.Pid)
	}
	return name
}

// FreezeForks reports whether all forks stopped. One may fork again before it stops,
// so the search goes on until it finds nothing.
func (k *Keeper) FreezeForks(limit time.Duration, freeze func(pids []int) bool) bool {
	defer k.suspectStrays()
	seen, all := k.config.Members.LivingPids(), true
	for began := time.Now(); time.Since(began) < limit; {
		forks := k.forks(seen)
		if len(forks) == 0 {
			return all
		}
		all = freeze(forks) && all
		for _, pid := range forks {
			seen[pid] = true
		}
	}
	return false
}

// noteExit handles the end of a member's process. A server that daemonises leaves
// only a fork, which must be listed first, or the host would seem idle.
func (k *Keeper) noteExit(m *members.Member) {
	survivor := func(other *members.Member) bool { return other.Group == m.Group && other != m && other.ID.Alive() }
	if m.Severed && !m.Exited.Load() {
		k.listSevered() // it may leave forks
	} else if !m.Exited.Load() && k.config.Members.Find(survivor) == nil {
		for _, pid := range k.forks(k.config.Members.LivingPids()) {
			if f, _ := k.launcher.Gate.FamilyOf(pid); f.Group == m.Group {
				k.listFork(pid, orphanNote)
			}
		}
	}
	k.markExited(m)
}

// addUnlaunched lists a process that did not pass through Prepare, in place of
// earlier, unless an exec has listed it meanwhile.
func (k *Keeper) addUnlaunched(record members.Record, earlier *members.Member) {
	record.PID, record.Incarnation, record.Began = record.ID.Pid, uint64(token.NewIncarnation()), k.config.Page.Real()
	record.Executable, _ = os.Readlink(proc.Path(record.PID, "exe")) // only for show
	m := &members.Member{Record: record}
	k.config.Dir.Save(record)
	if err := k.addMemberIf(m, func() bool { return k.config.Members.WithID(m.ID) == earlier }); err != nil {
		k.config.Dir.Drop(m.Incarnation)
		return
	}
	k.config.Arming.Arm(m) // so that breakpoints name it as unarmed
	k.config.Uplink.InventoryChanged()
}

// suspectStrays asks for a search soon.
func (k *Keeper) suspectStrays() {
	select {
	case k.strayHint <- struct{}{}:
	default:
	}
}

// watchStrays searches at the start, since execs may have found no agent, and
// then on suspicion and now and then.
func (k *Keeper) watchStrays(ctx context.Context) error {
	strangers, afresh := map[int]bool{}, time.NewTimer(jittered(strayPeriod))
	for ctx.Err() == nil {
		notify.Sleep(ctx, jittered(strayDelay))
		k.listStrays(strangers)
		select {
		case <-ctx.Done():
		case <-k.strayHint:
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
func (k *Keeper) listStrays(strangers map[int]bool) {
	living := map[proc.ID]*members.Member{}
	for _, m := range k.config.Members.Living() {
		living[m.ID] = m
	}
	if len(living) == 0 {
		return
	}
	for _, stray := range k.launcher.Gate.Strays(k.config.Members.LivingPids(), strangers, k.launcher.Following) {
		earlier := living[stray.ID]
		kin := cmp.Or(earlier, living[stray.Family.Root], k.config.Members.Find(func(m *members.Member) bool { return m.PID == stray.Parent }))
		record := members.Record{ID: stray.ID}
		record.NotGo = stray.Kind != family.Go
		record.Name, record.Group, record.Note = cmp.Or(stray.Family.Name, stray.Family.Group), stray.Family.Group, strayNote
		if kin != nil {
			record.Name, record.Group = kin.Name, kin.Group
		}
		if record.Group != "" && (earlier == nil || earlier.Note != strayNote && !earlier.Severed) {
			slog.Warn("a process runs "+strayNote, "process", record.Name, "pid", stray.ID.Pid)
			k.addUnlaunched(record, earlier)
		}
	}
}
