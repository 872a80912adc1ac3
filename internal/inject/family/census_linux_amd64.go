package family

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/tracee"
)

var gateMapping = fmt.Sprintf("map_files/%x-%x", gateAddress, gateAddress+pageSize)

// Has reports whether a process is a member that still has its stubs. For most that
// are not, it costs one system call.
func (g *Gate) Has(pid int) bool {
	m, _ := gateOf(pid)
	return g.is(m)
}

func (g *Gate) is(m tracee.Mapping) bool {
	return m.Inode == g.mapping.Inode && m.Device == g.mapping.Device
}

// gateOf returns what a process has mapped in the gate's place.
func gateOf(pid int) (tracee.Mapping, error) {
	if _, err := os.Readlink(proc.Path(pid, gateMapping)); errors.Is(err, fs.ErrNotExist) {
		return tracee.Mapping{}, nil
	}
	return tracee.MappingAt(pid, gateAddress)
}

// Severed lists the processes of this home that have an earlier gate, since its file
// was removed or is out of sight. No agent can reach the clock that they read.
func (g *Gate) Severed() map[int]Family {
	// Once a mount namespace has gone, its files' paths begin at their file system.
	folderAndName := func(m tracee.Mapping) string {
		folder, name := path.Split(strings.TrimSuffix(m.Path, " (deleted)"))
		return path.Join(path.Base(folder), name)
	}
	pids, _ := proc.All()
	severed := map[int]Family{}
	for _, pid := range pids {
		if m, _ := gateOf(pid); !g.is(m) && folderAndName(m) == folderAndName(g.mapping) {
			if f, err := g.FamilyOf(pid); err == nil && cmp.Or(f.Home, g.Home) == g.Home {
				severed[pid] = f
			}
		}
	}
	return severed
}

// FamilyOf reads a member's Family from its memory.
func (g *Gate) FamilyOf(pid int) (f Family, err error) {
	record := make([]byte, familyBytes)
	if err := proc.Peek(pid, familyAddress, record); err != nil {
		return f, fmt.Errorf("read the family of process %d: %w", pid, err)
	}
	record, _, _ = bytes.Cut(record, []byte{0})
	return f, json.Unmarshal(record, &f)
}

// Members lists the members on this host, but for those that are known. One that the
// agent may not look at, as when it is not dumpable, counts if it is a member's fork.
func (g *Gate) Members(known map[int]bool) (found []int) {
	pids, _ := proc.All() // without /proc, nothing could have been started
	var hidden []proc.Stat
	for _, pid := range pids {
		if known[pid] {
			continue
		}
		if m, err := gateOf(pid); g.is(m) {
			found = append(found, pid)
		} else if errors.Is(err, fs.ErrPermission) {
			if stat, err := proc.ReadStat(pid); err == nil && stat.IsFork() && !stat.Exited() {
				hidden = append(hidden, stat)
			}
		}
	}
	for before := -1; before != len(hidden); { // a generation at a time
		before = len(hidden)
		hidden = slices.DeleteFunc(hidden, func(stat proc.Stat) bool {
			isKin := known[stat.Parent] || slices.Contains(found, stat.Parent)
			if isKin {
				found = append(found, stat.Pid)
			}
			return isKin
		})
	}
	return found
}

// MayFork reports whether there may be members that never knocked. Go programs
// fork only to exec, so a fleet of them needs no search until the hook has seen one do otherwise.
func (g *Gate) MayFork() bool { return g.page.forks.Load() != 0 }

// Strays lists the processes that have lost their stubs, among known and among
// the children of members. That takes an exec with no agent, of a set-user-ID or
// 32-bit program, or from a place that has no hook. Processes that the agent is
// following through an exec are not strays.
//
// Most of a machine's processes have nothing to do with the fleet. It adds those to
// strangers, and passes over them next time, so clear that now and then: pids are used again.
func (g *Gate) Strays(known, strangers map[int]bool, following func(pid int) bool) []Stray {
	pids, _ := proc.All()
	var strays []Stray
	outsiders := map[int]bool{} // parents that are no members; most processes share a few
	for _, pid := range pids {
		if strangers[pid] && !known[pid] {
			continue
		}
		parent, err := proc.ParentOf(pid)
		if err == nil && !known[parent] && !outsiders[parent] {
			outsiders[parent] = !g.Has(parent)
		}
		if err != nil || !known[pid] && outsiders[parent] {
			strangers[pid] = true
			continue
		}
		m, err := gateOf(pid)
		hidden := errors.Is(err, fs.ErrPermission)
		if hasGate := m.Inode != "" && m.Inode != "0"; hasGate {
			strangers[pid] = !g.is(m) // as when several hosts share a machine
			continue
		}
		if known[pid] && hidden { // it may only have hidden its memory
			continue
		}
		stat, err := proc.ReadStat(pid)
		if err != nil || hidden && stat.IsFork() {
			continue
		}
		// In this order, an exec or an exit that is under way cannot slip through.
		if kind, _ := g.KindOf(pid); kind != Lull && !following(pid) && !g.Has(pid) && hasMemory(pid) {
			f, _ := g.FamilyOf(stat.Parent)
			strays = append(strays, Stray{ID: stat.ID, Kind: kind, Family: f, Parent: stat.Parent})
		}
	}
	return strays
}

func hasMemory(pid int) bool {
	_, err := proc.Status(pid, "VmSize")
	return err == nil
}

// A Thread names a thread in the agent's PID namespace.
type Thread struct{ Pid, Tid int }

// Suspects yields the threads that may have knocked, likeliest first. Members in
// different PID namespaces can have the same IDs; IsAt tells them apart.
func (k *Knock) Suspects(yield func(Thread) bool) {
	innerPid, innerTid := int(k.ids>>32), int(uint32(k.ids))
	try := func(pid int) bool {
		tid, err := proc.FindThread(pid, innerTid)
		return err != nil || yield(Thread{pid, tid})
	}
	if k.gate.Has(innerPid) && !try(innerPid) {
		return
	}
	for _, pid := range k.gate.Members(map[int]bool{innerPid: true}) {
		if proc.InnerID(pid) == innerPid && !try(pid) {
			return
		}
	}
}
