package up

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

// startedBy returns the file names of the Go programs that a service runs. One that it started long after itself is some job's.
func startedBy(h home.Home, service *child, name string) (files []string) {
	for _, r := range programsOf(h, service, name) {
		if root, _ := rootOf(r.ID.Pid, service, name); time.Duration(r.ID.Start-root.Start)*time.Second/ticksPerSecond <= startPatience {
			files = append(files, filepath.Base(r.Executable))
		}
	}
	slices.Sort(files)
	return slices.Compact(files) // the next run may have fewer workers
}

// programsOf lists the Go programs of a service that have been armed, and run. It leaves out those that another of them has started.
func programsOf(h home.Home, service *child, name string) []members.Record {
	dir, _, err := members.RunDirOf(h)
	if err != nil {
		return nil
	}
	records, _ := dir.Records() // one may go while they are read
	programs := slices.DeleteFunc(records, func(r members.Record) bool {
		if r.NotGo || !r.ID.Alive() {
			return true
		}
		_, descends := rootOf(r.ID.Pid, service, name)
		return !descends || launch.IsUnderWay(string(dir), r.ID.Pid)
	})
	return slices.DeleteFunc(slices.Clone(programs), func(r members.Record) bool { return isBelow(r.ID.Pid, programs) })
}

func isBelow(pid int, programs []members.Record) bool {
	for stat, err := proc.ReadStat(pid); err == nil && stat.Parent != os.Getpid(); stat, err = proc.ReadStat(stat.Parent) {
		if slices.ContainsFunc(programs, func(r members.Record) bool { return r.ID.Pid == stat.Parent }) {
			return true
		}
	}
	return false
}

// awaitWrapper waits for a restarted service to run its earlier programs, but not for the dropped ones, and returns
// those that it has yet to run. A script may have left some out on purpose. One that runs no Go program at all has failed,
// so the rest of its group must stay as it is.
func (s *supervisor) awaitWrapper(ctx context.Context, process fleetfile.Process, service *child, earlier, dropped []string) (missing []string, _ error) {
	awaited := slices.DeleteFunc(slices.Clone(earlier), func(file string) bool { return slices.Contains(dropped, file) })
	missing = s.awaitPrograms(ctx, process, service, awaited)
	running := programsOf(s.homeOf(process.Host), service, process.Name)
	if len(missing) > 0 && len(running) == 0 {
		return nil, fmt.Errorf("%s was started again, but has yet to run %s; its output may say why", process.Name, strings.Join(missing, ", "))
	}
	for _, file := range earlier {
		isRunning := slices.ContainsFunc(running, func(r members.Record) bool { return filepath.Base(r.Executable) == file })
		if !isRunning && slices.Contains(dropped, file) {
			missing = append(missing, file)
		}
	}
	return missing, nil
}

// awaitPrograms returns the files that a service has yet to run when patience ends, unless it has failed or ended, or a Go program has replaced it.
func (s *supervisor) awaitPrograms(ctx context.Context, process fleetfile.Process, service *child, files []string) (missing []string) {
	h, seen, counted := s.homeOf(process.Host), map[proc.ID]time.Time{}, map[proc.ID]bool{}
	missing, renamed := slices.Clone(files), 0
	for watch := startStopwatch(h); ctx.Err() == nil && watch.elapsed() < startPatience; time.Sleep(pollPeriod) {
		for _, r := range programsOf(h, service, process.Name) {
			seen[r.ID] = cmp.Or(seen[r.ID], time.Now())
			switch i := slices.Index(missing, filepath.Base(r.Executable)); {
			case r.ID.Pid == service.pid:
				return nil
			case counted[r.ID]:
			case i >= 0:
				counted[r.ID], missing = true, slices.Delete(missing, i, i+1)
			case time.Since(seen[r.ID]) > helperLife && !slices.Contains(files, filepath.Base(r.Executable)):
				counted[r.ID] = true
				renamed++
			}
		}
		if len(missing) <= renamed || service.gone() && service.status != 0 || s.children.hasEnded(service, process.Name) {
			return nil
		}
	}
	return missing
}
