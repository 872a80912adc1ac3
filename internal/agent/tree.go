package agent

import (
	"context"
	"errors"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

// Walks of call records take thousands of small reads and no symbols, so they are made here.

func (a *agent) related(_ context.Context, place api.Place) ([]token.Activity, error) {
	return reading(a, place.Incarnation, func(m *member) ([]token.Activity, error) {
		records, err := m.local.CallRecords(m.local)
		if errors.Is(err, token.ErrNotWoven) {
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		return records.Related(place.G)
	})
}

func (a *agent) serving(_ context.Context, links []token.Link) (list []hostapi.Serves, _ error) {
	for _, m := range a.members.living() {
		if m.local == nil {
			continue
		}
		// A member that cannot be read, having just started or exited, serves nothing that can be shown.
		if records, err := m.local.CallRecords(m.local); err == nil {
			if activities, _ := records.Serving(links...); len(activities) > 0 {
				list = append(list, hostapi.Serves{Incarnation: m.Incarnation, Activities: activities})
			}
		}
	}
	return list, nil
}
