//go:build ignore

package apply

import "sync"

// A lullEntryID is the id of the entry's request.
type lullEntryID = uint64

// LullPropose begins the wait for a request that this process proposes. Its result is for End.
func LullPropose(ctx sync.LullContext, id uint64) (outer sync.LullCall) {
	call, message := sync.Lull.Propose(ctx)
	if message != nil {
		lullRemember(id, message)
	}
	return call.Await()
}

// lullApply makes this goroutine the handler of a request, which has one id or the other. Its result is for lullResume.
func lullApply(id, idInHeader uint64) (before sync.LullWork) {
	before = sync.Lull.Work()
	if id == 0 {
		id = idInHeader
	}
	lullRecall(id).Take()
	return before
}

func lullResume(before sync.LullWork) { sync.Lull.Resume(before) }
