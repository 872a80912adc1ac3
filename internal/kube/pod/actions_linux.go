package pod

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

// As in kubelet's probers.
const (
	maxBody      = 10 << 10
	maxRedirects = 10
)

var errNotStarted = errors.New("the command cannot be started")

// An action does what kubelet would for a probe or a hook. It ends with its context.
type action func(context.Context) error

// parseAction reads one of the forms below. An empty HOST is the pod's address.
//
//	exec COMMAND...
//	tcp HOST PORT
//	http HOST PORT PATH [HEADER VALUE]...      or https
//	grpc PORT SERVICE
func parseAction(podAddress string, args []string) (action, error) {
	kind, args := args[0], args[1:]
	address := func(host, port string) string { return net.JoinHostPort(cmp.Or(host, podAddress), port) }
	switch {
	case kind == "exec" && len(args) > 0:
		return func(ctx context.Context) error { return runCommand(ctx, args) }, nil
	case kind == "tcp" && len(args) == 2:
		return func(ctx context.Context) error { return connect(ctx, address(args[0], args[1])) }, nil
	case (kind == "http" || kind == "https") && len(args) >= 3 && len(args)%2 == 1:
		target, err := url.Parse(args[2])
		if err != nil {
			target = &url.URL{Path: args[2]}
		}
		target.Scheme, target.Host = kind, address(args[0], args[1])
		return func(ctx context.Context) error { return get(ctx, target.String(), args[3:]) }, nil
	case kind == "grpc" && len(args) == 2:
		return func(ctx context.Context) error { return checkHealth(ctx, address("", args[0]), args[1]) }, nil
	}
	return nil, errUsage
}

func runCommand(ctx context.Context, args []string) error {
	command := exec.CommandContext(ctx, args[0], args[1:]...)
	if errors.Is(command.Err, exec.ErrDot) { // the container's own PATH chose it
		command.Err = nil
	}
	// The runtime gives kubelet no verdict while any process has the helper's output open. So the command gets a pipe
	// in its place, and a timeout also ends the command's children.
	output, input, err := os.Pipe()
	if err != nil {
		return err
	}
	defer output.Close()
	command.Stdout, command.Stderr, command.SysProcAttr = input, input, &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error {
		err := command.Process.Kill()
		if err == nil {
			_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // they may have ended
		}
		return err
	}
	err = command.Start()
	_ = input.Close()
	if err != nil {
		return cmp.Or(ctx.Err(), startFailure(command.Path, err))
	}
	copied := make(chan struct{})
	go func() {
		_, _ = io.Copy(os.Stdout, output) // the exit status is the verdict
		close(copied)
	}()
	err = command.Wait()
	select { // as in containerd, children that outlast the command delay its verdict and do not change it
	case <-copied:
	case <-ctx.Done():
	}
	return err
}

// startFailure goes by runc, which calls a command started once it has a process and has found an executable file.
func startFailure(path string, err error) error {
	noProcess := slices.Contains([]error{syscall.EAGAIN, syscall.ENOMEM, syscall.EMFILE, syscall.ENFILE}, errors.Unwrap(err))
	if _, missing := exec.LookPath(path); missing != nil || noProcess {
		return fmt.Errorf("%w: %w", errNotStarted, err)
	}
	return err
}

func connect(ctx context.Context, address string) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return conn.Close()
}

// newTransport uses no proxy and, like kubelet, checks no certificate.
func newTransport() *http.Transport {
	return &http.Transport{
		TLSClientConfig:    &tls.Config{InsecureSkipVerify: true},
		DialContext:        (&net.Dialer{KeepAlive: -time.Second}).DialContext,
		DisableKeepAlives:  true,
		DisableCompression: true,
		ForceAttemptHTTP2:  true,
	}
}

func get(ctx context.Context, target string, headers []string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return err
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Add(headers[i], headers[i+1])
	}
	for name, value := range map[string]string{"User-Agent": "kube-probe/lull", "Accept": "*/*"} {
		if request.Header[name] == nil {
			request.Header.Set(name, value)
		} else if request.Header.Get(name) == "" && name == "Accept" {
			request.Header.Del(name)
		}
	}
	request.Host = request.Header.Get("Host")
	client := http.Client{Transport: newTransport(), CheckRedirect: func(next *http.Request, via []*http.Request) error {
		if next.URL.Hostname() != via[0].URL.Hostname() {
			return http.ErrUseLastResponse
		}
		if len(via) >= maxRedirects {
			return fmt.Errorf("stopped after %d redirects", maxRedirects)
		}
		return nil
	}}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, io.LimitReader(response.Body, maxBody))
	if response.StatusCode < http.StatusOK || response.StatusCode >= http.StatusBadRequest {
		return fmt.Errorf("HTTP probe failed with statuscode: %d", response.StatusCode)
	}
	return err
}

// checkHealth calls grpc.health.v1.Health/Check. Its two messages have one field each, which does not
// repay the size of a gRPC library in every pod.
func checkHealth(ctx context.Context, address, service string) error {
	const serviceField, serving = "\x0a", "\x08\x01"
	message := append(binary.AppendUvarint([]byte(serviceField), uint64(len(service))), service...)
	frame := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/grpc.health.v1.Health/Check", bytes.NewReader(frame))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}, "User-Agent": {"kube-probe/lull"}}
	transport := newTransport()
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetUnencryptedHTTP2(true)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(response.Body, maxBody))
	field := func(name string) string { return cmp.Or(response.Trailer.Get(name), response.Header.Get(name)) }
	const frameHead = 5
	switch {
	case err != nil:
		return err
	case field("Grpc-Status") != "0":
		return fmt.Errorf("the health call failed with gRPC status %q: %s", field("Grpc-Status"), field("Grpc-Message"))
	case len(reply) < frameHead || !strings.HasPrefix(string(reply[frameHead:]), serving):
		return errors.New("the service is not SERVING")
	}
	return nil
}
