package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/fleettest"
)

const (
	// turn is how long a fleet keeps its half of the cores.
	turn = 100 * time.Millisecond
	// margin keeps the counts at both ends of a round among those taken during the race.
	margin = 400 * time.Millisecond
)

// throughput compares two fleets in front-door requests a second, with one figure for each round.
type throughput struct {
	Control bool      `json:"control,omitempty"` // both were plain
	Plain   []float64 `json:"plain"`
	Lull    []float64 `json:"lull"`
	Change  float64   `json:"change"` // the rounds' geometric mean; -0.02 is 2% lost
	Error   float64   `json:"error"`  // half of its 95% confidence interval; 0 after one round
}

// measureThroughput races lull's build, under lull with nothing armed, against the
// plain build. Each round has new fleets, since two starts of one build differ too.
func (o options) measureThroughput(ctx context.Context, plain, woven string) (*throughput, error) {
	builds := [2]build{{plain, false}, {woven, true}}
	if o.control {
		builds[1] = builds[0]
	}
	t := &throughput{Control: o.control}
	for round := range o.rounds {
		first := round % 2
		rates, err := o.race(ctx, [2]build{builds[first], builds[1-first]})
		if err != nil {
			return nil, err
		}
		t.Plain, t.Lull = append(t.Plain, rates[first]), append(t.Lull, rates[1-first])
	}
	t.sumUp()
	return t, nil
}

// race saturates two fleets at the same time.
func (o options) race(ctx context.Context, builds [2]build) (rates [2]float64, err error) {
	var contenders [2]*contender
	both := func(do func(i int) error) error {
		var group errgroup.Group
		for i := range contenders {
			group.Go(func() error { return do(i) })
		}
		return group.Wait()
	}
	defer func() { _ = both(func(i int) error { o.dismiss(contenders[i]); return nil }) }()
	if err := both(func(i int) (err error) {
		if contenders[i], err = o.startContender(ctx, builds[i]); err != nil {
			return err
		}
		return contenders[i].Wait(ctx)
	}); err != nil {
		return rates, err
	}
	since, until, err := takeTurns(ctx, [2][]int{contenders[0].processes(), contenders[1].processes()}, o.round)
	if err != nil {
		return rates, err
	}
	return rates, both(func(i int) (err error) {
		rates[i], err = contenders[i].rate(ctx, since, until)
		return err
	})
}

// takeTurns gives each fleet half of the cores, and swaps the halves again and again,
// so that whatever slows a core slows both alike. It returns the time to judge.
func takeTurns(ctx context.Context, fleets [2][]int, length time.Duration) (since, until fleettest.Moment, err error) {
	cores, err := fleettest.AllowedCores()
	if err != nil {
		return 0, 0, err
	}
	half := len(cores) / 2
	if half == 0 {
		return 0, 0, errors.New("comparing throughput needs two cores; --rounds 0 skips it")
	}
	halves := [2]fleettest.Cores{cores[:half], cores[half : 2*half]}
	since = fleettest.Now() + fleettest.Moment(margin)
	until = since + fleettest.Moment(length)
	for i := 0; fleettest.Now().Sub(until) < margin; i++ {
		// The fleet that moves first shares its new cores for a moment, so they take turns at that too.
		first := i / 2 % 2
		if err := errors.Join(
			halves[(i+first)%2].Pin(fleets[first]), halves[(i+first+1)%2].Pin(fleets[1-first]), fleettest.Sleep(ctx, turn),
		); err != nil {
			return 0, 0, err
		}
	}
	return since, until, nil
}

func (t *throughput) sumUp() {
	n := float64(len(t.Plain))
	var sum, squares float64
	for i := range t.Plain {
		ratio := math.Log(t.Lull[i] / t.Plain[i])
		sum, squares = sum+ratio, squares+ratio*ratio
	}
	t.Change = math.Expm1(sum / n)
	if n > 1 {
		variance := max(0, squares-sum*sum/n) / (n - 1)
		t.Error = studentT(len(t.Plain)-1) * math.Sqrt(variance/n)
	}
}

// studentT returns the two-sided 95% point of Student's distribution, to within 0.01.
func studentT(freedom int) float64 {
	if few := []float64{12.71, 4.30, 3.18, 2.78}; freedom <= len(few) {
		return few[freedom-1]
	}
	f := float64(freedom)
	return 1.96 + 2.372/f + 2.823/(f*f) + 2.556/(f*f*f) // the Cornish-Fisher expansion
}

func (t *throughput) print(w io.Writer) {
	second := "lull"
	if t.Control {
		second = "plain again"
	}
	fmt.Fprintf(w, "requests/s, plain\t%.0f\nrequests/s, %s\t%.0f\n", t.Plain, second, t.Lull)
	fmt.Fprintf(w, "throughput against the plain build\t%+.2f%%", 100*t.Change)
	if len(t.Plain) > 1 {
		fmt.Fprintf(w, " ± %.2f (95%% confidence)", 100*t.Error)
	}
	fmt.Fprintln(w)
}
