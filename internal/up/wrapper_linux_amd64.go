package up

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/fleetfile"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/inject/launch"
)

// Nothing says whether a script will start a Go program, but its last run shows what it did start.

const (
	ticksPerSecond = 100 // of a proc.ID
	// helperLife is how long a Go program of another name must run to be taken for the service's, as after a change of version.
	helperLife = 5 * time.Second
)

// programOf returns the file name of the oldest Go program that a service runs, or "". One that it started long after itself is some job's.
func programOf(h home.Home, service *child, name string) string {
	programs := programsOf(h, service, name)
	if len(programs) == 0 {
		return ""
	}
	oldest := slices.MinFunc(programs, func(a, b members.Record) int { return cmp.Compare(a.ID.Start, b.ID.Start) })
	if root, _ := rootOf(oldest.ID.Pid, service, name); time.Duration(oldest.ID.Start-root.Start)*time.Second/ticksPerSecond > startPatience {
		return ""
	}
	return filepath.Base(oldest.Executable)
}

// programsOf lists the Go programs of a service that have been armed, and run.
func programsOf(h home.Home, service *child, name string) []members.Record {
	dir, _, err := members.RunDirOf(h)
	if err != nil {
		return nil
	}
	records, _ := dir.Records() // one may go while they are read
	return slices.DeleteFunc(records, func(r members.Record) bool {
		if r.NotGo || !r.ID.Alive() {
			return true
		}
		_, descends := rootOf(r.ID.Pid, service, name)
		return !descends || launch.IsUnderWay(string(dir), r.ID.Pid)
	})
}

// awaitProgram reports whether a service runs its program, has failed or has ended, before patience ends.
func (s *supervisor) awaitProgram(ctx context.Context, process fleetfile.Process, service *child, program string) bool {
	h, seen := s.homeOf(process.Host), map[proc.ID]time.Time{}
	for watch := startStopwatch(h); ctx.Err() == nil && watch.elapsed() < startPatience; time.Sleep(pollPeriod) {
		for _, r := range programsOf(h, service, process.Name) {
			seen[r.ID] = cmp.Or(seen[r.ID], time.Now())
			if r.ID.Pid == service.pid || filepath.Base(r.Executable) == program || time.Since(seen[r.ID]) > helperLife {
				return true
			}
		}
		if service.gone() && service.status != 0 || s.children.hasEnded(service, process.Name) {
			return true
		}
	}
	return false
}
