// Package probe answers liveness and readiness probes for a service, so that an
// orchestrator does not restart it for being paused.
//
// While the fleet runs, a probe gets the service's own answer. While it is
// paused, it gets the last one. Once the service has exited, nothing listens.
package probe

import (
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
)

// A Spec says where to listen for probes, and what they are asking about.
type Spec struct {
	Listen string   // host:port
	Target *url.URL // its scheme is http or tcp
	// Memo, if set, is a file in which the last answer waits for the next agent.
	Memo string

	dialer net.Dialer // for the target
}

// Parse reads LISTEN=TARGET. LISTEN is host:port, or a port on loopback. TARGET
// is http://host:port/path or tcp://host:port.
func Parse(text string) (Spec, error) {
	listen, target, _ := strings.Cut(text, "=")
	if !strings.Contains(listen, ":") {
		listen = net.JoinHostPort("127.0.0.1", listen)
	}
	u, err := url.Parse(target)
	if err != nil || !hasPort(listen) || u.Hostname() == "" || u.Scheme != "http" && (u.Scheme != "tcp" || !hasPort(u.Host)) {
		return Spec{}, fmt.Errorf("cannot read the probe %q; write LISTEN=TARGET, as in :9090=http://127.0.0.1:8080/healthz or :9091=tcp://127.0.0.1:5432", text)
	}
	return Spec{Listen: listen, Target: u}, nil
}

func hasPort(address string) bool {
	_, port, _ := net.SplitHostPort(address)
	n, err := strconv.ParseUint(port, 10, 16)
	return err == nil && n > 0
}
