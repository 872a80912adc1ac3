package up

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"
	"time"

	"lull.example/lull/internal/front/render"
)

const (
	// longestLine is where a longer line of output is broken.
	longestLine = 16 << 10
	// drainTimeout bounds the wait for output that nobody reads.
	drainTimeout = 2 * time.Second
	// maxQueuedMessages is how many of the supervisor's own lines may wait for output that nobody reads.
	maxQueuedMessages = 4096
)

// output merges what many processes write, line by line. It is safe for concurrent use.
type output struct {
	mu       sync.Mutex
	copies   sync.WaitGroup
	messages chan func() // each writes one of the supervisor's lines
}

func newOutput() *output {
	o := &output{messages: make(chan func(), maxQueuedMessages)}
	go func() {
		for write := range o.messages {
			write()
		}
	}()
	return o
}

// queuef is linef for a caller that must not wait. It drops the line if too many are waiting.
func (o *output) queuef(w io.Writer, format string, args ...any) {
	select {
	case o.messages <- func() { o.linef(w, format, args...) }:
	default:
	}
}

func (o *output) linef(w io.Writer, format string, args ...any) {
	text := render.Escape(fmt.Sprintf(format, args...))
	o.mu.Lock()
	defer o.mu.Unlock()
	fmt.Fprintln(w, text)
}

// pipe returns a file whose lines reach w behind a name. The caller closes it.
func (o *output) pipe(w io.Writer, name string) (*os.File, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	// One that can also read gets no SIGPIPE if the supervisor is killed, so a last line does not cut its shutdown short.
	defer writer.Close()
	both, err := syscall.Open(fmt.Sprint("/proc/self/fd/", writer.Fd()), syscall.O_RDWR|syscall.O_CLOEXEC, 0) // os would make it non-blocking
	if err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	o.copies.Go(func() {
		defer reader.Close()
		for lines := bufio.NewReaderSize(reader, longestLine); ; {
			line, _, err := lines.ReadLine()
			if err != nil {
				return
			}
			o.linef(w, "%s | %s", name, line)
		}
	})
	return os.NewFile(uintptr(both), name), nil
}

// drain waits for the queued lines, and for the last lines of processes that have ended.
func (o *output) drain() {
	done := make(chan struct{})
	go func() {
		written := make(chan struct{})
		o.messages <- func() { close(written) }
		<-written
		o.copies.Wait()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(drainTimeout):
	}
}
