package inspect

import (
	"time"

	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/target"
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

// Warm loads the build's symbols, and does ahead of time the work that the first
// stack would otherwise wait for.
func (b *Build) Warm() error {
	s, err := b.load()
	if err != nil {
		return err
	}
	s.warming.Do(func() {
		for pkg, names := range commonFrames {
			for _, name := range names {
				// The symbols are let go in between, for a hit that cannot wait.
				_ = s.use(zeros{}, func() error { return s.touch(pkg + name) })
			}
		}
		if s.annotations != nil { // only lull build's programs can be callers, and their source is not needed
			b.Unloaded(func(target.SourceQuery) (string, error) { return "", target.ErrNotAsked }).warmOwnCode(s)
		}
	})
	return nil
}

// warmOwnCode locates the variables of the program's own functions, as far as it gets in a short time.
func (p *Process) warmOwnCode(s *symbols) {
	const most, longest = 1000, 250 * time.Millisecond
	began, count := time.Now(), 0
	for i := range s.info.Functions {
		fn := &s.info.Functions[i]
		if fn.Entry == 0 || fn.Trampoline || !s.libraries.ownsPackage(fn.PackageName()) {
			continue
		}
		if count++; count > most || time.Since(began) > longest {
			return
		}
		_ = s.use(zeros{}, func() error {
			if frames := s.framesAt(fn.Entry); len(frames) > 0 {
				own := p.newScope(s, 0, frames[len(frames)-1])
				own.mem = p.newMemory()
				for _, b := range own.bindings() {
					if b.typ != nil {
						s.programFor(p).Size(own.typeOf(b))
					}
				}
			}
			return nil
		})
	}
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
