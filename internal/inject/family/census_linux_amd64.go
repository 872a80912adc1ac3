package family

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

var gateMapping = fmt.Sprintf("map_files/%x-%x", gateAddress, gateAddress+pageSize)

// Has reports whether a process is a member that still has its stubs. It costs
// one system call.
func (g *Gate) Has(pid int) bool {
	has, _ := g.look(pid)
	return has
}

func (g *Gate) look(pid int) (bool, error) {
	name, err := os.Readlink(proc.Path(pid, gateMapping))
	return err == nil && (name == g.name || name == g.name+" (deleted)"), err
}

// FamilyOf reads a member's Family from its memory.
func (g *Gate) FamilyOf(pid int) (f Family, err error) {
	record := make([]byte, pageSize)
	if _, err := unix.ProcessVMReadv(pid, []unix.Iovec{{Base: &record[0], Len: pageSize}}, []unix.RemoteIovec{{Base: familyAddress, Len: pageSize}}, 0); err != nil {
		return f, fmt.Errorf("read the family of process %d: %w", pid, err)
	}
	record, _, _ = bytes.Cut(record, []byte{0})
	return f, json.Unmarshal(record, &f)
}

// Members lists the members on this host, but for those that skip reports.
func (g *Gate) Members(skip func(pid int) bool) []int {
	pids, _ := proc.All() // without /proc, nothing could have been started
	return slices.DeleteFunc(pids, func(pid int) bool { return skip != nil && skip(pid) || !g.Has(pid) })
}

// MayFork reports whether there may be members that never knocked. Go programs
// fork only to exec, so a fleet of them needs no search.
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
	for _, pid := range pids {
		if strangers[pid] && !known[pid] {
			continue
		}
		has, err := g.look(pid)
		if has || known[pid] && errors.Is(err, fs.ErrPermission) { // it may only have hidden its memory
			continue
		}
		stat, err := proc.ReadStat(pid)
		if err != nil || !known[pid] && !g.Has(stat.Parent) {
			strangers[pid] = true
			continue
		}
		// In this order, an exec or an exit that is under way cannot slip through.
		if kind, _ := g.KindOf(pid); kind != Lull && !following(pid) && !g.Has(pid) && hasMemory(pid) {
			f, _ := g.FamilyOf(stat.Parent)
			strays = append(strays, Stray{ID: stat.ID, Kind: kind, Family: f})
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
	for _, pid := range k.gate.Members(func(pid int) bool { return pid == innerPid }) {
		if proc.InnerID(pid) == innerPid && !try(pid) {
			return
		}
	}
}
