//go:build ignore

package transport

import (
	"runtime"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
)

type (
	lullText    = [runtime.LullTextLen]byte
	lullInbound = runtime.LullInbound
)

// lullAddToken puts this call's token in place of any that the metadata forwards. It adds none that would break
// a signature, or pass the limit which the server has announced.
func (t *http2Client) lullAddToken(fields []hpack.HeaderField, text *lullText) []hpack.HeaderField {
	call := runtime.LullCurrent()
	if call.ID == 0 {
		return fields
	}
	var parent, server string
	var state []string
	size, hasToken := uint32(0), false
	for i := range fields {
		f := &fields[i]
		switch size += f.Size(); f.Name {
		case runtime.LullField:
			hasToken = hasToken || lullIsToken(f.Value)
		case ":authority":
			server = f.Value
		case runtime.LullTraceField:
			parent = f.Value
		case runtime.LullStateField:
			state = append(state, f.Value)
		}
	}
	runtime.LullDescribe(parent, server)
	if !t.lullHasRoom(size) || hasToken && lullSigns(lullHeaderOf(fields), runtime.LullField) {
		return fields
	}
	name, value, others, inState := runtime.LullField, runtime.LullText(&call, text), "", false
	if runtime.LullCurrent().Span != 0 && (state == nil || !lullSigns(lullHeaderOf(fields), runtime.LullStateField)) {
		others, inState = runtime.LullOtherMembers(state)
	}
	if inState {
		name, value = runtime.LullStateField, runtime.LullStateKey+value+others
	}
	for i := len(fields) - 1; i >= 0; i-- {
		if f := &fields[i]; f.Name == runtime.LullField && lullIsToken(f.Value) || inState && f.Name == name {
			fields = append(fields[:i], fields[i+1:]...)
		}
	}
	fields = append(fields, hpack.HeaderField{})
	last := &fields[len(fields)-1]
	last.Name, last.Value, last.Sensitive = name, value, true
	return fields
}

func lullHeaderOf(fields []hpack.HeaderField) map[string][]string {
	header := map[string][]string{}
	for _, f := range fields {
		header[f.Name] = append(header[f.Name], f.Value)
	}
	return header
}

func (t *http2Client) lullHasRoom(size uint32) bool {
	largest := hpack.HeaderField{Name: runtime.LullStateField}.Size() + uint32(runtime.LullMemberLen)
	t.controlBuf.mu.Lock()
	defer t.controlBuf.mu.Unlock()
	return t.maxSendHeaderListSize == nil || size+largest <= *t.maxSendHeaderListSize
}

// lullReadToken returns a stream's request. The decoder has taken out the peer's own
// token. One that came through a proxy stays in the metadata.
func lullReadToken(decoder *hpack.Decoder, fields []hpack.HeaderField) *lullInbound {
	if !runtime.LullActive() {
		return nil
	}
	var labels runtime.LullLabels
	in, labelled := new(lullInbound), false
	found := runtime.LullDecode(&in.Token, decoder.LullToken())
	for i := range fields {
		switch f := &fields[i]; f.Name {
		case runtime.LullField:
			if !found {
				found = runtime.LullRead(&in.Token, f.Value)
				in.Token.Forwarded = found
			}
		case runtime.LullTagField, runtime.LullBaggageField, runtime.LullCookieField, runtime.LullTraceField, runtime.LullStateField:
			labels.Read(f.Name, f.Value)
			labelled = true
		}
	}
	if labelled {
		in = runtime.LullLabel(in, &labels)
	}
	if runtime.LullMayBePicked(in) {
		return lullPick(in, fields)
	}
	return in
}

func lullPick(in *lullInbound, fields []hpack.HeaderField) *lullInbound {
	var picker runtime.LullPicker
	if picker.Tests(in) {
		for _, f := range fields {
			if f.Name == ":authority" {
				f.Name = "host"
			}
			picker.Header(f.Name, f.Value)
		}
	}
	return runtime.LullPick(in, &picker)
}

// lullAnswer takes a call's status. Any goroutine whose use of the stream fails writes one, even another call's handler.
// That is never sent if the stream is over, and then only its own handler's counts.
func (s *lullServerStream) lullAnswer(answer *status.Status) {
	in := s.lull.carrier.Request
	if awaits, isHandler := runtime.LullAwaitsErrorOf(in); awaits && answer.Code() != 0 && (isHandler || s.ctx.Err() == nil) {
		runtime.LullFailFor(in, int(answer.Code()), answer.Code().String(), answer.Message())
		if s.lull.Context == nil {
			return
		}
		if outer, ok := s.lull.Context.Value(runtime.LullKey{}).(*lullInbound); ok { // under Server.ServeHTTP
			runtime.LullFailNested(outer)
		}
	}
}

// LullServe makes this goroutine the stream's handler. Its result is for runtime.LullServed.
func (s *lullServerStream) LullServe() bool {
	if !runtime.LullActive() {
		return false
	}
	in := s.lull.carrier.Request
	if in == nil { // under Server.ServeHTTP, net/http has already taken the token
		if outer, ok := s.ctx.Value(runtime.LullKey{}).(*lullInbound); ok {
			in = runtime.LullNested(outer)
		} else {
			in = new(lullInbound)
		}
	}
	if runtime.LullIsRelayed(in) {
		if from, ok := peer.FromContext(s.ctx); ok && from.Addr != nil {
			runtime.LullRelayedBy(in, from.Addr.String())
		}
	}
	s.ctx = s.lull.serve(s.ctx, in)
	runtime.LullName("", s.method)
	return true
}

func (s *lullServerStream) lullHold() {
	if in := s.lull.carrier.Request; in != nil {
		runtime.LullHold(in)
	}
}
