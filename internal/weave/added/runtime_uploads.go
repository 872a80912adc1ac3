//go:build ignore

package runtime

// Who writes an HTTP request's body, if its length is not known. Such a body may be a stream that outlasts the
// request which opened it, and on which other requests send. The transport reads it on a goroutine of its own.
// Bytes count as the opener's only if a hook has seen where they come from: an io.Pipe, or the body of another HTTP message.

import (
	"internal/runtime/atomic"
	"unsafe"
)

// A LullUpload is an open call whose body has an unknown length.
type LullUpload struct {
	call LullCall
	// isAnswered is 1 once the round trip has returned.
	isAnswered uint32
	// hasSource says that a hook has seen the source of the bytes that are being read.
	hasSource bool
}

// LullNewUpload returns the upload of the open call that this goroutine has begun, or nil if that sends no stream.
func LullNewUpload() *LullUpload {
	if call := LullCurrent(); call.ID != 0 && call.Sends {
		return &LullUpload{call: call}
	}
	return nil
}

// Answered notes that the round trip returns.
func (u *LullUpload) Answered() {
	if u != nil {
		atomic.Store(&u.isAnswered, 1)
	}
}

// lullNoCall is what a goroutine carries while it reads an upload, so that a hook need test only one word of its g.
var lullNoCall LullCall

// BeginRead says that this goroutine reads the upload's body, until EndRead.
func (u *LullUpload) BeginRead() {
	if u != nil {
		gp := getg()
		lullPrivateOf(gp).upload, gp.lullCarried = u, &lullNoCall
	}
}

// EndRead ends that.
func (u *LullUpload) EndRead() {
	if u != nil {
		gp := getg()
		lullPrivateOf(gp).upload, gp.lullCarried = nil, nil
	}
}

// lullUploadRead returns the upload whose body gp is reading, or nil.
func lullUploadRead(gp *g) *LullUpload {
	if gp.lullCarried != nil {
		return lullPrivateOf(gp).upload
	}
	return nil
}

// LullProveUpload says that this goroutine reads the body of an HTTP message.
func LullProveUpload() {
	if u := lullUploadRead(getg()); u != nil {
		u.hasSource = true
	}
}

// LullIsUploading reports whether this goroutine is between BeginRead and EndRead.
func LullIsUploading() bool { return lullUploadRead(getg()) != nil }

// LullSendUpload comes between the reading of some of an upload's bytes and their sending.
func LullSendUpload() {
	if u := lullUploadRead(getg()); u != nil {
		if !u.hasSource {
			u.doubt()
		}
		u.hasSource = false
	}
}

// doubt notes bytes that nothing proves to be for the call's request. That changes nothing
// while the request's handler is itself inside the round trip, since it is then the call's caller in any case.
func (u *LullUpload) doubt() {
	o, in := lullSendable(&u.call), u.call.Serving
	if o == nil || in == nil {
		return
	}
	isAwaited := atomic.Load(&u.isAnswered) == 0 && lullIsServed(in) && (*g)(unsafe.Pointer(in.Handler)).lull.Record.Call.ID == u.call.ID
	if !isAwaited {
		atomic.Store(&o.Relayed, 1)
	}
}

// A LullPipeWriter is the goroutine that is inside an io.Pipe's Write.
type LullPipeWriter struct{ gp *g }

// PipeWriter returns this goroutine.
func (LullMessages) PipeWriter() LullPipeWriter { return LullPipeWriter{getg()} }

// UploadWrittenBy notes the writer of some bytes that this goroutine reads from a pipe. The writer is waiting for that.
func (LullMessages) UploadWrittenBy(writer *LullPipeWriter) {
	u := lullUploadRead(getg())
	if u == nil {
		return
	}
	u.hasSource = true
	o, gp := lullSendable(&u.call), writer.gp
	switch in := gp.lull.Serving; {
	case o == nil:
	case in != nil && in != u.call.Serving && in.ID != o.Opener:
		atomic.Store(&o.Shared, 1)
	case in != u.call.Serving || !gp.lull.Record.Handler && !gp.lull.Acting:
		u.doubt()
	}
}
