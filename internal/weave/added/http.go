//go:build ignore

package http

import (
	"bufio"
	"io"
	"net"
	"net/textproto"
	"runtime"
	"strings"
	"unsafe"
)

func lullSetTokenAside(r *textproto.Reader) {
	r.LullSetAside(lullPrefix, lullStatePrefix, runtime.LullTextLen)
}

func lullHear(r *textproto.Reader, header Header) {
	text, named := r.LullAside()
	labelled := r.LullLabelled()
	if named && len(text) > 0 && lullSigns(header, runtime.LullField) { // by a proxy that kept the line as it was
		header.Add(runtime.LullHeader, string(text))
		text, labelled = nil, true
	}
	switch runtime.LullHear(text); {
	case !runtime.LullActive():
	case labelled:
		runtime.LullExpect(lullReadHeader(runtime.LullHeard(), header))
	case len(text) == 0:
		runtime.LullExpect(new(runtime.LullInbound))
	}
}

// lullReadHeader returns the request that has a header. It is given one if the peer sent a token.
func lullReadHeader(in *runtime.LullInbound, header Header) *runtime.LullInbound {
	if in == nil {
		// A token that came through a proxy stays in the header, which the proxy may have signed.
		in = new(runtime.LullInbound)
		in.Token.Forwarded = runtime.LullRead(&in.Token, header.get(runtime.LullHeader))
	}
	labels := lullLabelsIn(header)
	return runtime.LullLabel(in, &labels)
}

func lullLabelsIn(header Header) (labels runtime.LullLabels) {
	read := func(field string, values []string) {
		for _, value := range values {
			labels.Read(field, value)
		}
	}
	read(runtime.LullTagField, header[runtime.LullTagHeader])
	read(runtime.LullBaggageField, header[runtime.LullBaggageHeader])
	read(runtime.LullCookieField, header[runtime.LullCookieHeader])
	read(runtime.LullTraceField, header[runtime.LullTraceHeader])
	read(runtime.LullStateField, header[runtime.LullStateHeader])
	return labels
}

func init() {
	runtime.LullAbort = ErrAbortHandler
	runtime.LullKnowRequests((*Request)(nil), unsafe.Offsetof(Request{}.ctx))
}

// LullServe makes this goroutine the request's handler. Its result is for LullServed.
func LullServe(req *Request) bool {
	if !runtime.LullActive() || runtime.LullIsHandler() {
		return false
	}
	in := runtime.LullHeard()
	if in == nil || req.ProtoMajor != 1 {
		in = lullReadHeader(in, req.Header)
	}
	if runtime.LullIsRelayed(in) {
		runtime.LullRelayedBy(in, req.RemoteAddr)
	}
	if runtime.LullMayBePicked(in) {
		in = lullPick(in, req)
	}
	req.ctx = new(lullContext).serve(req.Context(), in)
	runtime.LullKeepRequest(req)
	if req.URL != nil {
		runtime.LullName(req.Method, req.URL.Path)
	}
	if in.Token.Step != 0 && strings.HasPrefix(req.Header.get("Content-Type"), "application/grpc") {
		runtime.LullDispatch(&runtime.LullNoMethod)
	} else {
		runtime.LullStepIn()
	}
	return true
}

func lullPick(in *runtime.LullInbound, req *Request) *runtime.LullInbound {
	var picker runtime.LullPicker
	if picker.Tests(in) {
		picker.Header("host", req.Host)
		for _, coding := range req.TransferEncoding { // net/http has taken these two out of the header
			picker.Header("transfer-encoding", coding)
		}
		for name := range req.Trailer {
			picker.Header("trailer", name)
		}
		if body, ok := req.Body.(interface{ LullRemoved() [][2]string }); ok {
			for _, field := range body.LullRemoved() {
				picker.Header(field[0], field[1])
			}
		}
		for name, values := range req.Header {
			for _, value := range values {
				picker.Header(name, value)
			}
		}
		if req.URL != nil {
			picker.Query(req.URL.RawQuery)
		}
	}
	return runtime.LullPick(in, &picker)
}

func lullComplain(code int, text string) { runtime.LullComplain(code, text) }

func lullComplained(code int) { runtime.LullComplained(code) }

// lullInboundOf returns the request that a server made req for, or nil.
func lullInboundOf(req *Request) *runtime.LullInbound {
	if req == nil || req.ctx == nil {
		return nil
	}
	in, _ := req.ctx.Value(runtime.LullKey{}).(*runtime.LullInbound)
	return in
}

// lullActsFor returns the request of a handler that is called on a goroutine other than the server's, or nil.
func lullActsFor(req *Request) *runtime.LullInbound {
	if !runtime.LullMayAct() {
		return nil
	}
	return lullInboundOf(req)
}

func lullAct(in *runtime.LullInbound) *runtime.LullInbound { return runtime.LullAct(in) }

func lullActed(before *runtime.LullInbound) { runtime.LullActed(before) }

// These three are for the hooks of libraries that have handlers.

func LullActsFor(req *Request) *runtime.LullInbound { return lullActsFor(req) }

func LullAct(in *runtime.LullInbound) *runtime.LullInbound { return lullAct(in) }

func LullActed(before *runtime.LullInbound) { lullActed(before) }

func lullHijack(req *Request) {
	if in := lullInboundOf(req); in != nil {
		runtime.LullHold(in) // the handler will write its reply past the other hooks
		labels := lullLabelsIn(req.Header)
		runtime.LullHijack(in, labels.Tag(0))
	}
}

// lullHandler is for HTTP/2 connections that are served without serverHandler.
type lullHandler struct{ Handler }

func (h lullHandler) ServeHTTP(w ResponseWriter, req *Request) {
	defer LullServed(w, LullServe(req))
	h.Handler.ServeHTTP(w, req)
}

// lullConn is a client's HTTP/1.1 connection.
type lullConn struct {
	isSocket bool
	body     lullCall // of the last response, guarded by the connection's mu
}

// lullIsSocket tells a peer from a stand-in that only collects the bytes, as DumpRequestOut's does.
func lullIsSocket(conn net.Conn) (is bool) {
	defer func() { _ = recover() }() // a stand-in may lack a method that net/http never calls
	switch addr := conn.RemoteAddr().(type) {
	case *net.TCPAddr:
		return addr.Port != 0
	case *net.UnixAddr:
		return true
	}
	return false
}

// lullTrip is what a connection's writer is given of a call.
type lullTrip struct {
	lullCall // comes first, so that the call which the writer carries leads here
	upload   *runtime.LullUpload
}

// begin starts the call. One whose body is a stream is open from the start, so that it can note who writes that.
func (t *lullTrip) begin(req *Request) (outer runtime.LullCall) {
	if req.outgoingLength() >= 0 {
		return t.lullCall.begin(req.Context())
	}
	outer = t.open(req.Context(), true)
	t.upload = runtime.LullNewUpload()
	return outer
}

func (c *lullConn) carry(req *transportRequest) {
	if c.isSocket {
		runtime.LullCarry(&req.lull.call)
	}
}

// lullCarriedTrip takes the call that this goroutine carries. It returns nil if there is none.
func lullCarriedTrip() *lullTrip { return (*lullTrip)(unsafe.Pointer(runtime.LullCarried())) }

func (t *lullTrip) uploading() *runtime.LullUpload {
	if t == nil {
		return nil
	}
	return t.upload
}

// writeToken writes the call's own header, if there is a call, and returns
// the rest to write. The writer keeps any error, and the next header's write returns it.
func (t *lullTrip) writeToken(w io.Writer, header Header) Header {
	buffered, ok := w.(*bufio.Writer)
	if !ok || t == nil || t.call.ID == 0 {
		return header
	}
	call := &t.call
	if len(header) > 0 && lullHasToken(header) {
		if lullSigns(header, runtime.LullField) {
			return header
		}
		header = header.Clone()
		delete(header, runtime.LullHeader)
		delete(header, runtime.LullField)
	}
	others, inState := lullState(call, header)
	if inState {
		header = lullWithoutState(header)
	}
	buffered.Write(lullAppendToken(buffered.AvailableBuffer(), call, others, inState))
	return header
}

// lullWithoutState leaves the caller's own header as it is.
func lullWithoutState(header Header) Header {
	rest := header
	for name := range header {
		if lullIsState(name) {
			rest = rest.Clone()
			delete(rest, name)
		}
	}
	return rest
}

// lullAnswered keeps the call open for as long as its response has a body.
func lullAnswered(outer runtime.LullCall, pc *persistConn, req *transportRequest, resp **Response) {
	req.lull.upload.Answered()
	// With no response, the connection's reader may yet write lullBody.
	if *resp != nil && req.lullBody != nil && runtime.LullActive() {
		body := req.lullBody
		if req.lull.upload == nil {
			runtime.LullKeepOpen(false)
		}
		body.lull.call = runtime.LullCurrent()
		pc.mu.Lock()
		if pc.lull.body = body.lull; pc.closed != nil {
			body.lull.close()
		}
		pc.mu.Unlock()
	} else {
		req.lull.close()
	}
	runtime.LullEnd(outer)
}

// lullWatchedWriter returns the writer of a message's body, which notes each write if the message is an upload.
func lullWatchedWriter(to io.Writer) io.Writer {
	if runtime.LullIsUploading() {
		return lullUploadWriter{to}
	}
	return to
}

type lullUploadWriter struct{ io.Writer }

func (w lullUploadWriter) Write(data []byte) (int, error) {
	runtime.LullSendUpload()
	return w.Writer.Write(data)
}
