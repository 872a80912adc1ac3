//go:build ignore

package http2

// Added to each of the copies of HTTP/2: in net/http and in x/net.

import "runtime"

func (c *lullCall) writeToken(writeHeader func(name, value string)) {
	if text := c.token(); text != "" {
		writeHeader(runtime.LullField, text)
	}
}

func lullHold() { runtime.LullHold(nil) }
