package main

import (
	"context"
	"fmt"
	"slices"

	"lull.example/lull/bench/stage"
	"lull.example/lull/internal/api"
)

// watched are the places of the captures and logpoints. From one request in two hundred to two in five pass each.
var watched = []struct{ group, function, log string }{
	{"orders", "placeOrder", "{order.ID}"},
	{"quotes", "quote", "{order.Lane}"},
	{"routing", "chooseRoute", "{parcel.Lane}"},
	{"booking", "dispatch", "{order.ID}"},
	{"customs", "clearCustoms", "{parcel.Grams}"},
	{"tracking", "divert", "{order.ID}"},
	{"checkout", "totalOrder", "{order.Weight}"},
	{"booking", "book", "{order.ID}"},
	{"tariffs", "applyTariff", "{parcel.Order}"},
}

// setWatchers has the engineers set captures and logpoints in turn, and then the further logpoints, for everyone's requests. It returns their IDs.
func (o options) setWatchers(ctx context.Context, engineers []engineer) (ids []int, _ error) {
	for i := range o.watchers + o.logpoints {
		place := watched[i%len(watched)]
		spec := api.BreakpointSpec{Group: place.group, Location: "shipping.(*Service)." + place.function, Capture: true}
		if i%2 == 1 || i >= o.watchers {
			spec.Capture, spec.Log = false, place.log
		}
		breakpoint, err := insist(ctx, api.Break, engineers[i%len(engineers)].lull, spec)
		if err != nil {
			return ids, fmt.Errorf("watching %s: %w", place.function, err)
		}
		ids = append(ids, breakpoint.ID)
	}
	return ids, nil
}

// clearWatchers also counts their hits.
func (r *result) clearWatchers(ctx context.Context, fleet *stage.Stage, ids []int) error {
	list, err := insist(ctx, api.GetBreakpoints, fleet.Admin, api.None{})
	for _, b := range list.Breakpoints {
		if err == nil && slices.Contains(ids, b.ID) {
			r.watched, r.unread = r.watched+b.Hits, r.unread+b.Skipped
			_, err = insist(ctx, api.Clear, fleet.Admin, api.ClearRequest{ID: b.ID})
		}
	}
	return err
}
