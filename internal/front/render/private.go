package render

import (
	"strings"

	"lull.example/lull/internal/api"
)

// CopyStep writes the end of a private step of some kind.
func (p *Printer) CopyStep(kind api.StepKind, step api.CopyStep) {
	h := step.Hit
	if p.CopyOutput(step); kind != api.StepSet {
		spans := []span{marked.of("Stepped"), plain.of(": "), strong.of("%s", Function(h.Function)), plain.of(" at %s in ", Position(h.File, h.Line))}
		p.line(append(spans, service.of("%s", h.Process), lineInferred(h.LineInferred))...)
		if len(h.Returned) > 0 {
			p.Linef("%s", Returned(&h))
		}
	}
	p.CopyChange(kind, step)
	if p.lineBasis(h); h.Note != "" {
		p.Warnf("Note: %s.", h.Note)
	}
}

// CopyOutput writes what the services would have written during a private step.
func (p *Printer) CopyOutput(step api.CopyStep) {
	for _, out := range step.Output {
		p.output(out)
	}
}

// CopyChange writes what a what-if has assigned, or what the statement at a write does.
func (p *Printer) CopyChange(kind api.StepKind, step api.CopyStep) {
	switch was, now := step.Was, step.Now; {
	case kind == api.StepSet && now != nil:
		p.Linef("%s = %s", now.Name, now.Value)
	case kind == api.StepSet:
	case was != nil && now != nil:
		p.Linef("This statement changes %s from %s to %s", was.Name, Marked(*was), Marked(*now))
	case was != nil:
		p.Linef("This statement writes %s, which is %s", was.Name, Marked(*was))
	}
}

// GoOn says how to name a private step.
func (p *Printer) GoOn(h api.Hit) { p.line(faint.of("Read it or go on with --hit %s", h.ID)) }

// LineBasis says how a private step's line is known.
func LineBasis(h api.Hit) string {
	switch h.Basis {
	case api.Happened:
		return "Happened: the real request came to this line."
	case api.Predicted:
		return "Predicted: the real request may differ from where it " + h.Edge + "."
	default:
		return "What-if: this follows from your `set`."
	}
}

func (p *Printer) lineBasis(h api.Hit) {
	if h.Basis == api.Happened {
		p.line(faint.of("%s", LineBasis(h)))
	} else {
		p.Warnf("%s", LineBasis(h))
	}
}

// outputLines is the most that are shown of one write. JSON has more.
const outputLines = 40

func (p *Printer) output(out api.Output) {
	verb := map[api.OutputKind]string{api.OutputLog: "log", api.OutputSend: "send", api.OutputFile: "write"}[out.Kind]
	p.line(service.of("%s", out.Process), faint.of(" would %s to %s:", verb, out.To))
	lines := strings.Split(strings.TrimRight(strings.ReplaceAll(out.Text, "\r\n", "\n"), "\n"), "\n")
	for i, line := range lines {
		if i < outputLines {
			p.Linef("%s%s", indentation, line)
		} else {
			out.Omitted += len(line) + 1
		}
	}
	if out.Omitted > 0 {
		p.line(faint.of("%s… and %s more", indentation, Count(out.Omitted, "byte")))
	}
}

// BasisMark follows a value that is not known to have happened.
func BasisMark(b api.Basis) string {
	if b == "" || b == api.Happened {
		return ""
	}
	return "  (" + string(b) + ")"
}

func basis(b api.Basis) span { return warning.of("%s", BasisMark(b)) }

// Basis explains a value's, unless that happened.
func (p *Printer) Basis(b api.Basis) {
	if why, ok := map[api.Basis]string{
		api.Earlier:   "this is as the snapshot has it, and other goroutines may have changed it since",
		api.Predicted: "the real request may have had another value",
		api.WhatIf:    "this follows from your `set`",
	}[b]; ok {
		p.Warnf("(%s: %s)", b, why)
	} else if b.IsAsOf() {
		p.Warnf("(%s: this snapshot lacks the value, so all of it was read in the nearest whole copy of its process)", b)
	}
}
