package plans

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/hostapi"
)

func TestAWaveOfHostsSharesTheWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache Cache
		var goals []hostapi.Goal
		for n := range 5000 {
			goals = append(goals, hostapi.Goal{Location: strconv.Itoa(n)})
		}
		var resolved atomic.Int64
		slowly := func(goals []hostapi.Goal) (plans []hostapi.Plan, _ error) { //nolint:unparam // it is a Resolver
			time.Sleep(time.Second)
			for _, goal := range goals {
				plans = append(plans, hostapi.Plan{File: goal.Location})
			}
			resolved.Add(int64(len(goals)))
			return plans, nil
		}
		var hosts sync.WaitGroup
		for range 10 {
			hosts.Go(func() {
				var got []hostapi.Plan
				for len(got) < len(goals) {
					poll, cancel := context.WithTimeout(t.Context(), 700*time.Millisecond)
					more, _ := cache.Get(poll, "build", goals[len(got):], slowly)
					got = append(got, more...)
					cancel()
				}
				for i, plan := range got {
					if plan.File != goals[i].Location {
						t.Errorf("goal %d has the plan of %s", i, plan.File)
					}
				}
			})
		}
		if hosts.Wait(); resolved.Load() != int64(len(goals)) {
			t.Errorf("%d goals were resolved %d times", len(goals), resolved.Load())
		}
	})
}

func TestAFailureIsNotKept(t *testing.T) {
	var cache Cache
	goals := []hostapi.Goal{{}}
	if _, err := cache.Get(t.Context(), "", goals, func([]hostapi.Goal) ([]hostapi.Plan, error) { return nil, errors.New("no reader") }); err == nil {
		t.Error("there is no error")
	}
	if plans, err := cache.Get(t.Context(), "", goals, func([]hostapi.Goal) ([]hostapi.Plan, error) { return make([]hostapi.Plan, 1), nil }); len(plans) != 1 {
		t.Error(err)
	}
}
