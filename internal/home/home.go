// Package home names the files in LULL_HOME, the folder with one machine's
// state and credentials.
package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/ticket"
)

// Variable is the environment variable that names the home.
const Variable = "LULL_HOME"

// A Home is the absolute path of a home folder.
type Home string

// Find returns the home that the environment names, or the default one. The
// folder may not exist yet.
func Find() (Home, error) {
	dir := os.Getenv(Variable)
	if dir == "" {
		state := os.Getenv("XDG_STATE_HOME")
		if state == "" {
			user, err := os.UserHomeDir()
			if err != nil {
				return "", fmt.Errorf("%w; set %s", err, Variable)
			}
			state = filepath.Join(user, ".local", "state")
		}
		dir = filepath.Join(state, "lull")
	}
	dir, err := filepath.Abs(dir)
	return Home(dir), err
}

// Create makes the folder, if it is missing.
func (h Home) Create() error {
	if err := os.MkdirAll(string(h), 0o700); err != nil {
		return fmt.Errorf("%w; set %s to a folder that you may write to", err, Variable)
	}
	return nil
}

// Path returns the path of a file in the home.
func (h Home) Path(names ...string) string {
	return filepath.Join(append([]string{string(h)}, names...)...)
}

// Identity is the coordinator's key, which every coordinator of a fleet has.
func (h Home) Identity() string { return h.Path("identity.pem") }

// CoordinatorDB holds breakpoints, hits and the audit log.
func (h Home) CoordinatorDB() string { return h.Path("coordinator.db") }

// CoordinatorLog holds the log that several coordinators keep alike. A lone one has none.
func (h Home) CoordinatorLog() string { return h.Path("coordinator-log.db") }

// AgentDB holds the agent's copy of the breakpoints, and its hits.
func (h Home) AgentDB() string { return h.Path("agent.db") }

// Builds holds the coordinator's copies of the fleet's binaries.
func (h Home) Builds() string { return h.Path("builds") }

// Sources holds the coordinator's copies of plain builds' source files.
func (h Home) Sources() string { return h.Path("sources") }

// Snapshots holds the coordinator's snapshots.
func (h Home) Snapshots() string { return h.Path("snapshots") }

// Segments holds the segments of which the coordinator has a copy.
func (h Home) Segments() string { return h.Path("segments") }

// AgentSegments holds the host's snapshots and hits, and sealed copies of other hosts'.
func (h Home) AgentSegments() string { return h.Path("agent-segments") }

// AgentBuilds holds the binaries of which the agent keeps a second copy.
func (h Home) AgentBuilds() string { return h.Path("agent-builds") }

// AgentBackups holds the sealed files that the agent keeps for the coordinator.
func (h Home) AgentBackups() string { return h.Path("agent-backups") }

// Plans holds the agent's breakpoints, as resolved for each build.
func (h Home) Plans() string { return h.Path("plans") }

// LastRunDir names the folder that the last agent shared with its services.
func (h Home) LastRunDir() string { return h.Path("run-dir") }

// HostTicket holds the ticket with which the agent joined.
func (h Home) HostTicket() string { return h.Path("host-ticket") }

// AgentSocket is where `lull run` finds the agent.
func (h Home) AgentSocket() string { return h.Path("agent.sock") }

// Cluster names the Kubernetes cluster through which the home's commands reach its fleet.
func (h Home) Cluster() string { return h.Path("cluster") }

// History holds the prompt's history.
func (h Home) History() string { return h.Path("history") }

func (h Home) login() string { return h.Path("login") }

// Login makes the home's client commands use a ticket.
func (h Home) Login(t ticket.Ticket) error {
	if stored, _ := h.Ticket(); stored == t { // so that a coordinator starts on a full disk
		return nil
	}
	return statefile.Write(h.login(), []byte(t.String()+"\n"))
}

// Logout makes the home know no fleet. Unless its ticket is for the coordinator own, which
// issues another, it is kept as login.old, and those before it as login.old.1 and so on.
func (h Home) Logout(own rpc.Fingerprint) error {
	if t, err := h.Ticket(); err == nil && t.Coordinator == own {
		return os.Remove(h.login())
	}
	return keepAsOld(h.login())
}

// KeepHostTicket moves the agent's ticket to host-ticket.old, in the way of Logout.
func (h Home) KeepHostTicket() error { return keepAsOld(h.HostTicket()) }

func keepAsOld(path string) error {
	if !exists(path) {
		return nil
	}
	kept := path + ".old"
	free := kept
	for n := 1; exists(free); n++ {
		free = fmt.Sprint(kept, ".", n)
	}
	if free != kept {
		if err := os.Rename(kept, free); err != nil {
			return err
		}
	}
	return os.Rename(path, kept)
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// Ticket returns the ticket that the home logged in with. A coordinator logs
// its own home in as the administrator.
func (h Home) Ticket() (ticket.Ticket, error) {
	data, err := os.ReadFile(h.login())
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(h.HostTicket()); err == nil {
			return ticket.Ticket{}, rpc.Errorf(rpc.Unavailable, "%s has an agent but no user; wait if `lull up` is starting there, run `lull login TICKET` with a ticket from `lull invite --user NAME`, or set %s to the coordinator's home", h, Variable)
		}
		return ticket.Ticket{}, rpc.Errorf(rpc.Unavailable, "%s knows no fleet; start one with `lull up`, or join one with `lull login TICKET`", h)
	}
	if err != nil {
		return ticket.Ticket{}, err
	}
	t, err := ticket.Parse(string(data))
	if err != nil {
		return ticket.Ticket{}, fmt.Errorf("%s is damaged; run `lull login TICKET` again, or restart the coordinator if this is its home", h.login())
	}
	return t, nil
}

// Client returns a client for the home's fleet.
func (h Home) Client() (*rpc.Client, error) {
	t, err := h.Ticket()
	if err != nil {
		return nil, err
	}
	return h.ClientFor(t), nil
}
