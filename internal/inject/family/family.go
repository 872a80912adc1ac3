// Package family keeps a service's descendants in the fleet.
//
// A fork keeps the clock stub, but an exec loses it. So each place in a service
// that calls execve is patched to knock at the host's Gate first, and the agent
// traces the process through that one exec. Nothing stays attached, and without an
// agent the exec simply goes ahead. The same hook sees each close, where it clears
// a timeout that would drop a socket's last data in a pause.
//
// Every member maps the Gate at one fixed address. That is how forks are found,
// even orphans, and how a process that has lost its stubs is noticed.
package family

import "lull.example/lull/internal/base/proc"

// A Family is one service started by `lull run`, with all its descendants. Each
// carries a copy in its memory, so that it outlives parents and agents.
type Family struct {
	Group string  `json:"group"`
	Name  string  `json:"name,omitempty"`
	Root  proc.ID `json:"root"`
	Home  string  `json:"home,omitempty"` // the Gate's
	// Probes are answered for as long as Root lives.
	Probes []string `json:"probes,omitempty"`
}

// A Kind is a sort of program.
type Kind int

// The kinds of program.
const (
	Other Kind = iota
	Go
	// Lull is lull's own command. It stays on real time and is never frozen,
	// so that a member can start services and run client commands.
	Lull
)

// A Stray is a process that belongs to a family but runs on real time.
type Stray struct {
	ID     proc.ID
	Kind   Kind
	Family Family // its parent's, if that is a member
	Parent int
}
