//go:build ignore

package fasthttp

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"runtime"
	"strconv"
	"strings"
)

type lullInbound = runtime.LullInbound

type lullHandler RequestHandler

func (h lullHandler) serve(ctx *RequestCtx) {
	if !runtime.LullActive() || runtime.LullIsHandler() {
		h(ctx)
		return
	}
	ctx.lull = lullReadHeader(&ctx.Request.Header)
	if runtime.LullIsRelayed(ctx.lull) {
		runtime.LullRelayedBy(ctx.lull, ctx.RemoteAddr().String())
	}
	if runtime.LullMayBePicked(ctx.lull) {
		ctx.lull = lullPick(ctx.lull, &ctx.Request.Header)
	}
	runtime.LullServe(&runtime.LullCarrier{Request: ctx.lull})
	defer lullServed(true)
	verb := ctx.Request.Header.Method() // both are copied, since a handler may rewrite its request in place
	ctx.lullAsked = append(append(ctx.lullAsked[:0], verb...), ctx.Request.Header.RequestURI()...)
	path, _, _ := strings.Cut(b2s(ctx.lullAsked[len(verb):]), "?")
	runtime.LullName(b2s(ctx.lullAsked[:len(verb)]), path)
	runtime.LullKeepRequest(&ctx.Request)
	runtime.LullStepIn()
	h(ctx)
	sent := &ctx.Response
	if ctx.timeoutResponse != nil { // the late handler may still be writing the other
		sent = ctx.timeoutResponse
	}
	text := b2s(sent.bodyBytes())
	if sent.StatusCode() >= StatusInternalServerError && len(sent.Header.peek(strContentEncoding)) > 0 {
		text = ""
	}
	runtime.LullAnswerHTTP(sent.StatusCode(), text)
}

// act runs a handler on the goroutine that TimeoutHandler has started for it.
func (h lullHandler) act(ctx *RequestCtx) {
	if in := ctx.lullRequest(); in != nil && runtime.LullMayAct() {
		defer runtime.LullActed(runtime.LullAct(in))
	}
	h(ctx)
}

// A lullCaller has the request of a goroutine that starts another to make its call.
type lullCaller struct{ in *lullInbound }

func lullThisCaller() lullCaller { return lullCaller{runtime.LullHandled()} }

// acquireRequest is the first thing that the new goroutine does. It acts for the request until it ends.
func (c lullCaller) acquireRequest() *Request {
	if c.in != nil {
		runtime.LullAct(c.in)
	}
	return AcquireRequest()
}

// lullComplain only notes an error, since later code may replace it. Package fasthttp sends nothing until serve has returned.
func lullComplain(code int, text string) {
	runtime.LullComplain(code, text)
	runtime.LullComplained(code)
}

// lullPick reads the header as it came, since visiting its fields would parse the cookies and so change it.
func lullPick(in *lullInbound, h *RequestHeader) *lullInbound {
	var picker runtime.LullPicker
	if picker.Tests(in) {
		for lines := b2s(h.rawHeaders); lines != ""; {
			var line string
			line, lines, _ = strings.Cut(lines, "\n")
			name, value, _ := strings.Cut(line, ":")
			picker.Header(name, strings.TrimSpace(value))
		}
		_, query, _ := strings.Cut(b2s(h.RequestURI()), "?")
		picker.Query(query)
	}
	return runtime.LullPick(in, &picker)
}

func lullIsKey(key interface{}) bool { return key == runtime.LullKey{} }

// lullRequest is nil for a goroutine that the request did not start. The server uses a context again, for another request.
func (ctx *RequestCtx) lullRequest() *lullInbound {
	if in := (runtime.LullMessages{}).Work().Serving; in == ctx.lull {
		return in
	}
	return nil
}

// lullFieldOf returns the lower-case name of a header that the hooks read, or "".
func lullFieldOf(name []byte) string {
	for _, field := range [...]string{
		runtime.LullField, runtime.LullTagField, runtime.LullBaggageField, runtime.LullCookieField, runtime.LullTraceField, runtime.LullStateField,
	} {
		if len(name) == len(field) && name[0]|0x20 == field[0] && strings.EqualFold(b2s(name), field) {
			return field
		}
	}
	return ""
}

// lullReadHeader takes out a token that the peer's own hooks wrote. One that came through a proxy stays.
func lullReadHeader(h *RequestHeader) *lullInbound {
	in, own := new(lullInbound), -1
	var labels runtime.LullLabels
	for i := range h.h {
		switch line, field := &h.h[i], lullFieldOf(h.h[i].key); {
		case field == "":
		case field == runtime.LullField:
			if own >= 0 || !runtime.LullDecode(&in.Token, line.value) {
				break
			}
			if in.Token.Forwarded = !bytes.Contains(h.rawHeaders, []byte(lullPrefix)); !in.Token.Forwarded {
				own = i
				h.lullCutRawToken()
			}
		case field == runtime.LullStateField && own < 0 && bytes.Contains(h.rawHeaders, []byte(lullStatePrefix)):
			if !runtime.LullRead(&in.Token, runtime.LullStateToken(b2s(line.value))) {
				break
			}
			h.lullCutRawToken()
			if _, others, found := bytes.Cut(line.value, []byte(",")); found {
				line.value = append(line.value[:0], others...)
			} else {
				own = i
			}
		default:
			labels.Read(field, b2s(line.value))
		}
	}
	in = runtime.LullLabel(in, &labels)
	if own >= 0 { // the entry goes behind the end, where its buffers are used again
		entry, last := h.h[own], len(h.h)-1
		copy(h.h[own:], h.h[own+1:])
		h.h[last], h.h = entry, h.h[:last]
	}
	return in
}

// lullLabelled returns all the headers if one of them decides where a token goes, and otherwise nil.
func lullLabelled(h *RequestHeader) (header map[string][]string) {
	for i := range h.h {
		if field := lullFieldOf(h.h[i].key); field == runtime.LullField || field == runtime.LullTraceField {
			header = make(map[string][]string, len(h.h))
			break
		}
	}
	for i := 0; i < len(h.h) && header != nil; i++ {
		name := strings.ToLower(string(h.h[i].key))
		header[name] = append(header[name], string(h.h[i].value))
	}
	return header
}

func lullStartOwnLog() lullLog { return lullStartLog(context.Background()) }

func (c *HostClient) lullLogCall(log lullLog, req *Request, resp *Response) (bool, error) {
	defer log.Leave()
	log.Add(runtime.LullOperation, b2s(req.Header.Method())+" "+req.URI().String())
	if req.bodyStream == nil {
		log.AddBytes(runtime.LullRequest, req.bodyBytes())
	}
	retry, err := c.doNonNilReqResp(req, resp)
	if err != nil {
		log.End(err.Error())
		return retry, err
	}
	log.AddBytes(runtime.LullReplied, resp.bodyBytes())
	log.End(strconv.Itoa(resp.StatusCode()) + " " + StatusMessage(resp.StatusCode()))
	return retry, nil
}

// lullSend begins a call, whose header this goroutine will write. Its result is for lullSent.
func lullSend(req *Request, server string) (outer runtime.LullCall) {
	outer = runtime.LullBegin(nil)
	if req != nil && runtime.LullActive() {
		req.Header.lullCalls = true
		header, query := lullLabelled(&req.Header), ""
		if header != nil {
			query = b2s(req.URI().RequestURI())
		}
		(&lullCall{runtime.LullCurrent()}).describe(header, server, query)
	}
	return outer
}

func lullSent(req *Request, outer runtime.LullCall) {
	if lullEnd(outer); req != nil {
		req.Header.lullCalls = false
	}
}

// A lullBody keeps its call open until it is closed.
type lullBody struct {
	lullCall
	stream io.Reader
}

func lullOpenBody(stream io.Reader) *lullBody {
	runtime.LullKeepOpen(false)
	return &lullBody{lullCall{runtime.LullCurrent()}, stream}
}

func (b *lullBody) Read(to []byte) (int, error) {
	defer lullEnd(b.resume())
	size, err := b.stream.Read(to)
	if err != nil {
		b.close()
	}
	return size, err
}

// lullWrite writes the header of a call that this goroutine is inside, with its token.
func (h *RequestHeader) lullWrite(w *bufio.Writer) error {
	call, block, header := runtime.LullCurrent(), h.Header(), lullLabelled(h)
	hasToken := lullHasToken(header)
	if call.ID == 0 || hasToken && lullSigns(header, runtime.LullField) {
		_, err := w.Write(block)
		return err
	}
	others, inState := lullState(&call, header)
	lines := block[:len(block)-len("\r\n")]
	for (hasToken || inState) && len(lines) > 0 {
		line := lines[:bytes.IndexByte(lines, '\n')+1]
		name, _, _ := bytes.Cut(line, []byte(":"))
		if field := lullFieldOf(name); !(hasToken && field == runtime.LullField || inState && field == runtime.LullStateField) {
			w.Write(line) // the writer keeps any error, and the last write returns it
		}
		lines = lines[len(line):]
	}
	w.Write(lines)
	_, err := w.Write(append(lullAppendToken(w.AvailableBuffer(), &call, others, inState), "\r\n"...))
	return err
}
