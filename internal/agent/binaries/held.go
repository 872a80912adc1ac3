package binaries

import (
	"context"
	"io"
	"syscall"
	"time"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
)

// A copy that fails though there seems to be room is tried ever less often.
const firstCopyPause, longestCopyPause = time.Second, 10 * time.Minute

// lacksRoom spares a full disk an attempt, which would take its last room for a moment.
func (k *Keeper) lacksRoom(binary *pinned) bool {
	var disk syscall.Statfs_t
	return syscall.Statfs(k.dir, &disk) == nil && disk.Bavail*uint64(disk.Bsize) < uint64(binary.was.Size())
}

// hold keeps a binary open until the disk takes a copy. It reports false if the file is of no use.
func (k *Keeper) hold(id target.BuildID, binary *pinned) bool {
	if earlier, found := k.held.Load(id); binary.check() != nil || found && earlier.(*pinned).check() == nil {
		return false
	}
	k.held.Store(id, binary)
	k.list()
	go func() {
		defer binary.Close()
		for pause := firstCopyPause; binary.check() == nil; {
			if time.Sleep(pause); k.lacksRoom(binary) {
				continue
			}
			pause = min(2*pause, longestCopyPause)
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
