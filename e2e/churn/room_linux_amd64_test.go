package churn

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
)

func TestTheLeadGoesToADiskWithRoomAndEveryFile(t *testing.T) {
	s := newTriple(t)
	s.admin.Do("break", "ticker", "main.tick", "--log", "{now}", "--if", "false")
	for _, m := range s.coordinators { // a breakpoint does not wait for every copy of its binary
		s.shell(m, fmt.Sprintf("timeout %.0f sh -c 'until ls %s/* 2>/dev/null; do sleep 0.05; done'", rig.Patience.Seconds(), home.Home(m.Home).Builds()))
	}
	fill := func(m *machine) { // but for 20 MiB, so that its databases still take writes
		s.shell(m, fmt.Sprintf("fallocate -l $(($(df --output=avail %[1]s | tail -1) - 20480))K %[1]s/filler", m.Home))
	}
	first := s.awaitReady()
	fill(first)
	second := s.coordinators[s.until("led by one with room", func(status api.Status) bool { return s.coordinators[status.Address] != first }).Address]

	for address, third := range s.coordinators {
		if third != first && third != second { // it has room, but can no longer hold any binary
			s.shell(third, "mount -t tmpfs -o size=4k none "+home.Home(third.Home).Builds())
			s.until("short of a ready third", func(status api.Status) bool {
				return slices.Contains(status.Coordinators, api.Coordinator{Address: address})
			})
		}
	}
	fill(second)
	for began := time.Now(); time.Since(began) < 3*time.Second; {
		if status := s.until("led", func(api.Status) bool { return true }); s.coordinators[status.Address] != second {
			t.Fatalf("the lead has gone to %s, among %+v", status.Address, status.Coordinators)
		}
	}
}
