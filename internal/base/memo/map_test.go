package memo

import (
	"sync"
	"testing"
)

func TestOverlappingCallsGetOneResultWithoutWaiting(t *testing.T) {
	var m Map[string, *int]
	var computing, done sync.WaitGroup
	results := make([]*int, 4)
	computing.Add(len(results))
	for i := range results {
		done.Go(func() {
			results[i] = m.Get("key", func() *int {
				computing.Done()
				computing.Wait() // which would hang if calls took turns
				return &i
			})
		})
	}
	done.Wait()
	for _, result := range results {
		if result != results[0] {
			t.Errorf("got %d and %d", *result, *results[0])
		}
	}
}

func TestAFullMapStartsAgain(t *testing.T) {
	m := Map[int, error]{Limit: 2}
	for key := range 3 {
		_ = m.Store(key, nil)
	}
	for key, want := range []bool{false, false, true} {
		if _, kept := m.Load(key); kept != want {
			t.Errorf("key %d is kept: %v", key, kept)
		}
	}
}
