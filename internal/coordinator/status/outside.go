package status

import (
	"context"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
)

// reportLife is how long the platform's list counts as current. The platform sends it every few seconds.
const reportLife = 30 * time.Second

// outsiders is the platform's last list of what should be in the fleet, and is not.
type outsiders struct {
	mu            sync.Mutex
	last, issuers []api.Outsider
	reported      time.Time // zero in a fleet with no platform
}

// ReportOutside answers api.ReportOutside.
func (c *Service) ReportOutside(_ context.Context, report api.OutsideReport) (api.None, error) {
	c.outside.mu.Lock()
	defer c.outside.mu.Unlock()
	c.outside.last, c.outside.issuers, c.outside.reported = report.Outside, report.Issuers, time.Now()
	return api.None{}, nil
}

func (o *outsiders) list(now time.Time) []api.Outsider {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.reported.IsZero() || now.Sub(o.reported) < reportLife {
		return o.last
	}
	return append(slices.Clip(o.last), api.Outsider{
		Name:   "any pod created since " + o.reported.UTC().Format(time.RFC3339),
		Reason: "lull's controller, which enrols pods, has not reported since then; see the pods of the Deployment lull-control",
	})
}
