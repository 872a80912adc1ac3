package inflight

import (
	"context"
	"encoding/binary"
	"errors"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/stitch"
)

// maxGoroutineBytes bounds the runtime's records of one process's goroutines, at about two million of them.
const maxGoroutineBytes = 1 << 30

// Goroutines leaves out the runtime's own.
func (l *Lister) Goroutines(ctx context.Context, incarnation uint64) ([]hostapi.Crowd, error) {
	return l.crowds.Do(ctx, incarnation, func() ([]hostapi.Crowd, error) { return l.readCrowds(ctx, incarnation) })
}

func (l *Lister) readCrowds(ctx context.Context, incarnation uint64) ([]hostapi.Crowd, error) {
	return members.Read(l.Members, incarnation, func(m *members.Member) (crowds []hostapi.Crowd, _ error) {
		spotter, err := spotterOf(m)
		if err != nil {
			return nil, err
		}
		defer spotter.Close()
		records := spotter.Goroutines(maxGoroutineBytes)
		if records == nil {
			return nil, errors.New("its goroutines cannot be read while it runs: pause the fleet")
		}
		now, byKey := m.Local.IdentityNow().Clock.Monotonic, map[string]int{}
		var key []byte
		for _, record := range records[1:] {
			seen := spotter.Sight(record.Addr)
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			if seen.ID == 0 {
				continue
			}
			key, _ = binary.Append(append(key[:0], seen.State...), binary.LittleEndian, seen.Calls) // numbers cannot fail
			if _, isKnown := byKey[string(key)]; !isKnown {
				byKey[string(key)], crowds = len(crowds), append(crowds, hostapi.Crowd{State: seen.State, Calls: seen.Calls})
			}
			crowds[byKey[string(key)]].Add(seen.ID, seen.Since, now)
		}
		for i := range crowds {
			stitch.TrimGoroutines(&crowds[i].GoroutineIDs)
		}
		return crowds, nil
	})
}
