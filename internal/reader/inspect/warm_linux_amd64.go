package inspect

import (
	"github.com/go-delve/delve/pkg/proc"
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
	})
	return nil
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
