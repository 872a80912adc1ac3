package agent

import (
	"errors"
	"log/slog"
	"time"

	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/target"
)

// pluginTrap is where a member has loaded a Go plugin. Nobody sets or clears it.
const pluginTrap = entryTrap - 1

// pluginPatience is how long a new plugin waits for its breakpoints.
const pluginPatience = 10 * time.Second

// watchPlugins finds those that a member has, and makes it tell of later ones.
func (a *agent) watchPlugins(m *member) {
	if m.local == nil {
		return
	}
	pc := m.traps.PluginLoaded()
	if pc == 0 {
		return
	}
	err := m.traps.Arm(trap.Breakpoint{ID: pluginTrap, Places: []trap.Place{{PC: pc}}, Mode: trap.Capture, Transient: true, Patient: true})
	if err != nil && !errors.Is(err, trap.ErrExited) {
		slog.Warn("plugins of this process will not be read", "process", m.Name, "error", err)
	}
	a.findPlugins(m)
}

// findPlugins gives a member another build if it has new plugins, and so needs new plans.
func (a *agent) findPlugins(m *member) {
	m.arming.Lock()
	defer m.arming.Unlock()
	changed, err := m.local.FindPlugins(a.config.Home.AgentBuilds())
	if err != nil && !errors.Is(err, target.ErrExited) {
		m.pluginProblem.Store(new(err.Error()))
	}
	if changed {
		m.mu.Lock()
		for id, s := range m.sites {
			s.unsettled = true
			m.sites[id] = s
		}
		m.mu.Unlock()
	}
	a.uplink.inventoryChanged()
}

// armPlugin arms a plugin before its code runs. The thread that loads it waits only if there is something to arm.
func (a *agent) armPlugin(m *member, hit trap.Hit) {
	p := a.parked.add(m, hit, a.page.Ring)
	p.afterRelease(func() { a.settle(m, hit) })
	m.mu.Lock()
	idle := len(m.sites) == 0
	m.mu.Unlock()
	if idle || m.local == nil {
		p.release()
	}
	if m.local == nil {
		return
	}
	go func() {
		defer p.release()
		if !idle && m.traps.ExtendBy(hit, pluginPatience) {
			defer a.brake()()
		}
		if a.findPlugins(m); a.arm(m) {
			a.uplink.inventoryChanged()
		}
	}()
}
