// Package up runs a whole fleet, or one host's part of it, in the foreground.
//
// It does so as two processes, so that nothing is left behind when either is
// killed. The one that the user started only guards a supervisor; the
// supervisor is the parent of the coordinator, the agents and the services.
package up

import (
	"io"

	"lull.example/lull/internal/home"
)

// defaultHost names the host of services that name none. Its agent has the fleet's own home.
const defaultHost = "local"

// Config says what to run.
type Config struct {
	Home  home.Home
	Fleet string // the fleet file, if any
	Logs  string // a folder for each service's output; empty means Stdout
	// Stdout gets the services' output, and Stderr that of lull itself.
	Stdout, Stderr io.Writer

	// Coordinator holds the options of `lull coordinator`.
	Coordinator []string
	// Host, if set, runs that host alone, in a fleet whose coordinator is elsewhere.
	Host *Host
}

// A Host is one agent of a fleet.
type Host struct {
	Name    string
	Ticket  string
	Options []string // further options of `lull agent`
}

// TicketVariable passes a ticket to `lull agent`, out of sight of other users.
const TicketVariable = "LULL_JOIN"
