package status

import (
	"context"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
)

// reportLife is how long the platform's list counts as current. The platform sends it every few seconds.
const reportLife = 30 * time.Second

// platformTable tells a new leader to expect a list, so that it does not take its lack for an empty one.
var platformTable = store.Table[bool]("platform")

// outsiders is the platform's last list of what should be in the fleet, and is not.
type outsiders struct {
	mu            sync.Mutex
	last, issuers []api.Outsider
	reported      time.Time // zero until this leader has had a list
}

// ReportOutside answers api.ReportOutside.
func (c *Service) ReportOutside(_ context.Context, report api.OutsideReport) (api.None, error) {
	c.outside.mu.Lock()
	c.outside.last, c.outside.issuers, c.outside.reported = report.Outside, report.Issuers, time.Now()
	c.outside.mu.Unlock()
	if c.hasPlatform() {
		return api.None{}, nil
	}
	return api.None{}, platformTable.Save(c.DB, "reports", true)
}

func (c *Service) hasPlatform() bool {
	reports, _ := platformTable.Load(c.DB, "reports") // the disk reports its own trouble
	return reports
}

func (o *outsiders) list(now time.Time, hasPlatform bool) []api.Outsider {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.reported.IsZero() && hasPlatform {
		return []api.Outsider{{Name: "any pod", Reason: "lull's controller, which lists them, has yet to report to this leader; if that lasts, see the pods of the Deployment lull-control"}}
	}
	if o.reported.IsZero() || now.Sub(o.reported) < reportLife {
		return o.last
	}
	return append(slices.Clip(o.last), api.Outsider{
		Name:   "any pod created since " + o.reported.UTC().Format(time.RFC3339),
		Reason: "lull's controller, which enrols pods, has not reported since then; see the pods of the Deployment lull-control",
	})
}
