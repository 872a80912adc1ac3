package rig

import (
	"os"
	"slices"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/inject/trap"
)

// WatchWaits returns a function that says how the threads of a named process have fared at breakpoints. That needs no daemon.
func (f Fleet) WatchWaits(name string) func() trap.Waits {
	isIt := func(p api.Process) bool { return p.Name == name }
	processes := Must(f.Until(f.T.Context(), func(s api.Status) bool { return slices.ContainsFunc(s.Processes, isIt) })).Processes
	p := processes[slices.IndexFunc(processes, isIt)]
	file := members.RunDir(Must(os.ReadFile(home.Home(f.Host(p.Host).Home).LastRunDir()))).TrapFile(p.Incarnation)
	return func() trap.Waits { return Must(trap.ReadWaits(file)) }
}
