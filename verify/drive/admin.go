package drive

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"lull.example/lull/internal/fleettest"
	"lull.example/lull/verify/record"
)

// An Admin is the administrator, who works beside the faults. The record needs its commands too,
// since its holds explain others' refusals.
type Admin struct{ user }

// NewAdmin takes a client with the coordinator's home.
func NewAdmin(client fleettest.Client, w *record.Writer) *Admin {
	return &Admin{user{name: "admin", client: client, record: w}}
}

// Do runs a client command. The check judges a refusal.
func (a *Admin) Do(args ...string) { a.ask(record.Intent{}, args...) }

// Knock starts a new host's agent with a ticket that was revoked, and records how that ends.
func (a *Admin) Knock(ticket string) error {
	return a.knock("agent", "--join", ticket, "--name", "revoked")
}

// KnockAsUser logs in with a user's ticket that was revoked, and records how that ends.
func (a *Admin) KnockAsUser(ticket string) error { return a.knock("login", ticket) }

func (a *Admin) knock(args ...string) error {
	const admittedAfter = 5 * time.Second
	home, err := fleettest.TempDir()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), admittedAfter)
	defer cancel()
	cmd := fleettest.Client{Binary: a.client.Binary, Home: home}.Command(ctx, args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // so that it leaves the fleet
	c := record.Command{User: record.Revoked, Args: args[:1], Sent: record.Now()}
	output, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		return errors.Join(err, os.RemoveAll(home))
	}
	c.Exit, c.Error = cmd.ProcessState.ExitCode(), string(output)
	a.record.Write(record.Event{Command: &c})
	return os.RemoveAll(home)
}
