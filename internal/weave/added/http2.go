//go:build ignore

package http2

// Added to each of the copies of HTTP/2: in net/http and in x/net.

import (
	"io"
	"runtime"
)

func lullReply() { runtime.LullReply() }

type (
	lullServer = runtime.LullServer
	lullUpload = runtime.LullUpload

	lullWebReply = runtime.LullWebReply
)

func lullThisServer() lullServer { return runtime.LullThisServer() }

// lullIsRemoved reports whether the server may take a field out of a request's header, where a selector would look for it.
func lullIsRemoved(name string) bool { return name == "expect" || name == "trailer" }

func lullNewUpload() *lullUpload { return runtime.LullNewUpload() }

// lullOpened ends the round trip that has opened a stream.
func lullOpened(outer runtime.LullCall, upload **lullUpload) {
	(*upload).Answered()
	runtime.LullEnd(outer)
}

// lullWatched returns a request's body, whose reads will note their writers if it is a stream.
func lullWatched(body io.ReadCloser, upload *lullUpload) io.ReadCloser {
	if upload == nil {
		return body
	}
	return lullWatchedBody{body, upload}
}

type lullWatchedBody struct {
	io.ReadCloser
	upload *lullUpload
}

func (b lullWatchedBody) Read(to []byte) (int, error) {
	b.upload.BeginRead()
	defer b.upload.EndRead()
	n, err := b.ReadCloser.Read(to)
	if n > 0 {
		runtime.LullSendUpload()
	}
	return n, err
}

func lullProveUpload() { runtime.LullProveUpload() }

// lullWriter is the call whose headers a connection is writing, if it sends a token.
type lullWriter struct {
	call    *runtime.LullCall
	others  string // members of the tracestate
	inState bool
	size    uint64 // of the fields so far
}

// lullFieldOverhead is what HTTP/2 counts for a field besides its name and value.
const lullFieldOverhead = 32

func (w *lullWriter) begin(c *lullCall, header map[string][]string) {
	if w.call = &c.call; c.call.ID == 0 || lullHasToken(header) && lullSigns(header, runtime.LullField) {
		w.call = nil
	}
	w.others, w.inState = lullState(&c.call, header)
	w.size = 0
}

func (w *lullWriter) replaces(name, value string) bool {
	if w.call != nil && (name == runtime.LullField && lullIsToken(value) || w.inState && name == runtime.LullStateField) {
		return true
	}
	w.size += uint64(len(name) + len(value) + lullFieldOverhead)
	return false
}

// end leaves the token out if that would pass the limit which the server has announced.
func (w *lullWriter) end(encoder interface{ LullWriteToken(name, text string) }, limit uint64) {
	if w.call == nil {
		return
	}
	name, text := runtime.LullField, runtime.LullText(w.call, new([runtime.LullTextLen]byte))
	if w.inState {
		name, text = runtime.LullStateField, runtime.LullStateKey+text+w.others
	}
	if w.size+uint64(len(name)+len(text)+lullFieldOverhead) <= limit {
		encoder.LullWriteToken(name, text)
	} else if w.others != "" {
		encoder.LullWriteToken(name, w.others[len(","):])
	}
	w.call = nil
}

// lullText is the token that a stream came with. Zeros are no token.
type lullText [runtime.LullTextLen]byte

func (t *lullText) hear() { runtime.LullHear(t[:]) }
