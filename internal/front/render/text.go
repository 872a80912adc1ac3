package render

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/lazy"
)

// Escape replaces whatever could steer a terminal with Go escapes: control
// characters other than tab, direction overrides, and bytes that are not UTF-8.
func Escape(text string) string {
	if !strings.ContainsFunc(text, steers) && utf8.ValidString(text) {
		return text
	}
	var b strings.Builder
	for text != "" {
		r, size := utf8.DecodeRuneInString(text)
		if steers(r) || r == utf8.RuneError && size == 1 {
			b.WriteString(strings.Trim(strconv.Quote(text[:size]), `"`))
		} else {
			b.WriteString(text[:size])
		}
		text = text[size:]
	}
	return b.String()
}

func steers(r rune) bool {
	return r != '\t' && unicode.IsControl(r) || r > unicode.MaxLatin1 && unicode.Is(unicode.Bidi_Control, r)
}

// Function drops the import path from a function's name, leaving its package.
func Function(name string) string {
	path := name
	if end := strings.IndexAny(name, "(["); end >= 0 {
		path = name[:end]
	}
	slash := strings.LastIndexByte(path, '/')
	if slash >= 0 && majorVersion().MatchString(path[slash+1:]) { // which alone would say nothing
		slash = strings.LastIndexByte(path[:slash], '/')
	}
	return name[slash+1:]
}

var majorVersion = lazy.Regexp(`^v\d+\.`)

// FrameName names a frame's function by its package's name.
func FrameName(f api.Frame) string { return cmp.Or(f.Name, Function(f.Function)) }

// Position names a line by its file and the folder around that.
func Position(file string, line int) string {
	parts := strings.Split(file, "/")
	return fmt.Sprintf("%s:%d", strings.Join(parts[max(0, len(parts)-2):], "/"), line)
}

// Count writes a number with its noun.
func Count(n int, noun string) string {
	switch {
	case n == 1:
	case strings.HasSuffix(noun, "s"):
		noun += "es"
	default:
		noun += "s"
	}
	return fmt.Sprintf("%d %s", n, noun)
}

// Gap explains a gap frame in words that stand alone.
func Gap(f api.Frame) string {
	caller := "the caller"
	if f.Process != "" {
		caller += " " + f.Process
	}
	switch f.Gap {
	case api.GapCrashed:
		return fmt.Sprintf("crashed: %s is gone, and its frames with it", caller)
	case api.GapReturned:
		return fmt.Sprintf("returned: %s no longer waits for this call", caller)
	case api.GapUnreachable:
		return fmt.Sprintf("unreachable: the host of %s did not answer", caller)
	case api.GapUnknown:
		return "unknown: no host reports the caller; it may be in another fleet, on a host that was cut off or forgotten, or gone"
	case api.GapNotRead:
		return fmt.Sprintf("not read: %s could not be read", caller)
	case api.GapTooLate:
		return fmt.Sprintf("too late: %s was running, and was not reached before it went on", caller)
	case api.GapNotKept:
		return "not kept: " + cmp.Or(f.Process, "the process at the other end") + " is not in this snapshot"
	case api.GapNotAllowed:
		return fmt.Sprintf("not allowed: %s is in the group %s, which your ticket leaves out", f.Process, f.Group)
	case api.GapUnserved:
		return "unserved: the call or its reply is on its way, or its server is outside the fleet or not built with `lull build`"
	case api.GapOutside:
		return outside(*cmp.Or(f.Awaits, &api.Outside{Kind: "a database"}))
	case api.GapForeign:
		return fmt.Sprintf("foreign: a service not built with `lull build` passed the trace on, and called from %s", cmp.Or(f.Address, "an unknown address"))
	case api.GapUntraced:
		switch f.Loop {
		case api.LoopApply:
			return "untraced: this applies a replicated log, and no proposer is known here; the work may be for another member's entry, an unmarked one, or a batch"
		case api.LoopBatch:
			return "untraced: this loop works for any number of requests at once, and lull does not list them"
		}
		return "untraced: a caller outside the fleet or not built with `lull build`, or work handed over with no context"
	}
	return string(f.Gap)
}

func outside(server api.Outside) string {
	text := "outside: " + server.Kind + prefixed(" at ", server.Address, "")
	if server.Query != "" {
		text += fmt.Sprintf(", with %q", server.Query)
	}
	return text
}

// until says how long it is until t.
func until(t time.Time) string {
	left := max(0, time.Until(t))
	switch minutes := left.Round(time.Minute); {
	case minutes >= time.Hour && minutes%time.Hour == 0:
		return fmt.Sprintf("%dh", minutes/time.Hour)
	case minutes >= 10*time.Minute || minutes > 0 && left.Round(time.Second) == minutes:
		return strings.TrimSuffix(minutes.String(), "0s")
	}
	return left.Round(time.Second).String()
}

// Some joins the first few names, and counts the rest.
func Some(names []string, limit int) string {
	if len(names) <= limit {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:limit], ", "), len(names)-limit)
}
