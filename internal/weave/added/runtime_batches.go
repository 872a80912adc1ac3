//go:build ignore

package runtime

// A request that flushes a batch sends others' data too, so nothing proves whose those messages are. See package keep.

import _ "unsafe"

// lullFlush says for whom a goroutine flushes.
type lullFlush struct {
	request *LullInbound // that of the innermost function which may flush
	outer   *LullInbound // that of a caller which does
	isOn    bool         // that function does
}

// doubts leaves out a request that an item of the batch has named, by a context or a message of its own.
func (f *lullFlush) doubts(in *LullInbound) bool {
	return in != nil && (in == f.outer || f.isOn && in == f.request)
}

// lullEnterFlusher begins a function that may flush. Its context may be nil, and its results are for lullLeaveFlusher.
//
//go:linkname lullEnterFlusher
func lullEnterFlusher(ctx LullContext) (request, outer *LullInbound, isOn bool) {
	gp := getg()
	f := &lullPrivateOf(gp).flush
	if request, outer, isOn = f.request, f.outer, f.isOn; isOn && request != nil {
		f.outer = request
	}
	if f.request, f.isOn = nil, false; gp.lull.Record.Handler || gp.lull.Acting {
		f.request = gp.lull.Serving
	} else if ctx != nil && (LullMessages{}).MayMark() {
		f.request = lullRequestIn(ctx)
	}
	return request, outer, isOn
}

//go:linkname lullLeaveFlusher
func lullLeaveFlusher(request, outer *LullInbound, isOn bool) {
	lullPrivateOf(getg()).flush = lullFlush{request, outer, isOn}
}

// lullFlushes says whether the function's next statement flushes. If it does, the work on any message ends.
//
//go:linkname lullFlushes
func lullFlushes(does bool) {
	if lullPrivateOf(getg()).flush.isOn = does; does {
		lullDrop()
	}
}
