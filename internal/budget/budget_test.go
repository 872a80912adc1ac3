package budget

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

const cost = 3 * time.Millisecond

func try(b *Budget, breakpoint int, cost time.Duration) bool {
	loan := b.Begin(breakpoint)
	if loan != nil {
		loan.Repay(cost)
	}
	return loan != nil
}

// Hot breakpoints ask whenever they may, and a quiet one asks now and then.
func TestHotBreakpointsShareALimit(t *testing.T) {
	for _, hot := range []int{1, 10, 250} {
		t.Run(fmt.Sprint(hot), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const cores, length, quiet = 2, 2 * time.Minute, -1
				b, began := New(cores), time.Now()
				done, comesAt := make([]int, hot), make([]time.Duration, hot)
				perSecond, total := make([]time.Duration, length/time.Second), time.Duration(0)
				for now := time.Duration(0); now < length; now = time.Since(began) {
					for i := range hot {
						if now < comesAt[i] {
							continue
						}
						if try(b, i, cost) {
							done[i]++
							perSecond[now/time.Second] += cost
							total += cost
						}
						comesAt[i] = now + b.Wait(i)
					}
					if now%(10*time.Second) == 9*time.Second && !try(b, quiet, cost) {
						t.Errorf("the quiet breakpoint was refused at %v", now)
					}
					time.Sleep(time.Millisecond)
				}
				if share := float64(total) / float64(cores*length); share < 0.06 || share > 0.09 {
					t.Errorf("they took %.3f of the machine", share)
				}
				if most := slices.Max(perSecond); most > cores*time.Second*31/100 {
					t.Errorf("they took %v in one second", most)
				}
				if equal := int(total/cost) / hot; slices.Min(done) < equal/3 {
					t.Errorf("one had %d turns, where an equal share is %d", slices.Min(done), equal)
				}
			})
		})
	}
}

func TestOrdinaryUseIsNotCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(1)
		if !try(b, 1, time.Second) { // symbols load
			t.Fatal("the first was refused")
		}
		for i := range 20 + 100 {
			if !try(b, 1, cost) {
				t.Fatalf("number %d was refused", i)
			}
			if i >= 19 {
				time.Sleep(25 * time.Millisecond)
			}
		}
	})
}

func TestWorkThatIsAlwaysSlowCountsInFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow, length = 200 * time.Millisecond, 10 * time.Minute
		b, total := New(1), time.Duration(0)
		for range length / slow {
			if try(b, 1, slow) {
				total += slow
			}
			time.Sleep(slow)
		}
		if total > length/10 {
			t.Errorf("it took %v of %v", total, length)
		}
	})
}

func TestWorkUnderWayCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, begun, continued := New(1), 0, 0
		for range 1000 {
			if b.Begin(1) != nil {
				begun++
			}
		}
		for range 1000 {
			if b.Continue(1) != nil {
				continued++
			}
		}
		if continued == 0 || time.Duration(begun+continued)*firstEstimate > 250*time.Millisecond {
			t.Errorf("%d were begun and %d continued", begun, continued)
		}
	})
}

func TestPostponingIsForOneBreakpointAndIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(1)
		b.Postpone(1, time.Second)
		if try(b, 1, cost) || b.Wait(1) != time.Second || !try(b, 2, cost) {
			t.Error("only breakpoint 1 should wait")
		}
		time.Sleep(time.Minute)
		if !try(b, 1, cost) || len(b.accounts) != 1 {
			t.Errorf("a minute later there are %d accounts", len(b.accounts))
		}
	})
}
