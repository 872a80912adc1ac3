package sharing

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/fleettest"
)

const lacksCompany = "was founded as three"

// The founder's disk is from before the others joined. It has no ticket, and neither they nor any host can tell it so.
func TestAFounderOfThreeConfirmsNothingAlone(t *testing.T) {
	t.Parallel()
	fleet := rig.Start(t, fleettest.Config{FoundThree: true})
	founder, own := fleet.Coordinator, rig.User{Client: fleet.Coordinator.Client, T: t}
	own.Refused(lacksCompany, "invite", "--host")
	putBack := rig.Must(founder.CopyDisk())
	rig.Check(t, founder.Restart())
	rig.Until(t, "it invites", func() bool { _, err := own.Run(t.Context(), "invite", "--coordinator"); return err == nil })
	rig.Check(t, fleet.AddCoordinators(t.Context(), 2))
	admin := rig.User{Client: fleet.Client, T: t}
	ada := fleet.Invite("ada", api.RoleDebug)
	admin.Do("revoke", "ada")
	for _, d := range fleet.Coordinators {
		d.Crash()
	}

	rig.Check(t, putBack())
	rig.Check(t, founder.RestartInPlaceOfTicket())
	rig.Until(t, "it invites", func() bool { _, err := own.Run(t.Context(), "invite", "--coordinator"); return err == nil })
	own.Refused(lacksCompany, "revoke", "bob")
	ada.Refused(lacksCompany, "status")

	for _, d := range fleet.Coordinators[1:] {
		rig.Check(t, d.Restart())
	}
	rig.Check(t, fleet.AwaitCoordinators(t.Context()))
	ada.Refused("was revoked", "status")
}

func TestAFleetFoundedAsThreeGoesOnAloneOnlyWhenTold(t *testing.T) {
	t.Parallel()
	for name, coordinators := range map[string]int{"before the others joined": 1, "afterwards": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := rig.Start(t, fleettest.Config{FoundThree: true, Coordinators: coordinators})
			for _, d := range fleet.Coordinators {
				d.Crash()
			}
			for _, options := range [][]string{{"--alone"}, nil} {
				rig.Check(t, fleet.Coordinator.RestartInPlaceOfTicket(options...))
				rig.Must(fleet.Until(t.Context(), func(api.Status) bool { return true }))
				fleet.Invite("ada", api.RoleDebug).Do("status")
			}
			rig.Check(t, fleet.Coordinator.RestartInPlaceOfTicket("--found-three"))
			if fleet.Coordinator.Wait().Success() {
				t.Error("a lone fleet's home was taken for that of a new fleet of three")
			}
		})
	}
}

func TestThreeGoOnOnceTheirNewestDisksAreBackOneAtATime(t *testing.T) {
	t.Parallel()
	c := countersIn(t, fleettest.Config{Hosts: 1, Coordinators: 3, FoundThree: true})
	copyDisks := func() (putBack []func() error) {
		for _, d := range c.Coordinators {
			putBack = append(putBack, rig.Must(d.CopyDisk()))
		}
		return putBack
	}
	old := copyDisks()
	for _, d := range c.Coordinators {
		rig.Check(t, d.Restart())
	}
	rig.Check(t, c.AwaitCoordinators(t.Context()))
	c.awaitProcesses(1)
	ada := c.Invite("ada", api.RoleDebug)
	c.Admin.Do("break", "counter", "main.serve", "--log", "newest")
	newest := copyDisks()
	for i, d := range c.Coordinators {
		rig.Check(t, old[i]())
		rig.Check(t, d.Restart())
	}
	c.awaitRefusal(c.Hosts...)

	for i, d := range c.Coordinators {
		rig.Check(t, newest[i]())
		rig.Check(t, d.Restart())
		if i < 2 {
			rig.Until(t, d.Name+" stays out", func() bool { return strings.Contains(string(rig.Must(os.ReadFile(d.Home+".log"))), "another history") })
		}
	}
	rig.Check(t, c.AwaitCoordinators(t.Context()))
	if kept := rig.Ask[api.BreakpointList](ada, "breakpoints").Breakpoints; len(kept) != 1 {
		t.Errorf("there are %d breakpoints", len(kept))
	}
}

// The first disk to return lacks the last change, and the two empty coordinators copy it before theirs are back.
func TestThreeGoOnOnceTheirDisksHaveReplacedEmptyOnes(t *testing.T) {
	t.Parallel()
	c := countersIn(t, fleettest.Config{Hosts: 1, Coordinators: 3, FoundThree: true})
	first, others := c.Coordinators[0], c.Coordinators[1:]
	ada := c.Invite("ada", api.RoleDebug)
	first.Crash()
	rig.Must(c.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == 1 }))
	c.Admin.Do("break", "counter", "main.serve", "--log", "newest")
	newest := []func() error{rig.Must(others[0].CopyDisk()), rig.Must(others[1].CopyDisk())}
	for _, d := range others {
		rig.Check(t, d.LoseDisk())
	}
	for _, d := range c.Coordinators {
		rig.Check(t, d.Restart())
	}
	c.awaitRefusal(c.Hosts...)

	for i, d := range others {
		rig.Check(t, newest[i]())
		rig.Check(t, d.Restart())
	}
	var showed error
	staysOut := func(d *fleettest.Daemon) bool {
		return strings.Contains(string(rig.Must(os.ReadFile(d.Home+".log"))), "another history")
	}
	rig.Until(t, "the fleet answers, or both stay out", func() bool {
		if !slices.ContainsFunc(others, func(d *fleettest.Daemon) bool { return !staysOut(d) }) {
			showed = errors.New("every disk is back, and two coordinators stay out")
			return true
		}
		_, err := c.Status(t.Context())
		return err == nil
	})
	if showed != nil { // as their logs advise
		rig.Check(t, first.LoseDisk())
		for _, d := range c.Coordinators {
			rig.Check(t, d.Restart())
		}
	}
	rig.Check(t, c.AwaitCoordinators(t.Context()))
	if kept := rig.Ask[api.BreakpointList](ada, "breakpoints").Breakpoints; len(kept) != 1 {
		t.Errorf("there are %d breakpoints", len(kept))
	}
	knownbug.Expect(t, "first-disk-back-keeps-others-out", showed)
}
