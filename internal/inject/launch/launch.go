// Package launch starts a service in the fleet without staying between it and
// its parent.
//
// Exec asks the host's agent to trace the calling thread and make it exec the
// service, so the service keeps the pid, descriptors and parent of `lull run`.
// The agent's Server puts in the stubs at the exec stop and lets go.
package launch

import (
	"errors"
	"io/fs"
	"os/exec"
)

// A Request says what a new service is called, and what it needs.
type Request struct {
	Group string `json:"group"`
	Name  string `json:"name,omitempty"`
	// Probes are those that the agent answers for it, as probe.Parse reads them.
	Probes []string `json:"probes,omitempty"`
	// Permit is for the Server's Vet.
	Permit string `json:"permit,omitempty"`
}

// Exit codes for a service that did not start, as in env(1).
const (
	exitFailed        = 125
	exitNotExecutable = 126
	exitNotFound      = 127
)

// A commandError is a fault of the command, not of lull.
type commandError struct{ error }

func (e commandError) Unwrap() error { return e.error }

// ExitCode returns the exit code for an error of Exec: 127 if the command was
// not found, 126 if it cannot be run, and 125 if lull failed.
func ExitCode(err error) int {
	switch {
	case !errors.As(err, new(commandError)):
		return exitFailed
	case errors.Is(err, exec.ErrNotFound), errors.Is(err, fs.ErrNotExist):
		return exitNotFound
	}
	return exitNotExecutable
}
