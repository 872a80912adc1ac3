package weave

import (
	"path/filepath"
	"slices"
	"strings"
)

// A plan is all that is done to one package.
type plan struct {
	// transport names the calls that lose their context if the plan does not fit.
	// It is empty for the runtime, without which nothing works.
	transport string
	added     []string // files of the folder "added"
	hooks     []hook
	imports   string // a package whose own plan this one relies on
}

// A fileSet is the source files of a package, which tell its version and build tags.
type fileSet []string

func (files fileSet) has(prefix string) bool {
	return slices.ContainsFunc(files, func(f string) bool { return strings.HasPrefix(filepath.Base(f), prefix) })
}

// planFor returns the plan for the package with these source files, if it has one.
func planFor(importPath string, files fileSet) (plan, bool) {
	switch importPath {
	case "runtime":
		return runtimePlan.with(keepHooks...).and(runtimeHandlers).and(channelPlan).and(checkpointPlan).and(listingPlan).and(runtimeUploads).withSyscalls(files), true
	case "syscall":
		return syscallPlan, files.has("syscall_linux_amd64.")
	case "sync":
		return syncPlan, true
	case "crypto/tls":
		return tlsPlan, true
	case "fmt":
		return fmtPlan, true
	case "google.golang.org/grpc/status":
		return grpcStatusPlan, true
	case "io":
		return ioPlan, true
	case "connectrpc.com/connect", "github.com/bufbuild/connect-go":
		return connectPlan, true
	case "reflect":
		return plan{added: []string{"reflect.go"}}, true
	case "net":
		return netPlan(), files.has("sock_linux.")
	case "net/textproto":
		return textprotoPlan, true
	case "net/http":
		return httpPlan(files).and(http1Handlers), true
	case http2Package:
		return http2Plan, true
	case "golang.org/x/net/http2":
		return xnetPlan, !files.has("transport_wrap.") // from Go 1.27 it only wraps net/http
	case "golang.org/x/net/http2/hpack", "vendor/golang.org/x/net/http2/hpack":
		return hpackPlan, true
	case "google.golang.org/grpc":
		return grpcPlan.and(grpcHandlers), true
	case "google.golang.org/grpc/internal/transport":
		return grpcTransportPlan(files), true
	case "github.com/valyala/fasthttp":
		return fasthttpPlan, true
	case "github.com/nats-io/nats.go":
		return natsPlan, true
	case "github.com/nats-io/nats.go/jetstream":
		return jetStreamPlan, true
	case "github.com/twmb/franz-go/pkg/kgo":
		return franzPlan, true
	case "github.com/segmentio/kafka-go":
		return kafkaGoPlan, true
	case "github.com/IBM/sarama":
		return saramaPlan, true
	case "github.com/hashicorp/raft":
		return raftPlan, true
	case "go.etcd.io/etcd/server/v3/etcdserver/apply":
		return etcdApplyPlan, true
	case "go.etcd.io/etcd/server/v3/etcdserver":
		return etcdServerPlan, true
	}
	return plan{}, false
}

func (p plan) with(more ...hook) plan {
	p.hooks = slices.Concat(p.hooks, more)
	return p
}

// shelter is for library functions that start goroutines of their own. Mind where
// a defer goes: the compiler makes all of a function's defers slow once their
// number times that of its returns passes 15.
const shelter = "lullShelter(); defer lullUnshelter()"

var runtimePlan = plan{
	added: []string{"runtime_calllog.go", "runtime_errors.go", "runtime_picks.go", "runtime_calls.go", "runtime_contexts.go", "runtime_cycles.go", "runtime_goroutines.go", "runtime_messages.go", "runtime_panics.go", "runtime_requests.go", "runtime_senders.go", "runtime_stacks.go", "runtime_topics.go"},
	hooks: []hook{
		{in: "g", at: afterField("goid"), code: "lull LullG"}, // these two are in lines of the cache that are hot anyway
		{in: "g", at: afterField("bubble"), code: "lullCarried *LullCall"},
		{in: "_panic", at: lastField, code: "lull lullPanic"},
		{in: "allgadd", at: entry, code: "$0.lull.Record = lullNewRecord()"},
		{in: "allgadd", at: before("append"), code: "$0.lull.Record.Index = uint32(len(allgs))"},
		{in: "newproc1", at: before("gostartcallfn"), code: "lullClearNewStack(newg.stack); lullStart(newg, $1)"},
		{in: "*", at: afterEach("p.recovered = true"), code: "lullRecovered(p.arg)"},
		{in: "cgocall", at: entry, code: "if $0 != _cgo_notify_runtime_init_done { lullMayFetch() }"},
		{in: "copystack", at: after("stackalloc"), code: "lullClearNewStack($lhs)"},
		{in: "gdestroy", at: before("dropg"), code: "lullExit($0)"},
		{in: "sync_runtime_SemacquireWaitGroup", at: before("semacquire1"), code: "getg().lull.Record.Joins++"},
		{in: "sync_runtime_SemacquireWaitGroup", at: after("semacquire1"), code: "getg().lull.Record.Joins++"},
	},
}

// netPlan notices a process that reads from a peer which no hook has seen it call, as a queue's consumer does.
func netPlan() plan {
	p := plan{
		added: []string{"net.go"},
		hooks: []hook{
			{in: "netFD.connect", at: entry, code: shelter}, // so that syscallPlan sees only other libraries' connections
			{in: "Resolver.exchange", at: entry, code: shelter},
			{in: "netFD.Read", at: after("Read"), code: "lullPass()"},
		},
	}
	for _, method := range []string{"Read", "readFrom", "readFromInet4", "readFromInet6", "readMsg", "readMsgInet4", "readMsgInet6"} {
		p = p.with(hook{in: "netFD." + method, at: entry, code: "lullRead()"})
	}
	return p
}
