//go:build ignore

package http2

// Added to each of the copies of HTTP/2: in net/http and in x/net.

import "runtime"

func (c *lullCall) writeToken(writeHeader func(name, value string)) {
	if c.call.ID != 0 {
		writeHeader(runtime.LullField, runtime.LullText(&c.call, new([runtime.LullTextLen]byte)))
	}
}

func lullHold() { runtime.LullHold(nil) }
