//go:build ignore

package http2

// Added to each of the copies of HTTP/2: in net/http and in x/net.

import "runtime"

func lullReply() { runtime.LullReply() }

func lullAnswer(code int) { runtime.LullAnswerHTTP(code, "") }

// lullWriter is the call whose headers a connection is writing, if it sends a token.
type lullWriter struct {
	call    *runtime.LullCall
	others  string // members of the tracestate
	inState bool
}

func (w *lullWriter) begin(c *lullCall, header map[string][]string) {
	if w.call = &c.call; c.call.ID == 0 || lullHasToken(header) && lullSigns(header, runtime.LullField) {
		w.call = nil
	}
	w.others, w.inState = lullState(&c.call, header)
}

func (w *lullWriter) replaces(name, value string) bool {
	return w.call != nil && (name == runtime.LullField && lullIsToken(value) || w.inState && name == runtime.LullStateField)
}

func (w *lullWriter) end(encoder interface{ LullWriteToken(name, text string) }) {
	if w.call == nil {
		return
	}
	name, text := runtime.LullField, runtime.LullText(w.call, new([runtime.LullTextLen]byte))
	if w.inState {
		name, text = runtime.LullStateField, runtime.LullStateKey+text+w.others
	}
	encoder.LullWriteToken(name, text)
	w.call = nil
}

// lullText is the token that a stream came with. Zeros are no token.
type lullText [runtime.LullTextLen]byte

func (t *lullText) hear() { runtime.LullHear(t[:]) }
