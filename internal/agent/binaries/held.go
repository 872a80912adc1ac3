package binaries

import (
	"context"
	"io"
	"time"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
)

// copyAgain is long, since each attempt takes the last room of a full disk for a moment.
const copyAgain = 10 * time.Minute

// hold keeps a binary open until the disk takes a copy. It reports false if the file is of no use.
func (k *Keeper) hold(id target.BuildID, binary *pinned) bool {
	if earlier, found := k.held.Load(id); binary.check() != nil || found && earlier.(*pinned).check() == nil {
		return false
	}
	k.held.Store(id, binary)
	k.list()
	go func() {
		defer binary.Close()
		for binary.check() == nil {
			time.Sleep(copyAgain)
			if _, err := binary.Seek(0, io.SeekStart); err != nil || k.copy(context.Background(), id, *binary) == nil {
				break
			}
		}
		k.held.CompareAndDelete(id, binary)
		k.list()
	}()
	return true
}

func (k *Keeper) heldPart(request hostapi.BuildRequest) (hostapi.BuildPart, error) {
	if held, found := k.held.Load(request.Build); found {
		binary := held.(*pinned)
		if part, err := builds.ReadPart(binary.File, request.Offset); binary.check() == nil {
			return part, err
		}
	}
	return hostapi.BuildPart{}, rpc.Errorf(rpc.NotFound, "its host no longer has it")
}
