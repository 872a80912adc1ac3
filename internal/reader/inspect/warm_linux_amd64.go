package inspect

import (
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/token"
)

// commonFrames are the library functions that most stacks of requests pass
// through. Delve finds a function's lines by replaying its whole package's, and
// these packages are large. A name that a build lacks costs nothing.
var commonFrames = map[string][]string{
	"runtime.": {
		"goexit", "main", "gopark", "selectgo", "chanrecv", "chanrecv1", "chanrecv2", "chansend", "chansend1",
		"semacquire1", "netpollblock",
	},
	"sync.":          {"runtime_SemacquireWaitGroup", "(*WaitGroup).Wait"},
	"internal/poll.": {"runtime_pollWait"},
	"net/http.": {
		"(*Server).Serve.gowrap3", "(*conn).serve", "serverHandler.ServeHTTP", "(*ServeMux).ServeHTTP", "HandlerFunc.ServeHTTP",
		"(*Client).Do", "(*Client).do", "(*Client).send", "send", "(*Transport).RoundTrip", "(*Transport).roundTrip",
		"(*persistConn).roundTrip", "(*http2serverConn).runHandler", "(*http2Transport).RoundTripOpt", "(*http2ClientConn).roundTrip",
	},
	"google.golang.org/grpc.": {
		"(*Server).serveStreams.func2.1", "(*Server).handleStream", "(*Server).processUnaryRPC", "(*Server).processStreamingRPC",
		"(*ClientConn).Invoke", "invoke", "(*clientStream).RecvMsg", "(*clientStream).RecvMsg.func1", "(*clientStream).withRetry",
		"(*csAttempt).recvMsg",
	},
	"google.golang.org/grpc/internal/transport.": {"(*Stream).waitOnHeader", "(*ClientStream).waitOnHeader", "(*ClientStream).RecvCompress"},
}

// Warm loads the symbols of the process's build, and does ahead of time the work
// that the first stack would otherwise wait for. A plain build is left until it is
// needed: it can be nobody's caller.
func (p *Process) Warm() error {
	if p.build.callRecords == 0 && p.build.cache.touch(p.build, nil) == nil {
		return nil
	}
	s, err := p.symbols()
	if err != nil {
		return err
	}
	s.warming.Do(func() {
		defer p.build.cache.Brake()()
		for pkg, names := range commonFrames {
			for _, name := range names {
				// The symbols are let go in between, for a hit that cannot wait.
				_ = s.use(zeros{}, func() error { return s.touch(pkg + name) })
			}
		}
	})
	p.rehearse(s)
	return nil
}

// rehearse reads the stacks that are waiting now, and drops the result. They are the
// best guess at the program's own functions and types that a hit will need.
func (p *Process) rehearse(s *symbols) {
	const maxScanned, maxRehearsed = 4096, 256 // in one process, and in one build
	mem, scanned := p.newMemory(), 0
	_ = s.layout.eachGoroutine(mem, func(g goroutine) bool { // a running process may give nonsense, which does no harm
		if scanned++; g.status == proc.Gwaiting {
			key := pathKey(mem, g, p.insideCall(g, g.pc, g.sp, g.bp))
			if _, done := s.rehearsed.LoadOrStore(key, true); !done && s.rehearsals.Add(1) <= maxRehearsed {
				_, _ = p.framesOf(s, token.Goroutine{Addr: g.addr, ID: uint64(g.id)}, api.Detail{Locals: true}, stackChildren)
			}
		}
		return scanned < maxScanned && s.rehearsals.Load() < maxRehearsed
	})
}

// touch fills Delve's caches with a function's lines, blocks and types.
func (s *symbols) touch(name string) error {
	fn := s.function(name)
	if fn == nil || fn.Entry == 0 {
		return nil
	}
	frames := s.framesAt(fn.Entry)
	if len(frames) == 0 {
		return nil
	}
	_, err := proc.FrameToScope(s.target, zeros{}, nil, 0, frames[0]).Locals(allLocals, "")
	return err
}
