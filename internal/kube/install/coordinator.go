// Package install has the steps of an installation that a Helm chart cannot write down: founding the fleet, and leaving nothing behind.
package install

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/ticket"
)

const (
	// ticketSecret is empty until the first coordinator has founded the fleet. Lull's other pods wait for its keys.
	ticketSecret = "lull-tickets"

	retryPeriod = 250 * time.Millisecond
)

// A Cluster is where lull is installed.
type Cluster struct {
	Client    kubernetes.Interface
	Namespace string // lull's own
}

// A Coordinator is one of the chart's coordinators.
type Coordinator struct {
	Name        string
	Founder     bool
	Node        string   // if set, its home is on this node's disk, and it should return there
	Dir         string   // for its home
	Address, IP string   // its own
	Addresses   []string // of all the coordinators
	Command     []string // `lull coordinator`, with its options
}

// RunCoordinator runs a coordinator until ctx ends. Only while no fleet has been published does the founder start one.
// So a founder that has lost its disk joins like the others.
func (c Cluster) RunCoordinator(ctx context.Context, own Coordinator) error {
	var secret *core.Secret
	err := retry(ctx, "read the fleet's tickets", func() (err error) {
		secret, err = c.Client.CoreV1().Secrets(c.Namespace).Get(ctx, ticketSecret, meta.GetOptions{})
		if err == nil && len(secret.Data) == 0 && !own.Founder {
			return fmt.Errorf("the Secret %s is still empty", ticketSecret)
		}
		return err
	})
	if err == nil { // or the leader could not call it back
		err = retry(ctx, "find this pod by its name", func() error { return resolvesTo(ctx, own.Address, own.IP) })
	}
	if err != nil {
		return err
	}
	// A disk may still have a home from an earlier installation.
	h := home.Home(filepath.Join(own.Dir, fmt.Sprintf("coordinator-%s-%s", own.Name, secret.UID)))
	// Only this home's ticket works while a restarted coordinator waits for a host, and `kubectl exec` knows only the pod's variable.
	if podsHome := os.Getenv(home.Variable); podsHome != "" {
		if err := os.Symlink(string(h), podsHome); err != nil {
			slog.Warn("commands in this pod may not find the coordinator's home", "error", err)
		}
	}
	command := exec.CommandContext(ctx, own.Command[0], own.Command[1:]...)
	if len(secret.Data) == 0 && len(own.Addresses) > 1 {
		command.Args = append(command.Args, "--found-three")
	}
	command.Env = append(os.Environ(), home.Variable+"="+string(h), "LULL_JOIN="+own.ticket(h, secret))
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	if !isFull(secret) {
		go func() {
			_ = retry(ctx, "publish the fleet's tickets", func() error { return c.publish(ctx, h, own.Addresses) })
		}() // it fails only with ctx
	}
	go func() { slog.Info("no longer answering the readiness probe", "reason", c.serveReadiness(ctx, own)) }()
	err = command.Run()
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// ticket returns the one to start with. An only coordinator that has its key gets none, or it would wait to hear whether others have joined it.
func (own Coordinator) ticket(h home.Home, secret *core.Secret) string {
	if _, err := os.Stat(h.Identity()); err == nil && len(own.Addresses) == 1 {
		return ""
	}
	return string(secret.Data["coordinator"])
}

// resolvesTo asks the cluster's DNS. A pod's own hosts file has its whole name, so the search path must add the cluster's domain.
func resolvesTo(ctx context.Context, address, ip string) error {
	const labels = 4 // POD.SERVICE.NAMESPACE.svc
	parts := strings.Split(address, ".")
	host := strings.Join(parts[:min(labels, len(parts))], ".")
	found, err := net.DefaultResolver.LookupHost(ctx, host)
	if err == nil && !slices.Contains(found, ip) {
		return fmt.Errorf("%s is still %v", host, found)
	}
	return err
}

// podKey is the last of the Secret's keys to be filled.
const podKey = "pod-key"

func isFull(secret *core.Secret) bool { return len(secret.Data[podKey]) > 0 }

// publish fills the Secret, through a coordinator's own home. The coordinators' ticket goes first,
// since a fleet that is founded as three makes no other until a second coordinator has joined with it.
func (c Cluster) publish(ctx context.Context, h home.Home, addresses []string) error {
	secrets := c.Client.CoreV1().Secrets(c.Namespace)
	secret, err := secrets.Get(ctx, ticketSecret, meta.GetOptions{})
	if err != nil || isFull(secret) {
		return err
	}
	fleet, err := h.Client()
	if err != nil {
		return err
	}
	defer fleet.Close()
	add := func(holders map[string]api.User) (err error) {
		for key, holder := range holders {
			if secret.Data[key], err = invite(ctx, fleet, holder, addresses); err != nil {
				return err
			}
		}
		secret, err = secrets.Update(ctx, secret, meta.UpdateOptions{})
		return err
	}
	if len(secret.Data) == 0 {
		secret.Data = map[string][]byte{}
		if err := add(map[string]api.User{"coordinator": {Role: api.RoleCoordinator}}); err != nil {
			return err
		}
	}
	secret.Data[podKey] = []byte(rand.Text())
	return add(map[string]api.User{
		"host":    {Role: api.RoleHost, Name: "kubernetes"},
		"control": {Role: api.RoleAdmin, Name: "lull.control"},
		"reader":  {Role: api.RoleAdmin, Name: "lull.reader"},
	})
}

// invite returns a ticket that names all coordinators, though some may have yet to join.
func invite(ctx context.Context, fleet *rpc.Client, holder api.User, addresses []string) ([]byte, error) {
	invitation, err := api.Invite.Call(ctx, fleet, api.InviteRequest{User: holder})
	if err != nil {
		return nil, err
	}
	t, err := ticket.Parse(invitation.Ticket)
	t.Address, t.Others, _ = strings.Cut(strings.Join(addresses, ","), ",")
	return []byte(t.String()), err
}

// moveLabel gives a label to one node, or to none for "", and takes it from the others.
func (c Cluster) moveLabel(ctx context.Context, label, to string) error {
	nodes := c.Client.CoreV1().Nodes()
	set := func(node, value string) error {
		_, err := nodes.Patch(ctx, node, types.MergePatchType, fmt.Appendf(nil, `{"metadata":{"labels":{%q:%s}}}`, label, value), meta.PatchOptions{})
		return err
	}
	labelled, err := nodes.List(ctx, meta.ListOptions{LabelSelector: label})
	if err != nil {
		return err
	}
	for _, node := range labelled.Items {
		if node.Name != to && err == nil {
			err = set(node.Name, "null")
		}
	}
	if to == "" || err != nil {
		return err
	}
	return set(to, `"true"`)
}

// retry repeats a step until it succeeds or ctx ends, and logs each new error once.
func retry(ctx context.Context, what string, step func() error) error {
	for told := ""; ; notify.Sleep(ctx, retryPeriod) {
		err := step()
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("cannot %s: %w", what, err)
		}
		if err.Error() != told {
			told = err.Error()
			slog.Info("waiting to "+what, "reason", err)
		}
	}
}
