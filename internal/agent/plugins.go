package agent

import (
	"errors"
	"log/slog"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/target"
)

// pluginPatience is how long a new plugin waits for its breakpoints.
const pluginPatience = 10 * time.Second

// watchPlugins finds those that a member has, and makes it tell of later ones.
func (a *armService) watchPlugins(m *members.Member) {
	if m.Local == nil {
		return
	}
	pc := m.Traps.PluginLoaded()
	if pc == 0 {
		return
	}
	err := m.Traps.Arm(trap.Breakpoint{ID: members.PluginTrap, Places: []trap.Place{{PC: pc}}, Mode: trap.Capture, Transient: true, Patient: true})
	if err != nil && !errors.Is(err, trap.ErrExited) {
		slog.Warn("plugins of this process will not be read", "process", m.Name, "error", err)
	}
	a.findPlugins(m)
}

// findPlugins gives a member another build if it has new plugins, and so needs new plans.
func (a *armService) findPlugins(m *members.Member) {
	m.InTurn(func() {
		changed, err := m.Local.FindPlugins(a.config.Home.AgentBuilds())
		if err != nil && !errors.Is(err, target.ErrExited) {
			m.PluginProblem.Store(new(err.Error()))
		}
		if changed {
			m.Unsettle()
		}
	})
	a.uplink.InventoryChanged()
}

// armPlugin arms a plugin before its code runs. The thread that loads it waits only if there is something to arm.
func (a *armService) armPlugin(m *members.Member, hit trap.Hit) {
	p := a.parked.Add(m, hit, a.page.Ring)
	p.AfterRelease(func() { a.settle(m, hit) })
	idle := !m.HasSites()
	if idle || m.Local == nil {
		p.Release()
	}
	if m.Local == nil {
		return
	}
	go func() {
		defer p.Release()
		if !idle && m.Traps.ExtendBy(hit, pluginPatience) {
			defer a.brake()()
		}
		if a.findPlugins(m); a.arm(m) {
			a.uplink.InventoryChanged()
		}
	}()
}
