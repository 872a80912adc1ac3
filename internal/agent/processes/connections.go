package processes

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/tcptimer"
)

// peersTimeout is how long the guard waits to hear which peers are open on other hosts. A closed one may be about to give up.
const peersTimeout = 400 * time.Millisecond

// guardConnections keeps the kernel from timing out members' connections in a pause.
func (k *Keeper) guardConnections() error {
	guard := tcptimer.Guard{Clock: k.config.Page, Members: k.withForks, Peers: fleetPeers{k}, Path: k.config.Dir.Path("tcp-limits"), Log: slog.Default()}
	guard.Scanned, guard.IsGo = k.config.GuardWorked, k.isGo
	guard.Run(k.config.Ctx)
	return nil
}

func (k *Keeper) isGo(id proc.ID) bool {
	return k.config.Members.Find(func(m *members.Member) bool { return m.ID == id && !m.NotGo }) != nil
}

// withForks lists the members and their forks.
func (k *Keeper) withForks() (ids []proc.ID) {
	for _, m := range k.config.Members.Living() {
		ids = append(ids, m.ID)
	}
	for _, pid := range k.forks(k.config.Members.LivingPids()) {
		if id, err := proc.Identify(pid); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// fleetPeers is the guard's tcptimer.Peers. It reaches other hosts through the coordinator.
type fleetPeers struct{ k *Keeper }

func (p fleetPeers) Open(full []proc.Ends) []proc.Ends {
	here := tcptimer.OpenPeers(p.k.withForks(), full)
	others := slices.DeleteFunc(full, func(c proc.Ends) bool { return slices.Contains(here, c) })
	if len(others) == 0 {
		return here
	}
	ctx, cancel := context.WithTimeout(p.k.config.Ctx, peersTimeout)
	defer cancel()
	elsewhere, _ := uplink.Call(ctx, p.k.config.Uplink, hostapi.FindOpenPeers, others) // a peer that cannot be seen may have closed
	return append(here, elsewhere...)
}

func (p fleetPeers) Cramped(id proc.ID, full []tcptimer.Full) {
	report := hostapi.Cramped{Process: "process " + strconv.Itoa(id.Pid), Full: full}
	for _, m := range p.k.config.Members.Living() {
		if m.ID == id {
			report.Process = m.Name
		}
	}
	go func() {
		_, _ = uplink.Call(p.k.config.Ctx, p.k.config.Uplink, hostapi.ReportCramped, report) // the guard reports again if nothing comes of it
	}()
}

// OpenPeers answers hostapi.OpenPeers.
func (k *Keeper) OpenPeers(_ context.Context, connections []proc.Ends) ([]proc.Ends, error) {
	return tcptimer.OpenPeers(k.withForks(), connections), nil
}

// FindSenders answers hostapi.FindSenders. It looks in the agent's own network too, since the sender may have exited.
func (k *Keeper) FindSenders(_ context.Context, connections []tcptimer.Full) ([]tcptimer.Sender, error) {
	self, err := proc.Identify(os.Getpid())
	if err != nil {
		return nil, err
	}
	found, err := tcptimer.FindSenders(append(k.withForks(), self), connections)
	if len(found) > 0 {
		return found, nil
	}
	return nil, err
}
