package roster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/hostapi"
)

// pausedWitnessTimeout leaves time to ask again, without a witness that has fallen silent too, before the pause lapses.
const pausedWitnessTimeout = 400 * time.Millisecond

// checkEnded returns nil if the platform says that a host's boot has ended, and every later one that another host knows of.
// A host that has rebooted can start services on the others' word, with the coordinator none the wiser.
func (r *Roster) checkEnded(ctx context.Context, s silence) error {
	if err := r.config.GoneCheck(ctx, s.member); err != nil {
		return err
	}
	boots, err := r.bootsOf(ctx, s.id)
	for _, boot := range boots {
		if later := s.member; err == nil && boot.ID != later.Boot.ID {
			later.Boot = boot
			if err = r.config.GoneCheck(ctx, later); err != nil {
				err = fmt.Errorf("it has asked other hosts to start services in boot %s: %w", boot.ID, err)
			}
		}
	}
	return err
}

// bootsOf returns the boots in which a host last asked each of the others.
func (r *Roster) bootsOf(ctx context.Context, id int) ([]hostapi.Boot, error) {
	timeout := witnessTimeout
	if r.config.Clock.Status().Paused {
		timeout = pausedWitnessTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	links := r.answering()
	boots, errs := make([]hostapi.Boot, len(links)), make([]error, len(links))
	var asking sync.WaitGroup
	for i, link := range links {
		asking.Go(func() { boots[i], errs[i] = hostapi.Dismiss.Call(ctx, link.Client, id) })
	}
	asking.Wait()
	return slices.Compact(slices.DeleteFunc(boots, func(boot hostapi.Boot) bool { return boot.ID == "" })), errors.Join(errs...)
}
