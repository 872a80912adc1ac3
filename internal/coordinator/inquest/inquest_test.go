package inquest

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

const (
	refuse = hostapi.AllRefuse
	none   = hostapi.NoneAnswers
	failed = hostapi.Testimony("")
)

type said = []hostapi.Testimony

func witnessesWho(testimonies said) (witnesses []Witness) {
	for i, found := range testimonies {
		witnesses = append(witnesses, Witness{Name: fmt.Sprint("w", i), Ask: func(context.Context, hostapi.WitnessRequest) (hostapi.Testimony, error) {
			if found == failed {
				return "", errors.New("no reply")
			}
			return found, nil
		}})
	}
	return witnesses
}

func busyHost() *Inquest {
	address := netip.MustParseAddrPort("192.0.2.4:7000")
	return &Inquest{Machine: "m", Address: address, Inventory: hostapi.Inventory{
		Processes: []api.Process{{Name: "db", Incarnation: 1}},
		Vitals:    &hostapi.Vitals{Inode: 9, Ports: map[uint64][]uint16{1: {80}}, Waits: true},
	}}
}

func TestAnyDoubtKeepsAHost(t *testing.T) {
	busy := func(*Inquest) {}
	idle := func(q *Inquest) { q.Inventory.Processes = nil }
	portless := func(q *Inquest) { q.Inventory.Vitals.Ports = nil }
	for i, c := range []struct {
		host  func(*Inquest)
		said  said
		hosts int
		gone  bool
		why   string
	}{
		{portless, said{hostapi.PageUnused}, 2, true, "same machine"},
		{busy, said{hostapi.PageInUse, refuse}, 3, false, "still run"},
		{busy, said{refuse, refuse}, 3, false, "does not show"},
		{idle, said{refuse, refuse}, 3, true, "refuses every"},
		{idle, said{refuse}, 2, true, "refuses every"},
		{idle, said{refuse}, 3, false, "too few"},
		{func(q *Inquest) { idle(q); q.Inventory.Vitals.Waits = false }, said{refuse}, 2, false, "does not show"},
		{idle, said{refuse, refuse, hostapi.ServiceAnswers}, 4, false, "still answer w2"},
		{idle, said{refuse, failed}, 3, false, "w1 could not look"},
		{busy, said{refuse, refuse, hostapi.ServiceAnswers}, 4, false, ""},
		{busy, said{refuse, failed}, 3, false, ""},
		{busy, said{refuse, none}, 3, false, ""},
		{busy, said{none, refuse}, 3, false, "only cut off"},
		{busy, said{hostapi.SomeRefuse}, 2, false, "only some"},
		{busy, said{"from a later release"}, 2, false, ""},
		{busy, said{none, none}, 3, false, "only cut off"},
		{busy, nil, 1, false, "no other host"},
		{portless, said{refuse}, 2, false, "does not show"},
		{func(q *Inquest) { idle(q); q.Inventory.Vitals.Forks = true }, said{refuse}, 2, false, "does not show"},
		{func(q *Inquest) { q.Inventory.Vitals = nil }, said{refuse}, 2, false, "has not said"},
		{func(q *Inquest) { q.Address = netip.MustParseAddrPort("192.0.2.9:7000") }, said{refuse}, 2, false, "does not show"},
		{idle, said{none, none}, 3, true, "can reach it"},
		{idle, said{none, refuse}, 3, false, "different states"},
		{idle, said{none}, 2, false, "too few"},
		{func(q *Inquest) { idle(q); q.Inventory.Vitals.Waits = false }, said{none, none}, 3, false, "only cut off"},
		{idle, said{none, none}, 4, false, "too few"},
		{idle, said{none, hostapi.AgentAnswers}, 3, false, "its agent ran on"},
	} {
		q := busyHost()
		c.host(q)
		if gone, why := q.Hold(t.Context(), witnessesWho(c.said), c.hosts); gone != c.gone || !strings.Contains(why, c.why) {
			t.Errorf("case %d, %q: gone is %v, because %s", i, c.said, gone, why)
		}
	}
}

func TestAnAgentThatRanOnMayHaveStartedServices(t *testing.T) {
	q := busyHost()
	q.Inventory.Processes = nil
	for _, found := range []hostapi.Testimony{hostapi.AgentAnswers, none, refuse} {
		if gone, why := q.Hold(t.Context(), witnessesWho(said{found, found}), 3); gone {
			t.Errorf("after %q it is gone, because %s", found, why)
		}
	}
}

func TestThePageDoesNotSpeakForSeveredServices(t *testing.T) {
	q := busyHost()
	q.Inventory.Processes[0].Severed = true
	neighbour := Witness{Machine: q.Machine, Ask: func(_ context.Context, request hostapi.WitnessRequest) (hostapi.Testimony, error) {
		if request.Inode != 0 {
			return hostapi.PageUnused, nil
		}
		return hostapi.ServiceAnswers, nil
	}}
	if gone, why := q.Hold(t.Context(), []Witness{neighbour}, 2); gone {
		t.Error(why)
	}
}
