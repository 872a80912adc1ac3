package fleettest

import (
	"fmt"
	"os/exec"
	"strings"
)

// A Way is a direction of traffic, as one daemon sees it.
type Way int

// The ways.
const (
	Outward Way = iota
	Inward
	BothWays
)

// port returns a daemon's port, which is also its group id.
func (d *Daemon) port() string { return d.Address[strings.LastIndex(d.Address, ":")+1:] }

// Block has the kernel drop the packets between a daemon and others that match a filter of nftables, or all for an empty one.
// They are dropped as they arrive, so that the sender learns nothing. Services and users still reach everyone.
// It needs Config.GroupByPort, and belongs in a network namespace of the caller's own.
func (d *Daemon) Block(from []*Daemon, way Way, filter string) (heal func() error, err error) {
	var marks, drops strings.Builder
	var ports []string
	for _, other := range append([]*Daemon{d}, from...) {
		fmt.Fprintf(&marks, "meta skgid %[1]s ct mark set %[1]s meta mark set %[1]s\n", other.port())
		if other != d {
			ports = append(ports, other.port())
		}
	}
	one, rest := d.port(), "{"+strings.Join(ports, ",")+"}"
	ways := [][2]string{Outward: {one, rest}, Inward: {rest, one}}
	if way != BothWays {
		ways = ways[way:][:1]
	}
	for _, way := range ways {
		fmt.Fprintf(&drops, "meta mark %[1]s th dport %[2]s %[3]s drop\nth sport %[1]s ct mark %[2]s %[3]s drop\n", way[0], way[1], filter)
	}
	// A connection is marked with its caller, so that the replies to that caller can be told too.
	err = nft(fmt.Sprintf(`table ip cut%[1]s {
		chain sent { type filter hook output priority 0; meta l4proto tcp th dport != {%[1]s,%[2]s} accept
		%[3]s}
		chain arrived { type filter hook input priority 0;
		%[4]s}
	}`, one, strings.Join(ports, ","), &marks, &drops))
	return func() error { return nft("delete table ip cut" + one) }, err
}

func nft(script string) error {
	cmd := exec.Command("nft", "-f", "-")
	cmd.Stdin = strings.NewReader(script + "\n")
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("nft: %w: %s", err, output)
	}
	return nil
}
