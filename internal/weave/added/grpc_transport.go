//go:build ignore

package transport

import (
	"runtime"

	"golang.org/x/net/http2/hpack"
)

func lullAddToken(fields []hpack.HeaderField) []hpack.HeaderField {
	call := runtime.LullCurrent()
	if call.ID == 0 {
		return fields
	}
	return append(fields, hpack.HeaderField{Name: runtime.LullField, Value: runtime.LullText(&call, new([runtime.LullTextLen]byte))})
}

// lullTakeToken reads the token and the tag, and returns the fields without the token.
func (s *ServerStream) lullTakeToken(fields []hpack.HeaderField) []hpack.HeaderField {
	token, owner := &s.lull.in.Token, ""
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
	if _, ok := s.st.(*serverHandlerTransport); ok {
		if outer, ok := s.ctx.Value(runtime.LullKey{}).(*runtime.LullInbound); ok {
			s.lull.in.Token = outer.Token
		}
	}
	s.lull.Context = s.ctx
	s.ctx = &s.lull
	runtime.LullServe(&s.lull.in)
	runtime.LullStepIn()
	return true
}

func (s *ServerStream) lullHold() { runtime.LullHold(&s.lull.in) }
