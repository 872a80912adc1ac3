// Package inquest decides whether a silent host is gone. Dropping one whose services
// still run would let the fleet pause without them, so any doubt keeps it.
package inquest

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

// leastWitnesses of a silence rule out that it is only one link that has failed.
const leastWitnesses = 2

// A Witness is another host, whose agent answers.
type Witness struct {
	Name    string
	ID      int
	Machine string
	Ask     func(context.Context, hostapi.WitnessRequest) (hostapi.Testimony, error)
}

// An Inquest is about one silence of one host.
type Inquest struct {
	Machine   string
	Address   netip.AddrPort
	Inventory hostapi.Inventory // its last
	// Peers has the ids on its own copy of the roster, if that is known. Half of those can let it start a service.
	Peers []int
	// AddressReused says that another host has its address now.
	AddressReused bool

	outlived bool // its agent was seen in the silence, so the inventory may be out of date
}

// Hold asks the witnesses, in a fleet with some number of hosts. It says what shows that the host is gone, or what leaves a doubt.
func (q *Inquest) Hold(ctx context.Context, witnesses []Witness, hosts int) (gone bool, why string) {
	vitals := q.Inventory.Vitals
	if vitals == nil {
		return false, "it has not said where its services are"
	}
	if len(witnesses) == 0 {
		return false, "no other host can look for it"
	}
	request := hostapi.WitnessRequest{Machine: q.Machine, Page: vitals.Page, Inode: vitals.Inode, Agent: q.Address, AddressReused: q.AddressReused}
	if slices.ContainsFunc(q.Inventory.Processes, func(p api.Process) bool { return p.Severed }) {
		request.Inode = 0 // they use an earlier page
	}
	request.Ports = q.Inventory.Ports()

	// One is asked first, so that a host which lives is not called by the whole fleet.
	first := witnesses[max(0, slices.IndexFunc(witnesses, func(w Witness) bool { return w.Machine == q.Machine }))]
	found, err := first.Ask(ctx, request)
	if err == nil && found == hostapi.PageUnused {
		return true, first.Name + ", on the same machine, finds none of its processes"
	}
	if doubt := q.doubt(first, found, err); doubt != "" {
		return false, doubt
	}
	// An idle host starts a service only if another answers it, which a witness would remember.
	most, everyOther := len(witnesses) >= leastWitnesses && 2*len(witnesses) > hosts && q.hasMostPeers(witnesses), len(witnesses) >= hosts-1
	if !most && (found != hostapi.AllRefuse || !everyOther) {
		return false, "too few hosts are left to tell it from a split network"
	}

	all, errs := make([]hostapi.Testimony, len(witnesses)), make([]error, len(witnesses))
	var asking sync.WaitGroup
	for i, w := range witnesses {
		asking.Go(func() { all[i], errs[i] = w.Ask(ctx, request) })
	}
	asking.Wait()
	q.outlived = q.outlived || slices.Contains(all, hostapi.AgentAnswers)
	for i, w := range witnesses {
		if errs[i] == nil && all[i] == hostapi.PageUnused {
			continue
		}
		if doubt := q.doubt(w, all[i], errs[i]); doubt != "" {
			return false, doubt
		}
		if all[i] != found {
			return false, fmt.Sprintf("%s and %s find its ports in different states", first.Name, w.Name)
		}
	}
	if found == hostapi.AllRefuse {
		return true, "it had no services, and its agent's port refuses every other host"
	}
	return true, "no other host can reach it"
}

// doubt says why a testimony does not show that the host is gone, if it does not.
func (q *Inquest) doubt(w Witness, found hostapi.Testimony, err error) string {
	switch {
	case err != nil:
		return fmt.Sprintf("%s could not look for it: %v", w.Name, err)
	case found == hostapi.PageInUse:
		return w.Name + ", on the same machine, finds that its agent or its services still run"
	case found == hostapi.AgentAnswers:
		q.outlived = true
		return "its agent's port still answers " + w.Name
	case found == hostapi.ServiceAnswers:
		return "its services still answer " + w.Name
	case found == hostapi.NoneAnswers && q.mayServe():
		return "it cannot be reached, so it may be only cut off, with its services running"
	case found != hostapi.NoneAnswers && found != hostapi.AllRefuse:
		return "only some of its ports refuse " + w.Name
	case q.mayServe():
		// So does a firewall, a socket that is bound otherwise, or another machine that has the address.
		return "its ports refuse " + w.Name + ", which does not show that its services have ended"
	case q.outlived:
		return "its agent ran on after it fell silent, and may have started services"
	}
	return ""
}

// hasMostPeers reports whether some witness must be among any hosts that have let the silent one start a service.
func (q *Inquest) hasMostPeers(witnesses []Witness) bool {
	count := 0
	for _, w := range witnesses {
		if slices.Contains(q.Peers, w.ID) {
			count++
		}
	}
	return q.Peers == nil || 2*count > len(q.Peers)
}

// mayServe allows for a host that has found itself alone since its last inventory.
func (q *Inquest) mayServe() bool { return q.Inventory.MayServe() || len(q.Peers) == 1 }
