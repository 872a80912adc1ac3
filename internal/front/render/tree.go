package render

import (
	"slices"

	"lull.example/lull/internal/api"
)

// Tree writes the calls of one request, one a line.
func (p *Printer) Tree(root api.Call) { p.call(root, "", "") }

func (p *Printer) call(c api.Call, branch, indent string) {
	spans := []span{faint.of("%s", branch)}
	switch c.Tie {
	case api.StartedBy:
		spans = append(spans, warning.of("(only started by the request above) "))
	case api.TracedFrom:
		spans = append(spans, warning.of("(by its trace, through something without hooks) "))
	}
	if c.Title < len(c.Frames) {
		f := c.Frames[c.Title]
		if f.Gap != "" {
			spans = append(spans, warning.of("%s", Gap(f)))
		} else {
			spans = append(append(spans, where(f)...), strong.of("  %s", FrameName(f)), faint.of("  %s", Position(f.File, f.Line)))
		}
		if c.OnPath && !slices.ContainsFunc(c.Calls, func(c api.Call) bool { return c.OnPath }) {
			spans = append(spans, marked.of("  ← here"))
		} else if !c.OnPath && f.Gap == "" {
			spans = append(spans, faint.of("  goroutine %d", f.Place.Goroutine))
		}
	}
	p.line(spans...)
	for i, callee := range c.Calls {
		if i == len(c.Calls)-1 {
			p.call(callee, indent+"└─ ", indent+"   ")
		} else {
			p.call(callee, indent+"├─ ", indent+"│  ")
		}
	}
}
