//go:build ignore

package http2

// Added to each of the copies of HTTP/2: in net/http and in x/net.

import "runtime"

func lullReply() { runtime.LullReply() }

// lullWriter is the call whose headers a connection is writing, if it sends a token.
type lullWriter struct{ call *runtime.LullCall }

func (w *lullWriter) begin(c *lullCall, header map[string][]string) {
	if w.call = &c.call; c.call.ID == 0 || lullHasToken(header) && lullSignsToken(header) {
		w.call = nil
	}
}

func (w *lullWriter) replaces(name, value string) bool {
	return w.call != nil && name == runtime.LullField && lullIsToken(value)
}

func (w *lullWriter) end(encoder interface{ LullWriteToken(name, text string) }) {
	if w.call != nil {
		encoder.LullWriteToken(runtime.LullField, runtime.LullText(w.call, new([runtime.LullTextLen]byte)))
		w.call = nil
	}
}

// lullText is the token that a stream came with. Zeros are no token.
type lullText [runtime.LullTextLen]byte

func (t *lullText) hear() { runtime.LullHear(t[:]) }
