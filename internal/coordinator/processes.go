package coordinator

import (
	"cmp"
	"maps"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/hostapi"
)

// A resident is a process and the way to it.
type resident struct {
	api.Process
	link *hostLink
}

// find returns a process. If it has exited, it has no link, and a name only if that is remembered.
func (t *hostTable) find(incarnation uint64) resident {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if process, ok := t.living[incarnation]; ok {
		return process
	}
	return resident{Process: t.exited[incarnation]}
}

// residents returns the living processes that match, by group and name.
func (t *hostTable) residents(match func(api.Process) bool) []resident {
	t.mu.RLock()
	var found []resident
	for _, process := range t.living {
		if match(process.Process) {
			found = append(found, process)
		}
	}
	t.mu.RUnlock()
	slices.SortFunc(found, func(a, b resident) int {
		return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Name, b.Name), cmp.Compare(a.PID, b.PID))
	})
	return found
}

// named returns the process with a name. A wrapper script and the program that
// it starts share a name, and then the one that can be debugged is meant.
func (t *hostTable) named(name string) (resident, error) {
	var names []string
	found := t.residents(func(p api.Process) bool {
		names = append(names, p.Name)
		return p.Name == name
	})
	if len(found) == 0 {
		return resident{}, rpc.Errorf(rpc.NotFound, "no process is named %q%s", name, suggest.Hint(name, names))
	}
	return found[max(0, slices.IndexFunc(found, func(r resident) bool { return r.Note == "" }))], nil
}

// only is named for a caller that must not get the wrong process, where two were given one name.
func (t *hostTable) only(name string) (resident, error) {
	if twins := t.residents(func(p api.Process) bool { return p.Name == name && p.Note == "" }); len(twins) > 1 {
		return resident{}, rpc.Errorf(rpc.Conflict, "%d processes are named %q, among them pid %d on %s and pid %d on %s; give each its own `lull run --name`, or none",
			len(twins), name, twins[0].PID, twins[0].Host, twins[1].PID, twins[1].Host)
	}
	return t.named(name)
}

// members returns the processes of a group that can be debugged, or all of them if none can.
func (t *hostTable) members(group string) ([]resident, error) {
	found := t.residents(func(p api.Process) bool { return p.Group == group })
	if len(found) == 0 {
		return nil, rpc.Errorf(rpc.NotFound, "group %q has no members%s", group, suggest.Hint(group, t.knownGroups()))
	}
	if slices.ContainsFunc(found, func(r resident) bool { return r.Note == "" }) {
		found = slices.DeleteFunc(found, func(r resident) bool { return r.Note != "" })
	}
	return found, nil
}

func (t *hostTable) knownGroups() []string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Collect(maps.Keys(t.groups))
}

// arming adds up a breakpoint's state over the hosts. Members of a host that has
// not answered for it count as unarmed.
func (t *hostTable) arming(id int, intent hostapi.Intent) hostapi.Arming {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var total hostapi.Arming
	for _, link := range t.byID {
		arming, answered := link.inventory.Arming[id]
		total.Armed += arming.Armed
		total.Lost += arming.Lost
		total.Faults = api.AddFaults(total.Faults, arming.Faults...)
		total.Warning = max(total.Warning, arming.Warning) // the same one, in any order
		total.Unarmed = append(total.Unarmed, arming.Unarmed...)
		if answered {
			continue
		}
		for _, process := range link.inventory.Processes {
			if intent.Covers(process.Group) {
				total.Unarmed = append(total.Unarmed, api.Unarmed{Process: process.Name, Reason: "its host " + link.name + " has not answered"})
			}
		}
	}
	slices.SortFunc(total.Faults, func(a, b api.Fault) int { return cmp.Compare(a.Reason, b.Reason) })
	slices.SortFunc(total.Unarmed, func(a, b api.Unarmed) int { return cmp.Compare(a.Process, b.Process) })
	return total
}
