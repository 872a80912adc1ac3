package faults

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/fleettest"
)

// TestRunAhead puts the gateway, pricing and booking, which holds locks, 80 ms away.
func TestRunAhead(t *testing.T) {
	if !*allFaults {
		t.Skip("an experiment; run with -all-faults")
	}
	const far = "h11 h12 h13 h14 h15"
	for _, ahead := range []string{far, ""} {
		t.Run(fmt.Sprint(ahead != ""), func(t *testing.T) {
			t.Setenv("LULL_RUN_AHEAD", ahead)
			fleet, fernhill := rig.StartFernhill(t, fleettest.Config{Hosts: 18, Proxies: true})
			r := run{Fleet: fleet, fernhill: fernhill}
			for host := range strings.FieldsSeq(far) {
				r.Network.Set(host, fleettest.Conditions{Delay: 80 * time.Millisecond})
			}
			r.Admin.Do(neverTrue...)
			time.Sleep(3 * time.Second)
			from := fleettest.Now()
			time.Sleep(5 * time.Second)
			armed, err := fernhill.Check(t.Context(), fmt.Sprint("--since=", from), fmt.Sprint("--until=", fleettest.Now()))
			rig.Check(t, err)
			for i := range 20 {
				r.Admin.Do("pause")
				r.resume()
				time.Sleep(2 * time.Second)
				if i%4 == 0 {
					rig.Check(t, r.Host([]string{"h13", "h9"}[i/4%2]).Hiccup(t.Context(), 300*time.Millisecond))
				}
			}
			r.Close()
			v, err := fernhill.Check(t.Context())
			rig.Check(t, err)
			t.Logf("rate %.2f, skew %.1f ms, %d pauses, incidents %v, problems %q", armed.ClockRate, v.WorstSkew, len(v.Pauses), v.Incidents, v.Problems)
		})
	}
}
