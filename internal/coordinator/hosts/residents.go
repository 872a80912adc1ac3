package hosts

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/hostapi"
)

// A Resident is a process and the way to it.
type Resident struct {
	api.Process
	Link *Link
	// Lost says that no host reports it any more, and that none has seen it end.
	Lost bool
}

// Find returns a process. If it has exited, it has no link, and a name only if that is remembered.
func (t *Table) Find(incarnation uint64) Resident {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if process, ok := t.living[incarnation]; ok {
		return process
	}
	return t.exits.byIncarnation[incarnation].Resident
}

// Residents returns the living processes that match, by group and name.
func (t *Table) Residents(match func(api.Process) bool) []Resident {
	t.mu.RLock()
	var found []Resident
	for _, process := range t.living {
		if match(process.Process) {
			found = append(found, process)
		}
	}
	t.mu.RUnlock()
	slices.SortFunc(found, func(a, b Resident) int {
		return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Name, b.Name), cmp.Compare(a.PID, b.PID))
	})
	return found
}

// canBeDebugged is also true of a process whose note only warns, as of a library with no hooks.
func canBeDebugged(p api.Process) bool { return p.Note == "" || p.Build != "" }

// Named returns the process with a name. A wrapper script and the program that
// it starts share a name, and then the one that can be debugged is meant.
func (t *Table) Named(name string) (Resident, error) {
	var names []string
	found := t.Residents(func(p api.Process) bool {
		names = append(names, p.Name)
		return p.Name == name
	})
	if len(found) == 0 {
		return Resident{}, rpc.Errorf(rpc.NotFound, "no process is named %q%s", name, suggest.Hint(name, names))
	}
	return found[max(0, slices.IndexFunc(found, func(r Resident) bool { return canBeDebugged(r.Process) }))], nil
}

// Only is Named for a caller that must not get the wrong process, where two were given one name.
func (t *Table) Only(name string) (Resident, error) {
	if twins := t.Residents(func(p api.Process) bool { return p.Name == name && canBeDebugged(p) }); len(twins) > 1 {
		return Resident{}, rpc.Errorf(rpc.Conflict, "%d processes are named %q, among them pid %d on %s and pid %d on %s; give each its own `lull run --name`, or none",
			len(twins), name, twins[0].PID, twins[0].Host, twins[1].PID, twins[1].Host)
	}
	return t.Named(name)
}

// Members returns the processes of a group that can be debugged, or all of them if none can.
func (t *Table) Members(group string) ([]Resident, error) {
	found := t.Residents(func(p api.Process) bool { return p.Group == group })
	if len(found) == 0 {
		return nil, rpc.Errorf(rpc.NotFound, "group %q has no members%s", group, suggest.Hint(group, t.KnownGroups()))
	}
	if slices.ContainsFunc(found, func(r Resident) bool { return canBeDebugged(r.Process) }) {
		found = slices.DeleteFunc(found, func(r Resident) bool { return !canBeDebugged(r.Process) })
	}
	return found, nil
}

// Pick returns the process with a name, or else the members of a group, which may be api.AnyGroup.
func (t *Table) Pick(name, group string) ([]Resident, error) {
	if name != "" {
		process, err := t.Only(name)
		return []Resident{process}, err
	}
	if group != api.AnyGroup {
		return t.Members(group)
	}
	all := t.Residents(func(p api.Process) bool { return !p.NotGo })
	if len(all) == 0 {
		return nil, rpc.Errorf(rpc.NotFound, "the fleet has no Go processes")
	}
	return all, nil
}

// KnownGroups returns every group that has had a member.
func (t *Table) KnownGroups() []string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Collect(maps.Keys(t.groups))
}

// Arming adds up a breakpoint's state over the hosts, but for its Skips. Members of a host that has
// not answered for it as it is now count as unarmed.
func (t *Table) Arming(id int, intent hostapi.Intent) hostapi.Arming {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var total hostapi.Arming
	for _, link := range t.byID {
		arming, answered := link.inventory.Arming[id]
		reason := "its host " + link.Name + " has not answered"
		if theirs, found := link.intents.Load().ByID[id]; found && theirs.Revision < intent.Revision {
			arming.Armed, arming.Unarmed, answered = 0, nil, false
			reason += ", and still has the breakpoint as it was before"
		}
		total.Armed += arming.Armed
		total.Warning = max(total.Warning, arming.Warning) // the same one, in any order
		total.WhySlow = max(total.WhySlow, arming.WhySlow)
		total.Unarmed = append(total.Unarmed, arming.Unarmed...)
		if answered || intent.Disabled {
			continue
		}
		for _, process := range link.inventory.Processes {
			if intent.Covers(process.Group) {
				total.Unarmed = append(total.Unarmed, api.Unarmed{Process: process.Name, Reason: reason})
			}
		}
	}
	slices.SortFunc(total.Unarmed, func(a, b api.Unarmed) int { return cmp.Compare(a.Process, b.Process) })
	return total
}

// Skips are the passes that one boot of a host could not list at a breakpoint.
type Skips struct {
	Version   uint64      `json:"version"`             // a higher one is newer
	Lost      int         `json:"lost,omitempty"`      // only in what formats 1 to 4 stored
	Condition string      `json:"condition,omitempty"` // to which the faults belong
	Faults    []api.Fault `json:"faults,omitempty"`
}

// Skips returns those of the hosts' latest inventories, by epoch.
func (t *Table) Skips(id int) map[uint64]Skips {
	t.mu.RLock()
	defer t.mu.RUnlock()
	all := map[uint64]Skips{}
	for _, link := range t.byID {
		stamp := link.inventory.Skips
		if arming, answered := link.inventory.Arming[id]; answered && (stamp.Version > 0 || len(arming.Faults) > 0) {
			all[stamp.Epoch] = Skips{Version: stamp.Version, Condition: link.intents.Load().ByID[id].Condition, Faults: arming.Faults}
		}
	}
	return all
}

// StillArmed names the members whose hosts have not heard that a breakpoint has been disabled or cleared.
func (t *Table) StillArmed(id int) (names []string) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, link := range t.byID {
		theirs, found := link.intents.Load().ByID[id]
		for _, process := range link.inventory.Processes {
			if found && !theirs.Disabled && theirs.Covers(process.Group) && !process.NotGo {
				names = append(names, process.Name)
			}
		}
	}
	slices.Sort(names)
	return names
}

// hostTimeout is how long one read may take before its host counts as unreachable.
const hostTimeout = 10 * time.Second

// Ask calls the agent of a process.
func Ask[Request, Reply any](ctx context.Context, method rpc.Method[Request, Reply], process Resident, request Request) (reply Reply, err error) {
	if process.Link == nil {
		return reply, Exited(process)
	}
	ctx, cancel := context.WithTimeout(ctx, hostTimeout)
	defer cancel()
	defer context.AfterFunc(process.Link.Ctx, cancel)()
	reply, err = method.Call(ctx, process.Link.Client, request)
	if code := rpc.CodeOf(err); code == rpc.Unavailable || code == rpc.Unauthenticated || err != nil && ctx.Err() != nil {
		err = Silent(process)
	}
	return reply, err
}

// Exited is the error for a process that has, or is lost.
func Exited(process Resident) error {
	if process.Lost {
		return rpc.Errorf(rpc.NotFound, "no host reports process %s any more", process.Name)
	}
	return rpc.Errorf(rpc.NotFound, "process %s has exited", process.Name)
}

// Silent is the error for a process whose host does not answer.
func Silent(process Resident) error {
	return rpc.Errorf(rpc.Unavailable, "host %s, which runs %s, does not answer", process.Host, process.Name)
}
