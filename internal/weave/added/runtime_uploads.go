//go:build ignore

package runtime

// Who writes an HTTP request's body, if its length is not known. Such a body may be a stream that outlasts the
// request which opened it, and on which other requests send. The transport reads it on a goroutine of its own.

import (
	"internal/runtime/atomic"
	"unsafe"
)

// A LullUpload is an open call whose body has an unknown length.
type LullUpload struct {
	call LullCall
	// isAnswered is 1 once the round trip has returned.
	isAnswered uint32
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

// lullNoCall is what a goroutine carries while it reads an upload, so that a wait need test only one word of its g.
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

// lullUploadRead returns the upload whose body gp is reading, or nil. A transport's goroutine is sheltered once. It is
// sheltered again while it reads another HTTP message's body, as a proxy's does, and so passes on its own request's bytes.
func lullUploadRead(gp *g) *LullUpload {
	if gp.lullCarried != nil && gp.lull.Sheltered <= 1 {
		return lullPrivateOf(gp).upload
	}
	return nil
}

// lullAwaitWriter comes before a goroutine that reads an upload waits on a channel or a sync.Cond, sleeps or yields.
// A body that does so gets its bytes from a goroutine that no hook can name.
//
//go:noinline
func lullAwaitWriter() {
	if u := lullUploadRead(getg()); u != nil {
		u.doubt()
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

// TakeUpload returns the upload whose body this goroutine is reading, or nil. A pipe names its writer, so its wait casts no doubt. BeginRead gives the upload back.
func (LullMessages) TakeUpload() *LullUpload {
	u := lullUploadRead(getg())
	u.EndRead()
	return u
}

// WrittenBy notes the writer of some bytes, which is waiting for them to be read.
func (u *LullUpload) WrittenBy(writer *LullPipeWriter) {
	if u == nil {
		return
	}
	o, gp := lullSendable(&u.call), writer.gp
	switch in := gp.lull.Serving; {
	case o == nil:
	case in != nil && in != u.call.Serving && in.ID != o.Opener:
		atomic.Store(&o.Shared, 1)
	case in != u.call.Serving || !gp.lull.Record.Handler && !gp.lull.Acting:
		u.doubt()
	}
}
