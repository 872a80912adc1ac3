package main

import (
	"math"
	"testing"
)

func TestChangeIsPairedAndHasStudentsInterval(t *testing.T) {
	// The machine's speed varies a hundredfold, and the logarithms of the ratios are -0.03, -0.02 and -0.01.
	got := throughput{Plain: []float64{1000, 10, 100}, Lull: []float64{970.446, 9.80199, 99.005}}
	got.sumUp()
	if math.Abs(got.Change+0.0198) > 1e-4 || math.Abs(got.Error-0.0248) > 1e-4 {
		t.Errorf("got %v ± %v", got.Change, got.Error)
	}
	for freedom, want := range map[int]float64{4: 2.776, 5: 2.571, 10: 2.228, 30: 2.042} {
		if got := studentT(freedom); math.Abs(got-want) > 0.01 {
			t.Errorf("t(%d) = %v, want %v", freedom, got, want)
		}
	}
}
