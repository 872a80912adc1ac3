package memo

import (
	"testing"
	"testing/synctest"
	"time"
)

// In a bubble, time passes only while everything waits.
func TestShareWaitsForQuickWorkOnly(t *testing.T) {
	for length, want := range map[time.Duration]string{sharePatience / 2: "first", time.Hour: "second"} {
		synctest.Test(t, func(t *testing.T) {
			var m Map[int, string]
			began := time.Now()
			go m.Share(1, func() string {
				time.Sleep(length)
				return "first"
			})
			synctest.Wait()
			got := m.Share(1, func() string { return "second" })
			if got != want || time.Since(began) != min(length, sharePatience) {
				t.Errorf("beside work of %v, it gave %q after %v", length, got, time.Since(began))
			}
			time.Sleep(length)
		})
	}
}
