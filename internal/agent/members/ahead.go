package members

import (
	"encoding/binary"
	"io"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// StacksAhead returns the memory that a reading is likely to need: see hostapi.View. The reader asks for whatever is missing.
func (m *Member) StacksAhead(request hostapi.LookRequest, view hostapi.View) (_ target.Excerpt, objects *image.Memory) {
	reached := m.reach(request, view)
	if reached != nil {
		objects, request.Follow = &reached.Memory, 0
	}
	return m.StacksAheadIn(m.Local, request, view), objects
}

// StacksAheadIn is StacksAhead in the member's memory or a copy of it, with a guess in place of the objects.
func (m *Member) StacksAheadIn(from io.ReaderAt, request hostapi.LookRequest, view hostapi.View) target.Excerpt {
	memory := target.NewExcerpter(from)
	var chain token.Chain
	goroutines := request.Goroutines
	if view.Hit != nil {
		goroutines = append(goroutines, view.Hit.Registers.G())
	}
	switch records, err := m.Local.CallRecords(memory); {
	case err != nil:
	case view.Hit != nil:
		chain, _ = records.Trace(view.Hit.Registers.G())
		records.MethodOf(chain.Request) // a step into a handler reads that
	case !request.Link.IsZero():
		chain, _ = records.Resolve(request.Link)
	}
	for _, g := range chain.Goroutines {
		goroutines = append(goroutines, g.Addr)
	}
	var stacks []target.Range
	for _, g := range goroutines {
		const gBytes, maxStack = 512, 32 << 10
		var data [gBytes]byte
		if _, err := memory.ReadAt(data[:], int64(g)); err != nil {
			continue
		}
		sp, end := binary.LittleEndian.Uint64(data[goruntime.GSavedSP:]), binary.LittleEndian.Uint64(data[goruntime.GStackHi:])
		for _, thread := range view.Parked {
			if thread.Registers.G() == g {
				sp = thread.Registers.SP()
			}
		}
		if stack := (target.Range{Addr: sp, Size: min(end-sp, maxStack)}); sp != 0 && memory.Add(stack) == nil {
			stacks = append(stacks, stack)
		}
	}
	memory.Follow(stacks, min(request.Follow, MaxFollow))
	return memory.Excerpt
}

// reach finds what a stack's variables lead to, as a capture would. It is nil if they are not wanted, or cannot be found.
func (m *Member) reach(request hostapi.LookRequest, view hostapi.View) (reached *image.Image) {
	// Follow counts whole blocks, of which objects fill about a quarter.
	options := copier.Options{Size: min(request.Follow, MaxFollow) / 4, Frozen: true}
	switch {
	case options.Size < image.MinSize:
	case view.Hit != nil:
		reached, _ = m.CopyHit(view.Hit.Hit, options)
	case !request.Link.IsZero():
		reached, _ = m.CopyCaller(request.Link, copier.Options{Size: image.StopSize, Frozen: true})
	}
	return reached
}

const MaxFollow = target.MaxExcerpt / 4
