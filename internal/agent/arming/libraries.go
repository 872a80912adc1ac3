package arming

import (
	"time"

	"lull.example/lull/internal/agent/members"
)

// libraryPeriod is how long a member stays armed after it has opened a library that lull cannot guard.
const libraryPeriod = time.Second

// watchLibraries takes a member's breakpoints out again if it opens such a library, unless they were forced.
func (a *Armer) watchLibraries(m *members.Member) {
	if m.IsWatched.Swap(true) {
		return
	}
	time.AfterFunc(libraryPeriod, func() {
		m.IsWatched.Store(false)
		switch {
		case a.config.Ctx.Err() != nil || m.Exited.Load() || !m.HasSites():
		case m.UnguardedNow() == "":
			a.watchLibraries(m)
		default:
			m.Unsettle()
			a.Arm(m)
			a.config.Uplink.InventoryChanged()
		}
	})
}
