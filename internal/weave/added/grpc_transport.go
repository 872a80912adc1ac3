//go:build ignore

package transport

import (
	"runtime"

	"golang.org/x/net/http2/hpack"
)

type lullText = [runtime.LullTextLen]byte

func lullAddToken(fields []hpack.HeaderField, text *lullText) []hpack.HeaderField {
	call := runtime.LullCurrent()
	if call.ID == 0 {
		return fields
	}
	fields = append(fields, hpack.HeaderField{})
	last := &fields[len(fields)-1]
	last.Name, last.Value = runtime.LullField, runtime.LullText(&call, text)
	return fields
}

// lullTakeToken reads the token and the tag, and returns the fields without the token.
func (s *ServerStream) lullTakeToken(decoder *hpack.Decoder, fields []hpack.HeaderField) []hpack.HeaderField {
	s.lull = new(lullContext)
	token, owner := &s.lull.in.Token, ""
	runtime.LullDecode(token, decoder.LullToken())
	for i := len(fields) - 1; i >= 0; i-- {
		switch f := &fields[i]; f.Name {
		case runtime.LullField:
			token.Decode(f.Value)
			fields = append(fields[:i], fields[i+1:]...)
		case runtime.LullTagField:
			owner = f.Value
		}
	}
	if owner != "" {
		token.Tag = runtime.LullTagOf(owner)
	}
	return fields
}

// LullServe makes this goroutine the stream's handler. Its result is for runtime.LullServed.
func (s *ServerStream) LullServe() bool {
	if !runtime.LullActive() {
		return false
	}
	// Under Server.ServeHTTP, net/http has already taken the token.
	if s.lull == nil {
		s.lull = new(lullContext)
		if outer, ok := s.ctx.Value(runtime.LullKey{}).(*runtime.LullInbound); ok {
			s.lull.in.Token = outer.Token
		}
	}
	s.lull.Context = s.ctx
	s.ctx = s.lull
	runtime.LullServe(&s.lull.in)
	runtime.LullStepIn()
	return true
}

func (s *ServerStream) lullHold() {
	if s.lull != nil {
		runtime.LullHold(&s.lull.in)
	}
}
