package render

import (
	"strings"

	"lull.example/lull/internal/api"
)

// Source writes the lines within radius of the centre, and marks the current one.
func (p *Printer) Source(source api.Source, centre, current, radius int) {
	lines := strings.Split(strings.TrimSuffix(source.Text, "\n"), "\n")
	if source.Notice != "" {
		p.Warnf("Note: %s.", source.Notice)
	} else if current > len(lines) {
		p.Warnf("The file has only %s; is it the one that was built?", Count(len(lines), "line"))
	} else if source.Unchecked != "" {
		p.line(faint.of("(%s)", source.Unchecked))
	}
	for n := max(1, centre-radius); n <= min(len(lines), centre+radius); n++ {
		code := strings.ReplaceAll(strings.TrimSuffix(lines[n-1], "\r"), "\t", "    ")
		if n == current {
			p.line(marked.of("=> %4d  ", n), strong.of("%s", code))
		} else {
			p.line(faint.of("   %4d  ", n), plain.of("%s", code))
		}
	}
}
