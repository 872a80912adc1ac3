package local

import (
	"errors"
	"fmt"
	"slices"
	"strings"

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

// portOf returns a daemon's port, which is also its group id.
func portOf(d *fleettest.Daemon) string { return d.Address[strings.LastIndex(d.Address, ":")+1:] }

// block has the kernel drop the packets between one daemon and others that match a filter of nftables: both ways, or sometimes one.
// They are dropped as they arrive, so that the sender learns nothing. Services and users still reach everyone.
func (s scene) block(d *fleettest.Daemon, from []*fleettest.Daemon, filter string) error {
	var marks, drops strings.Builder
	var ports []string
	for _, other := range append([]*fleettest.Daemon{d}, from...) {
		fmt.Fprintf(&marks, "meta skgid %[1]s ct mark set %[1]s meta mark set %[1]s\n", portOf(other))
		if other != d {
			ports = append(ports, portOf(other))
		}
	}
	one, rest := portOf(d), "{"+strings.Join(ports, ",")+"}"
	ways := [][2]string{{one, rest}, {rest, one}}
	if way := s.random.IntN(5); way < len(ways) {
		ways = ways[way:][:1]
	}
	for _, way := range ways {
		fmt.Fprintf(&drops, "meta mark %[1]s th dport %[2]s %[3]s drop\nth sport %[1]s ct mark %[2]s %[3]s drop\n", way[0], way[1], filter)
	}
	// A connection is marked with its caller, so that the replies to that caller can be told too.
	table := fmt.Sprintf(`table ip cut%[1]s {
		chain sent { type filter hook output priority 0; meta l4proto tcp th dport != {%[1]s,%[2]s} accept
		%[3]s}
		chain arrived { type filter hook input priority 0;
		%[4]s}
	}`, one, strings.Join(ports, ","), &marks, &drops)
	if err := shell(`echo "$0" | nft -f -`, table); err != nil {
		return err
	}
	return errors.Join(s.wait(), s.wait(), shell(`nft delete table ip "cut$0"`, one))
}
