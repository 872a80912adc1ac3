package budget

import (
	"testing"
	"time"
)

func TestABusyCoreIsNotIdle(t *testing.T) {
	idle := IdleMeter()
	for began := time.Now(); time.Since(began) < pacePeriod; {
		continue
	}
	if share := idle(); share < 0 || share >= 1 {
		t.Errorf("%v of the cores were idle", share)
	}
}
