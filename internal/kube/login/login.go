// Package login lets a laptop reach a fleet in a Kubernetes cluster. It runs kubectl, which knows every way
// of authenticating to a cluster, and which keeps Kubernetes' libraries out of the lull command.
package login

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/kube"
	"lull.example/lull/internal/ticket"
)

const (
	answerTimeout = 30 * time.Second
	answerPoll    = 200 * time.Millisecond
)

// A Cluster is a context of a kubeconfig. Later commands use it even if the user has switched to another.
type Cluster struct {
	Kubeconfig string `json:"kubeconfig,omitempty"` // as in KUBECONFIG
	Context    string `json:"context"`
}

// Remember makes a home's commands reach their fleet through a cluster, or directly for nil.
func Remember(h home.Home, c *Cluster) error {
	if c == nil {
		err := os.Remove(h.Cluster())
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	text, err := json.Marshal(c)
	if err != nil {
		return err
	}
	return statefile.Write(h.Cluster(), text)
}

func (c *Cluster) environment() []string { return append(os.Environ(), "KUBECONFIG="+c.Kubeconfig) }

func (c *Cluster) kubectl(ctx context.Context, input []byte, args ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, "kubectl", append([]string{"--context=" + c.Context}, args...)...)
	var complaint strings.Builder
	command.Env, command.Stdin, command.Stderr = c.environment(), bytes.NewReader(input), &complaint
	out, err := command.Output()
	if errors.Is(err, exec.ErrNotFound) {
		return nil, errors.New("kubectl is not on the PATH, and lull needs it to reach a cluster")
	}
	if err != nil {
		return nil, fmt.Errorf("kubectl %s: %w: %s", args[0], err, strings.TrimSpace(complaint.String()))
	}
	return out, nil
}

func (c *Cluster) kubectlJSON(ctx context.Context, input []byte, reply any, args ...string) error {
	out, err := c.kubectl(ctx, input, append(args, "--output=json")...)
	if err != nil {
		return err
	}
	return json.Unmarshal(out, reply)
}

func currentCluster(ctx context.Context) (*Cluster, error) {
	files := slices.DeleteFunc(filepath.SplitList(os.Getenv("KUBECONFIG")), func(file string) bool { return file == "" })
	for i, file := range files {
		absolute, err := filepath.Abs(file)
		if err != nil {
			return nil, err
		}
		files[i] = absolute
	}
	c := &Cluster{Kubeconfig: strings.Join(files, string(filepath.ListSeparator))}
	name, err := c.kubectl(ctx, nil, "config", "current-context")
	c.Context = strings.TrimSpace(string(name))
	return c, err
}

// lacksRole is how the chart's admission policy refuses too high a role.
const lacksRole = "its maker lacks this role"

type ticketObject struct {
	APIVersion string `json:"apiVersion"`
	Kind       string `json:"kind"`
	Metadata   struct {
		Name         string `json:"name,omitempty"`
		GenerateName string `json:"generateName"`
	} `json:"metadata"`
	Spec   kube.TicketSpec    `json:"spec"`
	Status *kube.TicketStatus `json:"status,omitempty"`
}

// AskForTicket gets a ticket for the user of kubectl's current context.
func AskForTicket(ctx context.Context) (ticket.Ticket, *Cluster, error) {
	c, err := currentCluster(ctx)
	if err != nil {
		return ticket.Ticket{}, nil, err
	}
	text, err := c.askForTicket(ctx)
	if err != nil {
		return ticket.Ticket{}, nil, fmt.Errorf("no ticket from the cluster of the context %q: %w", c.Context, err)
	}
	t, err := ticket.Parse(text)
	return t, c, err
}

func (c *Cluster) askForTicket(ctx context.Context) (string, error) {
	var self struct {
		Status struct {
			UserInfo struct {
				Username string
				Groups   []string
			}
		}
	}
	key, err := kube.NewTicketKey()
	if err == nil {
		err = c.kubectlJSON(ctx, nil, &self, "auth", "whoami")
	}
	if err != nil {
		return "", err
	}
	request := ticketObject{APIVersion: kube.APIGroup + "/" + kube.APIVersion, Kind: "Ticket"}
	request.Metadata.GenerateName = "login-"
	request.Spec = kube.TicketSpec{User: self.Status.UserInfo.Username, Groups: self.Status.UserInfo.Groups, PublicKey: key.PublicKey().Bytes()}
	for _, role := range kube.Roles {
		request.Spec.Role = role
		text, _ := json.Marshal(request) // it has only strings and bytes
		err = c.kubectlJSON(ctx, text, &request, "create", "--validate=false", "--filename=-")
		if err == nil || !strings.Contains(err.Error(), lacksRole) {
			break
		}
	}
	if err != nil {
		return "", fmt.Errorf("%w; lull must be installed there, and you must be bound to the ClusterRole lull-look, lull-snapshot, lull-debug or lull-admin", err)
	}
	for began := time.Now(); request.Status == nil; {
		if time.Since(began) > answerTimeout {
			return "", errors.New("lull's controller has not answered; see whether its pods and the coordinators' run")
		}
		notify.Sleep(ctx, answerPoll)
		err = c.kubectlJSON(ctx, nil, &request, "get", kube.TicketResource+"."+kube.APIGroup, request.Metadata.Name)
		if err != nil {
			return "", err
		}
	}
	if request.Status.Refusal != "" {
		return "", errors.New(request.Status.Refusal)
	}
	return kube.OpenTicket(key, request.Status.Sealed)
}
