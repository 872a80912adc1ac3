package render

import (
	"cmp"
	"net/url"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
)

// widestFunction limits how far one long name pushes the other frames' files.
const widestFunction = 44

// StackOptions say how to show a stack.
type StackOptions struct {
	Unfold   bool   // list library frames one by one
	Locals   bool   // show the variables that frames have
	Address  string // the coordinator's, for a link to the hit's page
	Selected int    // the frame to mark; it is never folded
}

// Stack writes a stack with a heading for each hop. A frame's number is its
// index, so the numbers hold whether or not frames are folded.
func (p *Printer) Stack(stack api.Stack, options StackOptions) {
	frames := stack.Frames
	for _, lack := range stack.Lacks {
		p.Warnf("Note: %s.", lack)
	}
	if !stack.Snapshot { // which is usually read before it is stored
		p.storing(stack.Hit, "this stack")
	}
	if stack.Hit != nil && stack.Hit.Basis != "" {
		p.lineBasis(*stack.Hit)
	} else if stack.Snapshot {
		p.line(faint.of("A snapshot: it reads like a stop, and the fleet does not wait."))
	} else if stack.Running {
		p.line(faint.of("A recording: only what was copied can be read. Other goroutines ran meanwhile, so shared objects may be of different moments."))
	} else if !stack.Live {
		p.line(faint.of("A recording: only what was copied can be read."))
	}
	folded := func(i int) bool {
		return !options.Unfold && i != 0 && i != options.Selected && !frames[i].IsOwn() && frames[i].Gap == ""
	}
	column := 0
	for i, f := range frames {
		if n := width(FrameName(f)); !folded(i) && n <= widestFunction {
			column = max(column, n)
		}
	}
	for i := 0; i < len(frames); {
		f, next := frames[i], i+1
		p.boundary(frames, i)
		switch {
		case f.Gap != "":
			p.line(number(i, options.Selected), warning.of("%s", Gap(f)))
		case folded(i):
			for next < len(frames) && folded(next) && sameGoroutine(f, frames[next]) {
				next++
			}
			p.line(faint.of("    …  %s (%s)", Count(next-i, "library frame"), Some(packages(frames[i:next]), 3)))
		default:
			look := strong
			if f.Library {
				look = plain
			}
			p.line(number(i, options.Selected), look.of("%-*s", column, FrameName(f)), faint.of("  %s", Position(f.File, f.Line)), lineInferred(f.LineInferred))
			if options.Locals {
				p.variables("         ", f.Locals)
			}
		}
		i = next
	}
	if len(frames) > 0 && frames[len(frames)-1].MayBeFetched {
		p.line(faint.of("    ↑  no call led here, though this process may have fetched the work itself"))
	}
	if hit := stack.Hit; hit != nil && hit.Kind != api.HitStep && options.Address != "" {
		p.line()
		p.line(faint.of("https://%s/#/hit/%s", options.Address, url.PathEscape(hit.ID)))
	}
}

// SameHop reports whether two neighbouring frames serve the same call.
func SameHop(a, b api.Frame) bool {
	return a.Hop == b.Hop && a.Process == b.Process && a.Gap == "" && b.Gap == ""
}

func sameGoroutine(a, b api.Frame) bool {
	return SameHop(a, b) && a.Place.Goroutine == b.Place.Goroutine
}

// boundary writes what lies between frame i and the one before it.
func (p *Printer) boundary(frames []api.Frame, i int) {
	f := frames[i]
	switch {
	case i == 0:
		p.line(where(f)...)
	case sameGoroutine(frames[i-1], f):
	case SameHop(frames[i-1], f):
		// The stacks that an older lull stored have no ties.
		p.line(faint.of("    ↑  %s goroutine %d%s", heading(cmp.Or(f.Tie, api.StartedBy)), f.Place.Goroutine, Caveats(f)))
	case f.Gap != "":
		p.line()
		if f.Tie == api.StartedBy && !frames[i-1].Unproven {
			p.line(faint.of("    ↑  %s%s", f.Tie, Caveats(f)))
		}
	default:
		p.line()
		p.line(slices.Concat([]span{faint.of("%s ", heading(f.Tie))}, where(f), []span{faint.of("%s", Caveats(f))})...)
	}
}

// heading begins the line above the frames that a tie leads to. Of a message or a job it says only
// that the work below was done while handling it, since that work may be on others' data too.
func heading(tie api.Tie) string {
	switch tie {
	case api.SentBy, api.SentEarlier:
		return "while handling a message " + string(tie)
	case api.ProposedBy:
		return "while handling an entry " + string(tie)
	case api.HandedOver:
		return "while handling a job " + string(tie)
	}
	return string(cmp.Or(tie, api.CalledBy))
}

// Caveats end the heading of frames that made their call through a proxy, may be another request's, or may have moved on.
func Caveats(f api.Frame) (text string) {
	if f.Forwarded {
		text = ", through a proxy"
	}
	if f.Tie == api.TracedFrom {
		text += " (not proven to be the direct caller)"
	} else if f.Unproven {
		text += " (not proven to be this request)"
	}
	if f.Tie == api.ForRequestOf || f.Tie == api.HandedOver {
		text += ", which is now at"
	}
	return text
}

func where(f api.Frame) []span {
	return []span{service.of("%s", f.Process), plain.of(" (%s on %s)", f.Group, f.Host)}
}

func number(i, selected int) span {
	if i == selected {
		return marked.of("> %3d  ", i)
	}
	return plain.of("  %3d  ", i)
}

// packages lists the packages of frames, each once.
func packages(frames []api.Frame) []string {
	var names []string
	for _, f := range frames {
		if name, _, _ := strings.Cut(FrameName(f), "."); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// Frame writes one line that says where a frame is.
func (p *Printer) Frame(i int, f api.Frame) {
	if f.Gap != "" {
		p.line(plain.of("Frame %d: ", i), warning.of("%s", Gap(f)))
		return
	}
	p.line(append([]span{plain.of("Frame %d: ", i), strong.of("%s", FrameName(f)), plain.of(" at %s in ", Position(f.File, f.Line))}, append(where(f), lineInferred(f.LineInferred))...)...)
}
