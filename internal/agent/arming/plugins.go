package arming

import (
	"errors"
	"log/slog"
	"math"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/target"
)

// pluginPatience is how long a new plugin waits for its breakpoints.
const pluginPatience = 10 * time.Second

// WatchPlugins finds those that a member has, and makes it tell of later ones.
func (a *Armer) WatchPlugins(m *members.Member) {
	if m.Local == nil {
		return
	}
	pc := m.Traps.PluginLoaded()
	if pc == 0 {
		return
	}
	err := m.Traps.Arm(trap.Breakpoint{ID: members.PluginTrap, Places: []trap.Place{{PC: pc}}, Mode: trap.Capture, Transient: true, Waits: math.MaxUint8})
	if err != nil && !errors.Is(err, trap.ErrExited) {
		slog.Warn("plugins of this process will not be read", "process", m.Name, "error", err)
	}
	a.findPlugins(m)
}

// findPlugins gives a member another build if it has new plugins, and so needs new plans.
func (a *Armer) findPlugins(m *members.Member) {
	m.InTurn(func() {
		changed, err := m.Local.FindPlugins(a.config.PluginDir)
		if err != nil && !errors.Is(err, target.ErrExited) {
			m.PluginProblem.Store(new(err.Error()))
		}
		if changed {
			m.Unsettle()
		}
	})
	a.config.Uplink.InventoryChanged()
}

// ArmPlugin arms a plugin before its code runs. The thread that loads it waits only if there is something to arm.
func (a *Armer) ArmPlugin(p *parked.Thread) {
	m := p.Member
	idle := !m.HasSites()
	if idle || m.Local == nil {
		p.Release()
	}
	if m.Local == nil {
		return
	}
	go func() {
		defer p.Release()
		if !idle && m.Traps.ExtendBy(p.Hit, pluginPatience) {
			defer a.config.Plans.Brake()()
		}
		if a.findPlugins(m); a.Arm(m) {
			a.config.Uplink.InventoryChanged()
		}
	}()
}
