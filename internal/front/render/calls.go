package render

import (
	"cmp"
	"strings"

	"lull.example/lull/internal/api"
)

// Calls writes each call below the one that it was made for.
func (p *Printer) Calls(list api.CallList) {
	if len(list.Calls) == 0 {
		p.Linef("No calls of this request are known.")
	}
	for _, call := range list.Calls {
		indent, outcome := strings.Repeat("    ", call.Depth), call.Status
		if !call.Finished {
			outcome = cmp.Or(prefixed("", call.Status, ", still open"), "in flight")
		}
		way := ""
		if call.LeadsToHit {
			way = "  ← to the hit"
		}
		p.line(plain.of("%s", indent), service.of("%s", call.Process), strong.of("  %s", call.Operation), plain.of("  %s", outcome),
			faint.of("  (%.1fms, at %.1fms)", call.DurationMS, call.StartMS), marked.of("%s", way))
		if call.Request != "" {
			p.line(faint.of("%s  sent  ", indent), plain.of("%s", strings.TrimSpace(call.Request)))
		}
		if call.Reply != "" {
			p.line(faint.of("%s  got   ", indent), plain.of("%s", strings.TrimSpace(call.Reply)))
		}
	}
	for _, note := range list.Notes {
		p.Warnf("Note: %s.", note)
	}
}
