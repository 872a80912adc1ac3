package plans

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"time"

	"lull.example/lull/internal/agent/binaries"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/hostapi"
)

const (
	// planPatience allows for fetching and loading the symbols of a large program.
	planPatience = time.Minute
	// sessionPatience is how long a plan waits for a session that is just beginning.
	sessionPatience = 200 * time.Millisecond
	// pollSlack is for the round trip of a poll.
	pollSlack = time.Second
)

// A Maker has readers make the plans that a Book lacks.
type Maker struct {
	Ctx      context.Context // ends at shutdown
	Book     *Book
	Uplink   *uplink.Link
	Binaries *binaries.Keeper
	// Brake slows the fleet's clock, if the host has no cores to spare.
	Brake func() (release func())
	// Erase keeps a starting process's wait off the fleet's clock.
	Erase func(pid int) (release func())
}

// Get returns the plans of a member's build for some goals. After an error it returns the rest.
func (k *Maker) Get(m *members.Member, goals []hostapi.Goal) (map[hostapi.Goal]*hostapi.Plan, error) {
	switch {
	case m.Local == nil && m.RecordedBuild == "":
		return nil, nil
	case m.Local == nil: // it ended under an earlier agent, whose plans say what its last hits have been tested for
		return k.Book.Get(m.RecordedBuild, goals, func([]hostapi.Goal) ([]hostapi.Plan, error) { return nil, nil })
	}
	return k.Book.Get(m.Local.Identity().Build, goals, func(lacking []hostapi.Goal) ([]hostapi.Plan, error) { return k.make(m, lacking) })
}

// make asks the fleet's readers. If they cannot be asked, it runs one here, so that
// a new member is armed whatever has become of the coordinator.
func (k *Maker) make(m *members.Member, goals []hostapi.Goal) (plans []hostapi.Plan, err error) {
	if m.Awaited.Load() {
		defer k.Erase(m.PID)()
	}
	joining, cancel := context.WithTimeout(k.Ctx, sessionPatience)
	defer cancel()
	_ = k.Uplink.AwaitSession(joining)
	for progress := time.Now(); len(plans) < len(goals); {
		more, err := k.poll(m, goals[len(plans):])
		if len(more) > 0 {
			plans, progress = append(plans, more...), time.Now()
		} else if err != nil || time.Since(progress) > planPatience {
			rest, err := k.makeAlone(m, goals[len(plans):])
			return append(plans, rest...), err
		}
	}
	return plans, nil
}

func (k *Maker) poll(m *members.Member, goals []hostapi.Goal) ([]hostapi.Plan, error) {
	ctx, cancel := context.WithTimeout(k.Ctx, hostapi.PlanPoll+pollSlack)
	defer cancel()
	return uplink.Call(ctx, k.Uplink, hostapi.GetPlans, hostapi.PlanRequest{Process: m.Describe(), Goals: goals[:min(len(goals), hostapi.MaxGoals)]})
}

func (k *Maker) makeAlone(m *members.Member, goals []hostapi.Goal) (plans []hostapi.Plan, err error) {
	binary, err := m.Local.OpenBinary()
	if err != nil {
		return nil, err
	}
	defer binary.Close()
	order, err := json.Marshal(hostapi.PlanOrder{PID: m.PID, Goals: goals})
	if err != nil {
		return nil, err
	}
	defer k.Brake()()
	k.Binaries.Keep(m.Local) // its hits may outlive it, and nobody else has it yet
	ctx, cancel := context.WithTimeout(k.Ctx, planPatience)
	defer cancel()
	child := exec.CommandContext(ctx, "/proc/self/exe", hostapi.PlanCommand)
	child.Args[0] = os.Args[0]
	child.Stdin, child.Stderr, child.ExtraFiles = bytes.NewReader(order), os.Stderr, []*os.File{binary}
	output, err := child.Output()
	if err == nil {
		err = json.Unmarshal(output, &plans)
	}
	if err == nil && len(plans) != len(goals) {
		err = fmt.Errorf("it gave %d plans for %d breakpoints", len(plans), len(goals))
	}
	if err != nil {
		return nil, fmt.Errorf("neither the fleet's reader nor its host's could read its symbols: %w", err)
	}
	return plans, nil
}
