package local

import (
	"time"

	"lull.example/lull/internal/fleettest"
)

func (s scene) cut(node string, length time.Duration) error {
	s.fleet.Network.Isolate(node)
	return s.healAfter(length)
}

// cutCalls cuts only TCP, so the clock's datagrams still pass.
func (s scene) cutCalls(node string) error {
	s.fleet.Network.CutCalls(node)
	return s.healAfter(longerOutage)
}

// cutUplink leaves a host its peers. If one is its relay, its clock still follows the coordinator's grants.
func (s scene) cutUplink(length time.Duration) error {
	s.fleet.Network.Isolate(s.host().Name, fleettest.CoordinatorName)
	return s.healAfter(length)
}

// cutOneWay loses what a host sends the coordinator, or what it is sent.
func (s scene) cutOneWay() error {
	ends := []string{s.host().Name, fleettest.CoordinatorName}
	from := s.random.IntN(2)
	s.fleet.Network.Cut(ends[from], ends[1-from])
	return s.healAfter(6 * time.Second)
}

func (s scene) slow() error {
	s.fleet.Network.Set(s.host().Name, fleettest.Conditions{Delay: 40 * time.Millisecond, Loss: 0.03})
	return s.healAfter(8 * time.Second)
}

func (s scene) healAfter(length time.Duration) error {
	defer s.fleet.Network.Reset()
	return fleettest.Sleep(s.ctx, length)
}
