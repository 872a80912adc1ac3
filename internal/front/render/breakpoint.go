package render

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"lull.example/lull/internal/api"
)

// Breakpoint reports a breakpoint that was just set.
func (p *Printer) Breakpoint(b api.Breakpoint) {
	p.line(strong.of("Breakpoint %d", b.ID), plain.of(" on %s at %s%s: %s.", group(b), location(b), prefixed(" (", terms(b), ")"), armed(b)))
	p.problems(b)
	if window := Window(b); window != "" {
		p.Linef("%s", window)
	}
	for _, hit := range b.RuledOut {
		p.Linef("%s", RuledOut(hit))
	}
}

// RuledOut tells of a hit that a change of its breakpoint has let go.
func RuledOut(hit api.Hit) string { return fmt.Sprintf("Hit %s is not shown: %s.", hit.ID, hit.Note) }

// Breakpoints writes a table of breakpoints.
func (p *Printer) Breakpoints(breakpoints []api.Breakpoint) {
	if len(breakpoints) == 0 {
		p.Linef("No breakpoints.")
		return
	}
	var rows [][]string
	for _, b := range breakpoints {
		members, hits := strconv.Itoa(b.Armed), strconv.Itoa(b.Hits)
		if b.Pending {
			members = "pending"
		} else if b.Disabled {
			members = "disabled"
		} else if b.Idle {
			members = "idle"
		}
		if b.HitCondition != "" && b.Passes > 0 {
			hits += " of " + Count(b.Passes, "pass")
		}
		if b.Skipped > 0 {
			hits += fmt.Sprintf(" (%d skipped)", b.Skipped)
		}
		if b.Undecided > 0 {
			hits += fmt.Sprintf(" (%d undecided)", b.Undecided)
		}
		rows = append(rows, []string{strconv.Itoa(b.ID), group(b), location(b), members, hits, b.Owner, until(b.Expires), terms(b)})
	}
	p.Table([]string{"ID", "GROUP", "LOCATION", "ARMED", "HITS", "OWNER", "EXPIRES IN", ""}, rows)
	for _, b := range breakpoints {
		p.problems(b)
	}
}

// Cleared reports breakpoints that were removed.
func (p *Printer) Cleared(breakpoints []api.Breakpoint) {
	if len(breakpoints) == 0 {
		p.Linef("You have no breakpoints.")
	}
	for _, b := range breakpoints {
		p.Linef("Cleared breakpoint %d on %s at %s.", b.ID, group(b), location(b))
		if b.Warning != "" {
			p.Warnf("Breakpoint %d: %s", b.ID, b.Warning)
		}
	}
}

func (p *Printer) problems(b api.Breakpoint) {
	for _, problem := range Problems(b) {
		p.Warnf("Breakpoint %d: %s", b.ID, problem)
	}
}

// Problems lists a breakpoint's warning, its faults, and its unarmed members merged by reason.
func Problems(b api.Breakpoint) []string {
	var problems, reasons []string
	members := map[string][]string{}
	for _, u := range b.Unarmed {
		if members[u.Reason] == nil {
			reasons = append(reasons, u.Reason)
		}
		members[u.Reason] = append(members[u.Reason], u.Process)
	}
	for _, reason := range reasons {
		problems = append(problems, fmt.Sprintf("not armed in %s: %s", Some(members[reason], 5), reason))
	}
	if b.Warning != "" {
		problems = append(problems, b.Warning)
	}
	if b.WhySlow != "" {
		problems = append(problems, "its message takes the slow path, so each hit delays its thread, and a busy line is only sampled: "+b.WhySlow)
	}
	for _, fault := range b.Faults {
		problems = append(problems, Fault(fault))
	}
	return problems
}

// Fault says why some passes were neither hits nor ruled out.
func Fault(fault api.Fault) string {
	passes := fmt.Sprint(fault.Passes, " passes")
	if fault.Passes == 1 {
		passes = "1 pass"
	}
	switch fault.Reason {
	case api.WaitedOnLostDisk, api.AtMostOnLostDisk, api.WaitedOnLeavingHost, api.NotRecorded, api.TooManyWaited, api.CountedTooLate, api.LogWasFull:
		return fmt.Sprintf("it gave up %s: %s", passes, fault.Reason)
	case api.MayBeFreed:
		return fmt.Sprintf("it ruled out %s, but %s", passes, fault.Reason)
	case api.StartedUnarmed, api.StartedWithoutAgent:
		return fmt.Sprintf("%s started unarmed: %s", Count(fault.Members, "member"), fault.Reason)
	case api.NoKnownOwner:
		return fmt.Sprintf("%s had no known owner: %s", passes, fault.Reason)
	}
	return fmt.Sprintf("its condition could not be evaluated on %s: %s", passes, fault.Reason)
}

func group(b api.Breakpoint) string {
	switch {
	case b.Group != api.AnyGroup:
		return b.Group
	case b.Within != "":
		return "any of " + string(b.Within)
	}
	return "any group"
}

func location(b api.Breakpoint) string {
	if b.File == "" || b.Location == api.AtError {
		return b.Location
	}
	return Position(b.File, b.Line) + prefixed(" in ", Function(b.Function), "")
}

func armed(b api.Breakpoint) string {
	if b.Disabled {
		return "disabled"
	}
	if b.Pending {
		return "pending until a member starts"
	}
	return "armed in " + Count(b.Armed, "process")
}

func terms(b api.Breakpoint) string {
	var list []string
	add := func(applies bool, text string) {
		if applies {
			list = append(list, text)
		}
	}
	add(b.Condition != "", "if "+b.Condition)
	add(b.HitCondition != "", "hit count "+b.HitCondition)
	add(b.Times > 0, Count(b.Times, "time"))
	add(b.Snapshot && b.Record == 0, "snapshot")
	add(b.Pause && b.Record == 0, "in a pause")
	add(b.Record > 0, "record "+Count(b.Record, "step"))
	add(b.Checkpoints && b.Snapshot, "with checkpoints")
	add(b.Into, "into calls")
	add(b.AlwaysReady, "always ready")
	add(b.OnlyInWindows && b.Window == 0, "stops only in a window")
	add(b.Capture, "capture")
	add(b.CaptureSize != 0, "size "+strconv.Itoa(b.CaptureSize>>10)+"KB")
	add(b.Log != "", "log "+strconv.Quote(b.Log))
	add(b.Mine, "only requests with Lull-Tag: "+b.Owner)
	add(b.Trace != "", "only trace "+b.Trace)
	for _, option := range b.Picks() {
		add(option.Pairs != "", "only "+option.Name+" "+strings.Join(option.Pairs.List(), " and "))
	}
	return strings.Join(list, ", ")
}

// prefixed wraps text, unless it is empty.
func prefixed(before, text, after string) string {
	if text == "" {
		return ""
	}
	return before + text + after
}

// Hit writes a hit on one line.
func (p *Printer) Hit(h api.Hit) {
	cause, position := fmt.Sprint("breakpoint ", h.Breakpoint), Position(h.File, h.Line)
	if h.Breakpoint == 0 && h.Kind == api.HitSnapshot {
		cause = "by hand"
	}
	if h.File == "" {
		position = ""
	}
	p.line(faint.of("%s  ", h.Time.Local().Format("15:04:05.000")), strong.of("%s", h.ID),
		plain.of("  %-8s  %s  ", h.Kind, cause), service.of("%s", cmp.Or(h.Process, "host "+h.Host)),
		plain.of("  %s%s", cmp.Or(h.Error, position), prefixed("  ", h.Message, "")), inferred(h.Inferred), faint.of("%s", prefixed("  trace ", h.Trace, "")),
		warning.of("%s", prefixed("  (", HitNote(h), ")")+prefixed("  (", h.Warning, ")")), faint.of("%s", prefixed("  (", placeInQueue(h.Place), ")")))
}

// HitNote returns a hit's note. For a run of undecided passes, it begins with how many they are.
func HitNote(h api.Hit) string {
	if h.Passes <= 1 {
		return h.Note
	}
	return fmt.Sprintf("%d passes up to %s: %s", h.Passes, h.Until.Local().Format("15:04:05.000"), h.Note)
}

// placeInQueue is empty for a snapshot that does not wait.
func placeInQueue(place int) string {
	if place == 0 {
		return ""
	}
	return fmt.Sprintf("number %d in the queue of snapshots", place)
}

// Audit writes entries of the audit log.
func (p *Printer) Audit(entries []api.AuditEntry) {
	var rows [][]string
	for _, e := range entries {
		rows = append(rows, []string{e.Time.Local().Format("2006-01-02 15:04:05"), e.User, e.Action, e.Detail})
	}
	p.Table([]string{"TIME", "USER", "ACTION", "DETAIL"}, rows)
}

// Hits writes hits, one a line.
func (p *Printer) Hits(hits []api.Hit) {
	if len(hits) == 0 {
		p.Linef("No hits yet.")
	}
	for _, hit := range hits {
		p.Hit(hit)
	}
}
