package agent

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
)

const (
	// planPatience allows for fetching and loading the symbols of a large program.
	planPatience = time.Minute
	// sessionPatience is how long a plan waits for a session that is just beginning.
	sessionPatience = 200 * time.Millisecond
	// keptBuildBytes is the room for copies of builds that no longer run here.
	keptBuildBytes = 1 << 30
)

// makePlans asks the fleet's readers. If they cannot be asked, it runs one here, so that
// a new member is armed whatever has become of the coordinator.
func (a *armService) makePlans(m *members.Member, goals []hostapi.Goal) ([]hostapi.Plan, error) {
	joining, cancel := context.WithTimeout(a.ctx, sessionPatience)
	defer cancel()
	_ = a.uplink.AwaitSession(joining)
	var plans []hostapi.Plan
	for i, goal := range goals {
		plan, err := a.askForPlan(hostapi.PlanRequest{Process: m.Describe(), Goal: goal})
		if err != nil {
			rest, err := a.planAlone(m, goals[i:])
			return append(plans, rest...), err
		}
		plans = append(plans, plan)
	}
	return plans, nil
}

func (a *armService) askForPlan(request hostapi.PlanRequest) (hostapi.Plan, error) {
	for began := time.Now(); time.Since(began) < planPatience; {
		ctx, cancel := context.WithTimeout(a.ctx, hostapi.PlanPoll+reportPatience)
		plan, err := uplink.Call(ctx, &a.uplink, hostapi.GetPlan, request)
		if cancel(); err != nil {
			return hostapi.Plan{}, err
		}
		if plan != nil {
			return *plan, nil
		}
	}
	return hostapi.Plan{}, context.DeadlineExceeded
}

func (a *armService) planAlone(m *members.Member, goals []hostapi.Goal) (plans []hostapi.Plan, err error) {
	binary, err := m.Local.OpenBinary()
	if err != nil {
		return nil, err
	}
	defer binary.Close()
	order, err := json.Marshal(hostapi.PlanOrder{PID: m.PID, Goals: goals})
	if err != nil {
		return nil, err
	}
	defer a.brake()()
	a.keepBuild(m.Local) // its hits may outlive it, and nobody else has it yet
	ctx, cancel := context.WithTimeout(a.ctx, planPatience)
	defer cancel()
	child := exec.CommandContext(ctx, "/proc/self/exe", hostapi.PlanCommand)
	child.Args[0] = os.Args[0]
	child.Stdin, child.Stderr, child.ExtraFiles = bytes.NewReader(order), os.Stderr, []*os.File{binary}
	output, err := child.Output()
	if err == nil {
		err = json.Unmarshal(output, &plans)
	}
	if err != nil {
		return nil, fmt.Errorf("neither the fleet's reader nor its host's could read its symbols: %w", err)
	}
	return plans, nil
}

// getBuild sends a binary to the coordinator. The host that is chosen for that keeps a copy,
// in case the coordinator loses its own.
func (a *armService) getBuild(_ context.Context, request hostapi.BuildRequest) (hostapi.BuildPart, error) {
	for _, m := range a.members.Living() {
		if m.Describe().Build != string(request.Build) {
			continue
		}
		file, err := m.Local.OpenBinary()
		if err != nil {
			continue
		}
		part, err := builds.Part(file, request.Offset)
		if m.Local.Exited() { // so the file may have been written to
			continue
		}
		if request.Offset+hostapi.BuildPartBytes >= part.Size {
			go a.keepBuild(m.Local)
		}
		return part, err
	}
	file, err := a.builds.Get(request.Build)
	if err != nil {
		return hostapi.BuildPart{}, rpc.Errorf(rpc.NotFound, "host %s no longer has it", a.uplink.HostName())
	}
	return builds.Part(file, request.Offset)
}

func (a *armService) keepBuild(p *target.Local) {
	id := p.Identity().Build
	if file, err := a.builds.Get(id); err == nil {
		file.Close()
		return
	}
	err := a.builds.Put(id, func(copied *os.File) error {
		binary, err := p.OpenBinary()
		if err != nil {
			return err
		}
		defer binary.Close()
		if _, err = io.Copy(copied, binary); err == nil && p.Exited() {
			err = target.ErrExited
		}
		return err
	})
	if err != nil {
		slog.Info("cannot keep a copy of a build", "error", err)
	}
	a.builds.Prune(keptBuildBytes, func(id target.BuildID) bool {
		return a.members.Find(func(m *members.Member) bool { return m.Describe().Build == string(id) }) != nil
	})
	a.listBuilds()
}

// listBuilds has the next inventory say which builds are kept here.
func (a *armService) listBuilds() {
	var ids []target.BuildID
	for _, kept := range a.builds.List() {
		ids = append(ids, kept.ID)
	}
	a.keptBuilds.Store(&ids)
	a.uplink.InventoryChanged()
}

// prepareImages readies members for the first hit, since any of them may turn up in its stack.
// Until its build has roots, a member is copied without types.
func (a *armService) prepareImages(members ...*members.Member) (await func()) {
	ctx, cancel := context.WithTimeout(a.ctx, rootsPatience)
	go func() {
		defer cancel()
		a.preparing.Lock()
		defer a.preparing.Unlock()
		for _, m := range members {
			if m.Local == nil {
				continue
			}
			if p, err := m.Copier(); err == nil && !p.HasRoots() {
				if roots, err := uplink.Call(a.ctx, &a.uplink, hostapi.GetRoots, m.Process); err == nil {
					p.SetRoots(roots)
				}
			}
		}
	}()
	return func() { <-ctx.Done() }
}
