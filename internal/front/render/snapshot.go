package render

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"lull.example/lull/internal/api"
)

// Snapshots writes a table of snapshots.
func (p *Printer) Snapshots(list []api.Snapshot) {
	if len(list) == 0 {
		p.Linef("No snapshots. `lull break --snapshot` and `lull continue --keep` take one.")
		return
	}
	var rows [][]string
	for _, s := range list {
		size, expiry := fmt.Sprintf("%.1f MiB", float64(s.Bytes)/(1<<20)), until(s.Expires)
		if s.Hit.Storing {
			size, expiry = cmp.Or(placeInQueue(s.Hit.Place), "being stored"), ""
		}
		location := "no breakpoint"
		if s.Hit.File != "" {
			location = Position(s.Hit.File, s.Hit.Line)
		} else if s.Hit.NotAllowed {
			location = api.NotAllowed
		}
		rows = append(rows, []string{
			s.Hit.ID, s.Hit.Process, location, strconv.Itoa(len(s.Processes)), strconv.Itoa(s.Steps),
			map[bool]string{true: "paused", false: "ran"}[s.Paused], size, s.Hit.Owner, expiry,
		})
	}
	p.Table([]string{"HIT", "PROCESS", "LOCATION", "PROCESSES", "STEPS", "FLEET", "SIZE", "OWNER", "EXPIRES IN"}, rows)
}

// Steps writes a table of a hit and its recorded steps, and marks one.
func (p *Printer) Steps(list api.StepList, selected string) {
	var rows [][]string
	steps, heading := list.Steps, []string{"STEP", "HIT", "PROCESS", "LOCATION", "FUNCTION"}
	for i, step := range steps {
		number := strconv.Itoa(i)
		if step.ID == selected {
			number += " *"
		}
		location, function := Position(step.File, step.Line), Function(step.Function)
		if step.NotAllowed {
			location, function = api.NotAllowed, ""
		}
		rows = append(rows, []string{number, step.ID, step.Process, location, function})
	}
	if list.Values != nil { // so the steps are not consecutive
		heading = append(heading[1:], "VALUE")
		for i, v := range list.Values {
			rows[i] = append(rows[i][1:], v.Value)
		}
	}
	p.Table(heading, rows)
	if len(steps) > 0 && steps[0].Note != "" {
		p.Warnf("Note: %s.", steps[0].Note)
	}
}

// Changes writes the variables of a frame that a step has changed, or given their first values.
func (p *Printer) Changes(before, after []api.Variable) {
	for _, v := range after {
		switch i := slices.IndexFunc(before, func(old api.Variable) bool { return old.Name == v.Name }); {
		case v.Unavailable:
		case i < 0 || before[i].Unavailable:
			p.line(strong.of("%s", v.Name), plain.of(" = %s", v.Value), inferred(v.Inferred), basis(v.Basis))
		case before[i].Value != v.Value:
			p.line(strong.of("%s", v.Name), plain.of(" = %s", v.Value), faint.of("  (was %s)", before[i].Value), inferred(v.Inferred || before[i].Inferred), basis(v.Basis))
		}
	}
}
