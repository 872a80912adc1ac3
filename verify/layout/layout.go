// Package layout says which of Tally's services run where. Every machine works that out from the
// same list of hosts, so nothing has to be handed round.
package layout

import (
	"errors"
	"flag"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The groups.
const (
	Client  = "client"
	Gate    = "gate"
	Router  = "router"
	Store   = "store"
	Witness = "witness"
	Late    = "late"
)

// The groups of a wide layout alone.
const (
	Broker = "broker"
	Sorter = "sorter"
	Packer = "packer"
	Ledger = "ledger"
	Burst  = "burst"
)

// Ports, the same on every host.
const (
	GatePort = 7601 + iota
	RouterPort
	StorePort
	RaftPort
	WitnessPort
	BrokerPort
	PackerPort
	LedgerPort
	LedgerRaftPort
)

// A Layout is a run's hosts and settings. The first host runs the clients, so that one clock
// orders their history. The next three or five run the store, and the rest gates and routers.
type Layout struct {
	Hosts    []string      // their addresses
	Election time.Duration // the store's election timeout; its lease is half, a request's deadline five times that
	Think    time.Duration // a client's wait between requests
	Records  string        // the folder for events
	Data     string        // the folder for the store's logs
	Wide     bool          // some requests also cross a queue, a channel and a ledger, or linger, or suit a selector
}

// Flags adds the flags that Args writes.
func (l *Layout) Flags(flags *flag.FlagSet) {
	flags.Func("hosts", "the hosts' `addresses`, with commas", func(list string) error {
		l.Hosts = strings.Split(list, ",")
		return nil
	})
	flags.DurationVar(&l.Election, "election", 100*time.Millisecond, "the store's election timeout")
	flags.DurationVar(&l.Think, "think", 20*time.Millisecond, "a client's wait between requests")
	flags.StringVar(&l.Records, "records", "records", "the `folder` for the record")
	flags.StringVar(&l.Data, "data", "data", "the `folder` for the store's logs")
	flags.BoolVar(&l.Wide, "wide", false, "add the storm's services and requests")
}

// Validate refuses a layout that has no room for every role.
func (l Layout) Validate() error {
	if len(l.Hosts) < 6 {
		return errors.New("six hosts or more are needed: one for clients, three for the store, two for gates and routers")
	}
	return nil
}

// Args returns the arguments with which the tally program runs a service.
func (l Layout) Args(s Service) []string {
	return []string{
		"--group", s.Group, "--name", s.Name, "--host", s.Host, "--number", strconv.Itoa(s.Number),
		"--hosts", strings.Join(l.Hosts, ","), "--election", l.Election.String(), "--think", l.Think.String(),
		"--records", l.Records, "--data", l.Data, "--wide=" + strconv.FormatBool(l.Wide),
	}
}

// StoreHosts returns the hosts of the store's members.
func (l Layout) StoreHosts() []string {
	if len(l.Hosts) >= 12 {
		return l.Hosts[1:6]
	}
	return l.Hosts[1:4]
}

// TierHosts returns the hosts of gates and routers.
func (l Layout) TierHosts() []string { return l.Hosts[1+len(l.StoreHosts()):] }

// A Service is one process.
type Service struct {
	Group, Name, Host string
	Number            int // unique in its group
}

// Member names a group's member.
func Member(group, host string, number int) Service {
	return Service{Group: group, Name: group + strconv.Itoa(number), Host: host, Number: number}
}

// Services returns what runs on a host.
func (l Layout) Services(host string) []Service {
	n := slices.Index(l.Hosts, host)
	var own, wide []Service
	switch {
	case n == 0:
		own, wide = []Service{Member(Client, host, 1), Member(Client, host, 2)}, []Service{Member(Broker, host, n)}
	case slices.Contains(l.StoreHosts(), host):
		own, wide = []Service{Member(Store, host, n)}, []Service{Member(Ledger, host, n)}
	default:
		own, wide = []Service{Member(Gate, host, n), Member(Router, host, n)}, []Service{Member(Sorter, host, n), Member(Packer, host, n)}
	}
	if !l.Wide {
		wide = nil
	}
	return slices.Concat([]Service{Member(Witness, host, n)}, own, wide)
}

// Address joins a host and a port.
func Address(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
