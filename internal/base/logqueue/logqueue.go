// Package logqueue keeps a daemon working while its log's disk or reader hangs.
package logqueue

import (
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/base/notify"
)

const (
	// writeTimeout is how long a caller waits for its line. It waits at all so that a crash loses none.
	writeTimeout = 20 * time.Millisecond
	mostQueued   = 1000
)

// A Writer passes lines on in order. It drops and counts those for which its queue has no room.
type Writer struct {
	lines   chan line
	dropped atomic.Int64
	stall   notify.Stall
}

type line struct {
	text    []byte
	written chan struct{}
}

// New returns a Writer that lasts as long as the process.
func New(log io.Writer) *Writer {
	w := &Writer{lines: make(chan line, mostQueued)}
	go func() {
		for l := range w.lines {
			_, _ = log.Write(l.text) // there is nowhere to report that
			close(l.written)
			if len(w.lines) == 0 && w.dropped.Load() > 0 {
				_, _ = fmt.Fprintf(log, "%d lines were dropped while this log took no writes\n", w.dropped.Swap(0))
			}
		}
	}()
	return w
}

// Write never fails.
func (w *Writer) Write(text []byte) (int, error) {
	l := line{slices.Clone(text), make(chan struct{})}
	select {
	case w.lines <- l:
		w.stall.Await(l.written, writeTimeout)
	default:
		w.dropped.Add(1)
	}
	return len(text), nil
}
