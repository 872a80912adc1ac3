package cache

import (
	"runtime"
	"slices"
	"testing"
)

func liveHeap() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestTheHeapHasItsSize(t *testing.T) {
	const size = 50e6
	before := liveHeap()
	c := New(size)
	for _, updates := range []int{0, 200_000} {
		for range updates {
			c.Update()
		}
		if live := liveHeap() - before; live < 0.95*size || live > 1.05*size {
			t.Errorf("after %d updates, %d bytes are live", updates, live)
		}
	}
	runtime.KeepAlive(c)
}

func TestAFewShipmentsGetMostUpdates(t *testing.T) {
	const shipments, updates = 10_000, 100_000
	c := New(shipments * bytesPerShipment)
	for range updates {
		c.Update()
	}
	var versions []int
	for _, s := range c.shipments {
		versions = append(versions, s.version)
	}
	slices.Sort(versions)
	busiest := 0
	for _, version := range versions[shipments*99/100:] {
		busiest += version
	}
	if busiest < updates/2 || busiest > updates*9/10 {
		t.Errorf("the busiest 1%% got %d of %d updates", busiest, updates)
	}
}
