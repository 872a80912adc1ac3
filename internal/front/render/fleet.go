package render

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"lull.example/lull/internal/api"
)

// listedProcesses is the most processes that the status lists one by one, unasked.
const listedProcesses = 40

// State says whether the fleet runs, and where it stopped.
func (p *Printer) State(s api.FleetState) {
	switch h := s.Hit; {
	case s.State != api.Paused:
		p.Linef("The fleet is running.")
	case h == nil:
		p.Linef("The fleet is paused.")
	default:
		cause := fmt.Sprintf("Breakpoint %d", h.Breakpoint)
		if h.Kind == api.HitStep {
			cause = "Stepped"
		}
		place := []span{strong.of("%s", Function(h.Function)), plain.of(" at %s in ", Position(h.File, h.Line))}
		if h.Error != "" { // its function is lull's own
			place = []span{plain.of("an error in ")}
		}
		if h.NotAllowed {
			place = []span{plain.of("a place that your ticket does not allow, in ")}
		}
		p.line(slices.Concat([]span{marked.of("%s", cause), plain.of(": ")}, place,
			where(api.Frame{Process: h.Process, Group: h.Group, Host: h.Host}), []span{lineInferred(h.LineInferred)})...)
		if h.Error != "" {
			p.line(strong.of("%s", h.Error))
		}
		if len(h.Returned) > 0 {
			p.Linef("%s", Returned(h))
		}
		if h.Warning != "" {
			p.Warnf("Note: %s.", h.Warning)
		}
		if h.Doubt != "" && h.Kind != api.HitStep {
			p.Warnf("Note: it was %s.", h.Doubt)
		}
		if h.Kind == api.HitStep && h.Note != "" {
			p.Warnf("Note: %s.", h.Note)
		}
		p.storing(h, "this stop")
		if s.Queued > 0 && h.Kind != api.HitStep {
			p.Linef("%s queued in this pause; `continue` shows the next.", Count(s.Queued, "more hit"))
		}
	}
	if s.Notice != "" {
		p.Warnf("Note: %s", s.Notice)
	}
	p.LagWarning(s)
}

// LagWarning says what the lag of a paused fleet is about to cause.
func (p *Printer) LagWarning(s api.FleetState) {
	if s.LagWarning != "" {
		p.Warnf("Note: %s.", s.LagWarning)
	}
}

// Returned says what the function that a step has left gave its caller.
func Returned(h *api.Hit) string {
	var values []string
	for _, v := range h.Returned {
		values = append(values, v.Value+BasisMark(v.Basis))
	}
	return "Returned: " + strings.Join(values, ", ")
}

// Holds says who keeps the fleet paused.
func (p *Printer) Holds(holds []api.Hold) {
	for _, h := range holds {
		p.line(faint.of("Held by %s for up to %s%s.", h.Owner, until(h.Expires), prefixed(": ", h.Reason, "")))
	}
}

// Status describes the fleet. A large fleet is summed up by group, unless all is set.
func (p *Printer) Status(s api.Status, all bool) {
	p.State(s.FleetState)
	p.Holds(s.Holds)
	p.jobs(s.Jobs)
	p.clock(s.Clock)
	p.readiness(s.Readiness)
	p.costs(s.Costs)
	var hosts, silent []string
	for _, h := range s.Hosts {
		hosts = append(hosts, h.Name)
		if h.Silent {
			silent = append(silent, h.Name)
		}
	}
	p.Linef("Coordinator: https://%s/", s.Address)
	p.coordinators(s)
	p.Linef("%s on %s%s", Count(len(s.Processes), "process"), Count(len(hosts), "host"), prefixed(": ", Some(hosts, 8), ""))
	if s.Groups != "" {
		p.Linef("Your ticket is only for the groups %s, so other processes are not listed.", s.Groups)
	}
	if len(silent) > 0 {
		p.Warnf("Silent: %s", Some(silent, 8))
	}
	p.fences(s.Fences)
	if len(s.Readers) == 0 {
		p.Warnf("No reader is running, so nothing can be read; see the coordinator's log, or start one with `lull reader`.")
	}
	p.disks(s)
	p.outside(s.Outside, all)
	p.crashes(s.Crashed, all)
	if len(s.Processes) == 0 {
		return
	}
	p.line()
	if all || len(s.Processes) <= listedProcesses {
		p.processes(s.Processes)
	} else {
		p.groups(s.Processes)
	}
}

func (p *Printer) fences(fences []api.Fence) {
	var lost, back []string
	for _, f := range slices.Backward(fences) {
		if name := f.Host + " (" + f.Address + ")"; f.IsBack {
			back = append(back, name)
		} else {
			lost = append(lost, name)
		}
	}
	if len(lost) > 0 {
		p.Warnf("Fenced off, since no host could reach them: %s. `lull forget` takes down the fence of one that has ended.", Some(lost, 4))
	}
	if len(back) > 0 {
		p.Warnf("Back, and fenced off until their clocks have met the fleet's: %s", Some(back, 4))
	}
}

// coordinators says how safe the fleet's data is. A fleet of one host has no other machine to keep it on.
func (p *Printer) coordinators(s api.Status) {
	var ready, unready []string
	for _, c := range s.Coordinators {
		if c.Disk != "" {
			p.Warnf("Coordinator %s: its %s.", c.Address, c.Disk)
		}
		if !c.Ready {
			unready = append(unready, c.Address)
		} else if !c.Leader {
			ready = append(ready, c.Address)
		}
	}
	if len(ready) > 0 {
		p.Linef("Standing by: %s", strings.Join(ready, ", "))
	}
	switch {
	case len(unready) > 0:
		p.Warnf("Not ready to take over: %s", strings.Join(unready, ", "))
	case len(s.Coordinators) == 2:
		p.Warnf("Two coordinators both have to run; add a third (`lull invite --coordinator`).")
	case len(s.Coordinators) == 1 && len(s.Hosts) > 1:
		p.line(faint.of("Its disk has the only copy of the fleet's data; `lull invite --coordinator` adds others, and `lull backup` saves it."))
	}
}

func (p *Printer) jobs(jobs []api.Job) {
	for _, j := range jobs {
		progress := ""
		if j.Steps > 0 {
			progress = ", with " + Count(j.Steps, "step") + " so far"
		}
		progress += prefixed("; it is ", placeInQueue(j.Place), "")
		p.line(faint.of("A %s of %s's from hit %s is %s for up to %s%s.", j.Kind, j.Owner, j.Hit, j.Stage, until(j.Expires), progress))
	}
}

func (p *Printer) crashes(crashes []api.Crash, all bool) {
	const usuallyShown = 5
	for i, crash := range crashes {
		if i == usuallyShown && !all {
			p.Warnf("Crashed: %d more; `status --all` lists them.", len(crashes)-i)
			return
		}
		p.Warnf("Crashed %v ago: %s (%s on %s, pid %d) %s.", max(0, time.Since(crash.Time)).Round(time.Second), crash.Process, crash.Group, crash.Host, crash.PID, crash.How)
	}
}

// outside names what should be in the fleet and is not, with one line for each reason.
func (p *Printer) outside(outsiders []api.Outsider, all bool) {
	names := map[string][]string{}
	for _, o := range outsiders {
		names[o.Reason] = append(names[o.Reason], o.Name)
	}
	most := listedProcesses
	if all {
		most = len(outsiders)
	}
	for _, reason := range slices.Sorted(maps.Keys(names)) {
		p.Warnf("Outside the fleet: %s: %s", Some(names[reason], most), reason)
	}
}

func (p *Printer) disks(s api.Status) {
	if s.Gap != "" {
		p.line(faint.of("History: %s.", s.Gap))
	}
	if s.Disk != "" {
		p.Warnf("The coordinator's disk: %s", s.Disk)
	}
	if s.Storage != "" {
		p.Warnf("Stored snapshots and hits: %s.", s.Storage)
	}
	for _, h := range s.Hosts {
		if h.Disk != "" {
			p.Warnf("Host %s's disk: %s", h.Name, h.Disk)
		}
	}
}

func (p *Printer) clock(c api.Clock) {
	lag := time.Duration(c.LagSeconds * float64(time.Second)).Round(time.Millisecond)
	text := fmt.Sprintf("Clock: %s behind real time, at rate %.3g%s", max(0, lag), c.Rate, prefixed(", slowed by host ", c.Brake, ""))
	if c.Learning {
		text = "Clock: not known yet"
	}
	if c.CatchingUp || c.Repaying {
		text += ", catching up"
	}
	p.Linef("%s", text)
	if c.LagWarning != "" {
		p.Warnf("Note: %s.", c.LagWarning)
	}
	if c.StopsOff != "" {
		p.Warnf("Stops are off: %s", c.StopsOff)
	}
}

func (p *Printer) processes(processes []api.Process) {
	// Shorter names first puts api-2 before api-10.
	sorted := slices.SortedFunc(slices.Values(processes), func(a, b api.Process) int {
		return cmp.Or(cmp.Compare(a.Group, b.Group), len(a.Name)-len(b.Name), cmp.Compare(a.Name, b.Name))
	})
	var rows [][]string
	for _, process := range sorted {
		rows = append(rows, []string{process.Name, process.Group, process.Host, strconv.Itoa(process.PID), remark(process)})
	}
	p.Table([]string{"PROCESS", "GROUP", "HOST", "PID", ""}, rows)
}

func remark(process api.Process) string {
	if process.Note == "" {
		return process.Warning
	}
	return process.Note + prefixed("; ", process.Warning, "")
}

func (p *Printer) groups(processes []api.Process) {
	members := map[string][]api.Process{}
	for _, process := range processes {
		members[process.Group] = append(members[process.Group], process)
	}
	var rows [][]string
	for _, name := range slices.Sorted(maps.Keys(members)) {
		hosts, note := map[string]bool{}, ""
		for _, process := range members[name] {
			hosts[process.Host] = true
			note = cmp.Or(note, prefixed(process.Name+": ", remark(process), ""))
		}
		rows = append(rows, []string{name, strconv.Itoa(len(members[name])), strconv.Itoa(len(hosts)), note})
	}
	p.Table([]string{"GROUP", "PROCESSES", "HOSTS", ""}, rows)
	p.line(faint.of("`status --all` lists every process."))
}

func (p *Printer) storing(hit *api.Hit, what string) {
	if hit != nil && hit.Storing {
		p.Warnf("Note: %s is not yet known to be on a disk, so a crash may lose it.", what)
	}
}
