package login

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"strings"

	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/home"
)

// TunnelCommand is the subcommand of lull that must call RunTunnel.
const TunnelCommand = "kubernetes-tunnel"

var (
	// coordinatorAddress is POD.SERVICE.NAMESPACE.svc.DOMAIN:PORT, as the chart names a coordinator.
	coordinatorAddress = lazy.Regexp(`^([a-z0-9][a-z0-9-]*)\.lull\.([a-z0-9][a-z0-9-]*)\.svc\.[^:]+:(\d+)$`)
	forwardingLine     = lazy.Regexp(`^Forwarding from (127\.0\.0\.1:\d+)`)
)

// HomeTunnel is an rpc.Tunnel through the cluster that the home last logged in to, if it did.
func HomeTunnel(ctx context.Context, address string) (net.Conn, error) {
	if !coordinatorAddress().MatchString(address) {
		return nil, nil
	}
	h, err := home.Find()
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(h.Cluster())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var c Cluster
	if err != nil || json.Unmarshal(text, &c) != nil {
		return nil, fmt.Errorf("cannot read %s; run `lull login --kubernetes` again", h.Cluster())
	}
	return c.Tunnel(ctx, address)
}

// Tunnel is an rpc.Tunnel to the cluster's coordinators. Each connection has a port-forward of its own, which ends with it.
func (c *Cluster) Tunnel(ctx context.Context, address string) (net.Conn, error) {
	parts := coordinatorAddress().FindStringSubmatch(address)
	if parts == nil {
		return nil, nil
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	forward := exec.Command(self, TunnelCommand, "--context="+c.Context, "--namespace="+parts[2], "port-forward", "--address=127.0.0.1", "pod/"+parts[1], ":"+parts[3])
	var complaint strings.Builder
	forward.Env, forward.Stderr = c.environment(), &complaint
	lifeline, inErr := forward.StdinPipe()
	out, outErr := forward.StdoutPipe()
	err = errors.Join(inErr, outErr)
	if err == nil {
		err = forward.Start()
	}
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = lifeline.Close() })()
	line, _ := bufio.NewReader(out).ReadString('\n') // with none, kubectl has said why
	local := forwardingLine().FindStringSubmatch(line)
	if local == nil {
		_ = lifeline.Close()
		_ = forward.Wait()
		return nil, fmt.Errorf("kubectl port-forward failed: %s", strings.TrimSpace(complaint.String()))
	}
	go func() {
		_, _ = io.Copy(io.Discard, out)
		_ = forward.Wait()
	}()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", local[1])
	if err != nil {
		return nil, errors.Join(err, lifeline.Close())
	}
	return forwarded{conn, lifeline}, nil
}

type forwarded struct {
	net.Conn
	lifeline io.Closer
}

func (f forwarded) Close() error {
	_ = f.lifeline.Close() // it is closed already if kubectl has ended
	return f.Conn.Close()
}

// RunTunnel runs kubectl until standard input ends. So kubectl ends with the command that wanted it, however that ends.
func RunTunnel(ctx context.Context, args []string) error {
	signal.Ignore(os.Interrupt) // Ctrl-C in the prompt is for the fleet
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	kubectl := exec.CommandContext(ctx, "kubectl", args...)
	kubectl.Stdout, kubectl.Stderr = os.Stdout, os.Stderr
	return kubectl.Run()
}
