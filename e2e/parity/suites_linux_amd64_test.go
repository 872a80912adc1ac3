package parity

import "strings"

const grpc = "google.golang.org/grpc"

var (
	quickPackages = []string{"net/http/httputil", "net/http/httptest", "context", grpc + "/health"}

	// These have hooks, or use time, signals, processes, sockets or the runtime's insides.
	// Packages whose tests reach for the machine's own services are left out.
	allPackages = append(strings.Fields(`
		bufio context crypto/tls database/sql encoding/json expvar io iter log/slog mime/multipart
		net net/http net/http/cgi net/http/cookiejar net/http/fcgi net/http/httptest net/http/httptrace
		net/http/httputil net/http/pprof net/rpc net/rpc/jsonrpc net/smtp net/textproto
		os os/exec os/signal reflect runtime runtime/debug runtime/metrics runtime/pprof runtime/trace
		sync sync/atomic testing/synctest time unique weak`), inGRPC(`
		. /balancer/weightedroundrobin /encoding /encoding/proto /experimental /health
		/internal/idle /internal/transport /orca /reflection/test /stats /status /test`)...)
)

func inGRPC(folders string) (paths []string) {
	for folder := range strings.FieldsSeq(folders) {
		paths = append(paths, grpc+strings.TrimPrefix(folder, "."))
	}
	return paths
}

// mustDiffer gives the reason why a test, with its subtests, may fail under lull.
var mustDiffer = map[string]map[string]string{
	"net/http": {"TestRetryRequestsOnError": "it asserts the bytes on a socket, which have the token"},
	"runtime": {
		"TestSizeof":     "it asserts the size of a g, which has the call record",
		"TestBreakpoint": "it expects runtime.Breakpoint to crash the program, and lull records a hit instead",
	},
}

func reasonFor(pkg, test string) string {
	for name, reason := range mustDiffer[pkg] {
		if test == name || strings.HasPrefix(test, name+"/") {
			return reason
		}
	}
	return ""
}
