package render

import (
	"fmt"
	"slices"

	"lull.example/lull/internal/api"
)

// A Row is one line of a stack as an editor lists it: a frame, or the label of a hop or a gap.
type Row struct {
	Label string // empty for a frame
	Frame int    // its index in the stack
}

// Outline lays a stack out for an editor. Not every editor styles labels, so their text stands alone.
// It leaves out library frames but the innermost, unless they are asked for, or are all that there is.
func Outline(frames []api.Frame, withLibraries bool) (rows []Row) {
	label := func(format string, args ...any) {
		rows = append(rows, Row{Label: "── " + Escape(fmt.Sprintf(format, args...)) + " ──"})
	}
	withLibraries = withLibraries || !slices.ContainsFunc(frames, api.Frame.IsOwn)
	for i, f := range frames {
		switch {
		case f.Gap != "":
			label("%s", Gap(f))
			continue
		case i == 0:
		case !SameHop(frames[i-1], f):
			label("%s %s (%s on %s)%s", heading(f.Tie), f.Process, f.Group, f.Host, Caveats(f))
		case f.Tie != "" && f.Place.Goroutine != frames[i-1].Place.Goroutine:
			label("%s goroutine %d%s", heading(f.Tie), f.Place.Goroutine, Caveats(f))
		}
		if f.IsOwn() || i == 0 || withLibraries {
			rows = append(rows, Row{Frame: i})
		}
	}
	return rows
}
