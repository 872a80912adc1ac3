// Package archive bounds the binaries on the coordinators' disks. Those that run no more, and that only stored hits and
// snapshots need, are compressed into segments, which the hosts then hold. One comes back when someone reads such a hit.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"sync"

	"github.com/klauspost/compress/zstd"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/target"
)

// DefaultBytes is how much of such binaries stays on the coordinators, the newest first. Those are read at once, and have a copy on each.
const DefaultBytes = 4 << 30

const blockBytes = 4 << 20

// table has the blocks of each binary, all in one segment.
var table = store.Table[[]segment.Extent]("archived-builds")

// Segments is the part of segments.Index that an archive uses.
type Segments interface {
	AddOwn(segment.Receipt)
	Await(context.Context, ...segment.Receipt) error
	Read(context.Context, ...segment.Extent) ([][]byte, error)
	Remove(...segment.ID)
}

// An Archive lasts for one term. It is safe for concurrent use, once Open has returned.
type Archive struct {
	DB       *store.DB
	Binaries *builds.Store
	Local    *segment.Store // the leader's own
	Segments Segments
	Bytes    int64

	mu      sync.Mutex
	blocks  map[string][]segment.Extent // by build
	writing segment.ID
}

// Open reads what the log has.
func (a *Archive) Open() error {
	return a.DB.View(func(tx *store.Tx) { a.blocks = maps.Collect(table.From(tx, "")) })
}

func (a *Archive) blocksOf(build target.BuildID) []segment.Extent {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.blocks[string(build)]
}

// Has reports whether two machines have been given a build, so that the coordinators need not keep its file.
func (a *Archive) Has(build target.BuildID) bool { return a.blocksOf(build) != nil }

// Keeper is the segments.Keeper of the archive's segments.
func (a *Archive) Keeper() (func(segment.ID) bool, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	needed := map[segment.ID]bool{a.writing: true}
	for _, blocks := range a.blocks {
		needed[blocks[0].Segment] = true
	}
	return func(id segment.ID) bool { return needed[id] }, nil
}

// Tidy archives the binaries that are past the limit, and forgets those that are no longer needed. Calls must take turns.
func (a *Archive) Tidy(ctx context.Context, isRunning, isNeeded func(target.BuildID) bool) {
	a.mu.Lock()
	archived := maps.Clone(a.blocks)
	a.mu.Unlock()
	for build, blocks := range archived {
		if id := target.BuildID(build); !isNeeded(id) && !isRunning(id) && a.commit(id, nil) == nil {
			a.Segments.Remove(blocks[0].Segment)
		}
	}
	room := a.Bytes
	for _, kept := range a.Binaries.List() {
		if isRunning(kept.ID) || a.Has(kept.ID) || !isNeeded(kept.ID) {
			continue
		}
		if room -= kept.Size; room >= 0 {
			continue
		}
		if err := a.add(ctx, kept.ID); err != nil {
			slog.Warn("cannot move a binary to the hosts, so it stays on the coordinators", "build", kept.ID, "error", err)
			return
		}
	}
}

// commit forgets the build if blocks is nil.
func (a *Archive) commit(build target.BuildID, blocks []segment.Extent) error {
	err := a.DB.Update(func(tx *store.Tx) {
		if table.Delete(tx, string(build)); blocks != nil {
			table.Put(tx, string(build), blocks)
		}
	})
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil && blocks != nil {
		a.blocks[string(build)] = blocks
	} else if blocks == nil {
		delete(a.blocks, string(build))
	}
	return err
}

// add leaves whatever it fails to commit to the sweep of segments.
func (a *Archive) add(ctx context.Context, build target.BuildID) error {
	file, err := a.Binaries.Get(build)
	if err != nil {
		return err
	}
	defer file.Close()
	w, err := a.Local.Create(segment.Builds)
	if err != nil {
		return err
	}
	blocks, err := compress(file, w)
	if err != nil {
		w.Abort()
		return err
	}
	receipt, err := w.Close()
	if err != nil {
		return err
	}
	a.mu.Lock()
	a.writing = receipt.ID
	a.mu.Unlock()
	a.Segments.AddOwn(receipt)
	if err := a.Segments.Await(ctx, receipt); err != nil {
		a.Segments.Remove(receipt.ID)
		return err
	}
	return a.commit(build, blocks)
}

func compress(from io.Reader, to *segment.Writer) (blocks []segment.Extent, _ error) {
	packer, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1)) // only a bad option is an error
	for plain := make([]byte, blockBytes); ; {
		n, err := io.ReadFull(from, plain)
		if n == 0 && errors.Is(err, io.EOF) {
			return blocks, nil
		} else if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, err
		}
		added, err := to.Append(packer.EncodeAll(plain[:n], nil))
		if blocks = append(blocks, added...); err != nil {
			return nil, err
		}
	}
}

// Restore puts a build among the coordinator's binaries again, if the archive has it.
func (a *Archive) Restore(ctx context.Context, build target.BuildID) error {
	blocks := a.blocksOf(build)
	if blocks == nil {
		return nil
	}
	unpacker, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)) // only a bad option is an error
	defer unpacker.Close()
	return a.Binaries.Put(build, func(file *os.File) error {
		for _, at := range blocks {
			packed, err := a.Segments.Read(ctx, at)
			if err != nil {
				return fmt.Errorf("the binary of build %s was moved to the hosts, and cannot be read: %w", build, err)
			}
			plain, err := unpacker.DecodeAll(packed[0], nil)
			if err == nil {
				_, err = file.Write(plain)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
