package breakpoints

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
)

// A request cannot wait at its breakpoint while the horizon engages. So whether a snapshot needs the fleet's pause is decided when its breakpoint is set.

// chooseWay says how an intent's snapshots are taken, if it has any. It returns the reason if it has added the pause.
func (c *Service) chooseWay(ctx context.Context, intent *hostapi.Intent) (whyPause string) {
	if !intent.Snapshot {
		return ""
	}
	intent.Wait = c.SnapshotWait
	if !intent.Stops() {
		whyPause = c.whyPause(ctx, *intent)
		intent.Pause = whyPause != ""
	}
	return whyPause
}

// whyPause says why a snapshot in an intent's group cannot be taken while the fleet runs, or is empty.
func (c *Service) whyPause(ctx context.Context, intent hostapi.Intent) string {
	members := c.Hosts.Residents(func(p api.Process) bool { return intent.Covers(p.Group) })
	if !slices.ContainsFunc(members, isGo) {
		return "no member runs yet, so there is no telling how large they are"
	}
	links := map[*hosts.Link]bool{}
	for _, member := range members {
		if !member.Link.IsSilent() {
			links[member.Link] = true
		}
	}
	return cmp.Or(reach.Each(slices.Collect(maps.Keys(links)), func(host *hosts.Link) string { return whyPauseOn(ctx, host, intent) })...)
}

// whyPauseOn takes a host for far if every one of several round trips is slow, since a busy one has quick ones too.
func whyPauseOn(ctx context.Context, host *hosts.Link, intent hostapi.Intent) string {
	const trips, silence = 5, 2 * time.Second
	ask := func() (problem string, took time.Duration, err error) {
		ctx, cancel := context.WithTimeout(ctx, silence)
		defer cancel()
		began := time.Now()
		problem, err = hosts.Ask(ctx, hostapi.CheckGlance, hosts.Resident{Link: host}, intent)
		return problem, time.Since(began), err
	}
	quickest := silence
	for range trips {
		problem, took, err := ask()
		if quickest = min(quickest, took); problem != "" || err != nil || took < intent.ParkLimit() {
			return problem
		}
	}
	return fmt.Sprintf("host %s is %d ms away", host.Name, quickest.Milliseconds())
}
