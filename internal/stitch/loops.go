package stitch

import "lull.example/lull/internal/api"

const (
	etcdServer    = "go.etcd.io/etcd/server/v3/etcdserver"
	hashicorpRaft = "github.com/hashicorp/raft"
)

// loops has the functions by which such goroutines are known.
var loops = map[string]api.Loop{
	etcdServer + ".(*EtcdServer).applyAll":            api.LoopApply,
	etcdServer + ".(*raftNode).start.func1":           api.LoopBatch,
	etcdServer + "/read.(*Read).LinearizableReadLoop": api.LoopBatch,
	hashicorpRaft + ".(*Raft).runFSM":                 api.LoopApply,
	hashicorpRaft + ".(*Raft).run":                    api.LoopBatch,
}

// explainEnd notes in a stack's last gap that the goroutine below it is a known loop. It adds no caller.
func explainEnd(frames []api.Frame) {
	last := len(frames) - 1
	if last < 1 || frames[last].Gap != api.GapUntraced {
		return
	}
	top := frames[last-1]
	for _, frame := range frames[:last] {
		if frame.Hop == top.Hop && frame.Place.Goroutine == top.Place.Goroutine && loops[frame.Function] != "" {
			frames[last].Loop = loops[frame.Function]
		}
	}
}
