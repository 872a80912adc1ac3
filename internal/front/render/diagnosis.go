package render

import "lull.example/lull/internal/api"

// Findings writes the doctor's findings, one a line.
func (p *Printer) Findings(findings []api.Finding) {
	for _, f := range findings {
		look, subject := warning, f.Check
		if f.Level == api.Fine {
			look = faint
		}
		if f.Host != "" {
			subject = f.Host + " " + subject
		}
		p.line(look.of("%-8s", f.Level), strong.of("%s: ", subject), plain.of("%s", f.Text))
	}
}
