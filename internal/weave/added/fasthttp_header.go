//go:build ignore

package fasthttp

// A server keeps a request's header as it came, and refuses one that overflows its buffer. A token counts for neither.

import (
	"bufio"
	"bytes"
	"io"
	"runtime"
)

// lullTokenRoom is the most that a token adds to a header.
const lullTokenRoom = 64

// lullTokenIn returns the part of a header that the peer's own hooks have added. It may be empty.
func lullTokenIn(header []byte) (from, to int) {
	for _, prefix := range [...]string{"\n" + lullPrefix, "\n" + lullStatePrefix} {
		from = bytes.Index(header, []byte(prefix)) + len("\n")
		to = from - len("\n") + len(prefix) + runtime.LullTextLen
		switch {
		case !bytes.HasPrefix(header[from:], []byte(prefix[len("\n"):])) || to+len("\r\n") > len(header):
		case header[to] == '\r':
			return from, to + len("\r\n")
		case header[to] == ',':
			return from + len(runtime.LullStateHeader+": "), to + len(",")
		}
	}
	return 0, 0
}

func (h *RequestHeader) lullCutRawToken() {
	from, to := lullTokenIn(h.rawHeaders)
	h.rawHeaders = append(h.rawHeaders[:from], h.rawHeaders[to:]...)
}

func lullNewReader(conn io.Reader, size int) *bufio.Reader {
	if runtime.LullActive() {
		size += lullTokenRoom
	}
	return bufio.NewReaderSize(conn, size)
}

// lullNoteLimit lets a server's header know the size of buffer that the program has asked for.
func (ctx *RequestCtx) lullNoteLimit() {
	if ctx.Request.Header.lullLimit = ctx.s.ReadBufferSize; ctx.s.ReadBufferSize <= 0 {
		ctx.Request.Header.lullLimit = defaultReadBufferSize
	}
}

// lullOverflows reports whether a whole header has fitted only in the room that was added for a token.
func (h *RequestHeader) lullOverflows(r *bufio.Reader, header []byte) bool {
	if len(header) <= h.lullLimit || h.lullLimit == 0 || r.Size() != h.lullLimit+lullTokenRoom {
		return false
	}
	from, to := lullTokenIn(header)
	return len(header)-(to-from) > h.lullLimit
}
