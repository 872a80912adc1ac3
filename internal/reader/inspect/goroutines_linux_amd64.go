package inspect

import (
	"encoding/binary"
	"fmt"

	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/target"
)

// ListedFrames is the most frames in each stack that Goroutines returns.
const ListedFrames = 64

// Goroutines returns the goroutines of a frozen process, merged by equal stacks.
// The runtime's own are left out. Members have no process name yet.
func (p *Process) Goroutines() ([]api.GoroutineStack, error) {
	s, err := p.symbols()
	if err != nil {
		return nil, err
	}
	// Unwinding costs far more than following frame pointers, so only one of each
	// set of goroutines with the same return addresses is unwound.
	type set struct {
		first goroutine
		at    *position
		ids   []int64
	}
	var sets []*set
	byPath := map[string]*set{}
	mem := p.newMemory()
	var all []goroutine
	var stackTops []target.Range
	err = s.layout.eachGoroutine(mem, func(g goroutine) bool {
		const usualStack = 8 << 10
		if all = append(all, g); g.stack.contains(g.sp) {
			stackTops = append(stackTops, target.Range{Addr: g.sp - 2*wordSize, Size: min(g.stack.end-g.sp+2*wordSize, usualStack)})
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	p.target.Prefetch(stackTops)
	for _, g := range all {
		at, _ := p.locate(s.layout, mem, g) // nil shows as a goroutine with no frames
		key := pathKey(mem, g, at)
		if byPath[key] == nil {
			byPath[key] = &set{first: g, at: at}
			sets = append(sets, byPath[key])
		}
		byPath[key].ids = append(byPath[key].ids, g.id)
	}
	var stacks []api.GoroutineStack
	for _, set := range sets {
		stack := api.GoroutineStack{Count: len(set.ids), Members: []api.GoroutineIDs{{IDs: set.ids}}}
		listed := true
		err := s.use(mem, func() error {
			listed = !s.startsInRuntime(p.toSymbols(set.first.startPC))
			stack.State = s.state(set.first)
			if st := (&still{symbols: s, process: p, mem: mem, at: set.at}); listed && st.at != nil && st.unwindEither(ListedFrames) == nil {
				st.frames = st.frames[:min(len(st.frames), ListedFrames)]
				stack.Frames = st.listFrames(api.Detail{})
			}
			return mem.failure
		})
		if err != nil {
			return nil, err
		}
		for i := range stack.Frames {
			stack.Frames[i].Place = api.Place{}
		}
		if listed {
			stacks = append(stacks, stack)
		}
	}
	return MergeGoroutines(stacks), nil
}

// pathKey is equal for goroutines that are in the same state and the same calls.
func pathKey(mem *memory, g goroutine, at *position) string {
	key := []byte{byte(g.status), g.waitReason}
	add := func(word uint64) { key = binary.LittleEndian.AppendUint64(key, word) }
	add(mem.toSymbols(g.startPC))
	if at == nil {
		return string(key)
	}
	// Only a parked goroutine's innermost function is sure to have a frame pointer.
	if g.status != proc.Gwaiting || !g.stack.contains(at.BP()) {
		add(g.addr)
	}
	add(at.PC())
	for bp, n := at.BP(), 0; g.stack.contains(bp) && n < ListedFrames; n++ {
		pc, _ := mem.word(bp + wordSize)
		add(pc)
		bp, _ = mem.word(bp)
	}
	return string(key)
}

func (s *symbols) startsInRuntime(pc uint64) bool {
	fn := s.info.PCToFunc(pc)
	return fn != nil && fn.PackageName() == "runtime" && fn.Name != "runtime.main"
}

// state returns the words that a Go traceback has for a goroutine.
func (s *symbols) state(g goroutine) string {
	table, index := s.layout.statusNames, g.status
	if (g.status == proc.Gwaiting || g.status == statusLeaked) && g.waitReason != 0 {
		table, index = s.layout.waitNames, uint64(g.waitReason)
	}
	var header [2 * wordSize]byte
	_, err := s.backend.memory.ReadMemory(header[:], table+2*wordSize*index)
	const longest = 64
	name := make([]byte, min(binary.LittleEndian.Uint64(header[wordSize:]), longest))
	if _, errName := s.backend.memory.ReadMemory(name, binary.LittleEndian.Uint64(header[:])); err != nil || errName != nil {
		return fmt.Sprint("status ", g.status)
	}
	return string(name)
}
