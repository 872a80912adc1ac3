// Package render writes the API's values as text for people, so that the
// command line and the prompt show the same thing the same way.
//
// Names and values come from services, so everything is written with its
// control characters escaped.
package render

import (
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"golang.org/x/term"
)

// A Printer writes text to one place. Each line is a single write.
type Printer struct {
	w      io.Writer
	colour bool
}

// New returns a printer that writes to w, in colour if asked.
func New(w io.Writer, colour bool) *Printer { return &Printer{w, colour} }

// WantsColour reports whether w is a terminal whose user has not turned colour off.
func WantsColour(w io.Writer) bool {
	file, ok := w.(*os.File)
	return ok && term.IsTerminal(int(file.Fd())) && os.Getenv("NO_COLOR") == "" && os.Getenv("TERM") != "dumb"
}

// A style holds the parameters of an ANSI colour sequence.
type style string

const (
	plain   style = ""
	strong  style = "1"
	faint   style = "2"
	warning style = "33"
	service style = "1;36"
	marked  style = "1;32"
)

// A span is escaped text in one style.
type span struct {
	style style
	text  string
}

func (s style) of(format string, args ...any) span {
	return span{s, Escape(fmt.Sprintf(format, args...))}
}

func (p *Printer) line(spans ...span) {
	var b strings.Builder
	for _, s := range spans {
		if p.colour && s.style != plain && s.text != "" {
			fmt.Fprintf(&b, "\x1b[%sm%s\x1b[0m", s.style, s.text)
		} else {
			b.WriteString(s.text)
		}
	}
	b.WriteByte('\n')
	_, _ = io.WriteString(p.w, b.String()) // a reader that has left wants no more
}

// Linef writes one line.
func (p *Printer) Linef(format string, args ...any) { p.line(plain.of(format, args...)) }

// Warnf writes one line that stands out.
func (p *Printer) Warnf(format string, args ...any) { p.line(warning.of(format, args...)) }

// Error writes an error, which may have several lines.
func (p *Printer) Error(prefix string, err error) {
	for text := range strings.SplitSeq(prefix+strings.TrimSpace(err.Error()), "\n") {
		p.Warnf("%s", text)
	}
}

// Table writes rows in aligned columns, under a heading unless that is nil.
func (p *Printer) Table(heading []string, rows [][]string) {
	if heading != nil {
		rows = append([][]string{heading}, rows...)
	}
	widths := map[int]int{}
	for _, row := range rows {
		for i, cell := range row {
			widths[i] = max(widths[i], width(cell))
		}
	}
	for n, row := range rows {
		var b strings.Builder
		for i, cell := range row {
			b.WriteString(cell + strings.Repeat(" ", widths[i]-width(cell)+2))
		}
		look := plain
		if n == 0 && heading != nil {
			look = faint
		}
		p.line(look.of("%s", strings.TrimRight(b.String(), " ")))
	}
}

func width(text string) int { return utf8.RuneCountInString(Escape(text)) }
