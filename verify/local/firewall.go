package local

import (
	"errors"
	"slices"

	"lull.example/lull/internal/fleettest"
)

// everything is the filter that matches each packet.
const everything = ""

func (s scene) daemons() []*fleettest.Daemon {
	s.starting.Lock()
	defer s.starting.Unlock()
	all := slices.Clone(s.fleet.Coordinators)
	for _, host := range s.fleet.Hosts {
		all = append(all, host.Daemon)
	}
	return all
}

// block drops the packets between one daemon and others that match a filter of nftables: both ways, or sometimes one.
func (s scene) block(d *fleettest.Daemon, from []*fleettest.Daemon, filter string) error {
	heal, err := d.Block(from, min(fleettest.Way(s.random.IntN(5)), fleettest.BothWays), filter)
	if err != nil {
		return err
	}
	return errors.Join(s.wait(), s.wait(), heal())
}
