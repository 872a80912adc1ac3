package copier

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/target"
)

// A subject is a stopped process, with a waiting goroutine that stands for a thread at a breakpoint.
type subject struct {
	*Process
	thread image.Thread
	roots  image.Roots
	clock  image.Range // the kernel's [vvar], which every process maps, and which changes while it is stopped
}

func kernelClock(pid int) (clock image.Range) {
	for line := range strings.Lines(string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))))) {
		if strings.HasSuffix(line, "[vvar]\n") {
			var end uint64
			must.Get(fmt.Sscanf(line, "%x-%x", &clock.Addr, &end))
			clock.Size = end - clock.Addr
		}
	}
	return clock
}

func startSubject(t testing.TB, sessions int) *subject {
	program := filepath.Join(t.TempDir(), "subject")
	must.Succeed(t, exec.Command("go", "build", "-o", program, "./testdata/subject").Run())
	return stopOnceReady(t, exec.Command(program, fmt.Sprint(sessions)), func(io.Reader) {})
}

func stopOnceReady(t testing.TB, child *exec.Cmd, started func(output io.Reader)) *subject {
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL} // the kernel wakes a stopped process when its group is orphaned
	output := must.Get(child.StdoutPipe())
	must.Succeed(t, child.Start())
	t.Cleanup(func() { _ = errors.Join(child.Process.Kill(), child.Wait()) })
	started(output)
	must.Get(output.Read(make([]byte, 1)))
	pid := child.Process.Pid
	must.Succeed(t, child.Process.Signal(syscall.SIGSTOP))
	must.Get(syscall.Wait4(pid, nil, syscall.WUNTRACED, nil))
	x := &subject{Process: must.Get(Open(pid, must.Get(target.Open(pid, 1, nil, nil)))), clock: kernelClock(pid)}
	t.Cleanup(x.mem.Close)

	c := must.Get(x.begin(x.readLive, Options{}, sharedAtHit))
	defer c.end()
	for i := range c.tables.word(c.allGoroutines + c.bias + wordSize) {
		s := c.readStack(c.readGoroutine(&c.data, c.tables.word(c.inHeap+i*wordSize)), nil)
		for at, w := range s.words {
			if frame := c.frameAt(w.value, true); frame != nil && frame.own && s.id != 1 && x.thread.G == 0 {
				x.thread = image.Thread{G: s.addr, PC: w.value}
				x.thread.General[registerSP] = s.sp + uint64(at+1)*wordSize
				x.roots.Frames = map[uint64][]image.Root{frame.entry: nil}
			}
		}
	}
	if x.thread.G == 0 {
		t.Fatal("no goroutine waits in the subject's own code")
	}
	return x
}

func (x *subject) copy(options Options, stays func() bool) (*image.Image, error) {
	return x.copyThread(x.thread, nil, options, stays)
}

func always() bool { return true }

// agrees checks that an image has only the process's own bytes.
func (x *subject) agrees(t testing.TB, m *image.Image) {
	t.Helper()
	m = must.Get(m.Pack().Unpack())
	for _, r := range m.Memory.Ranges {
		got, want := make([]byte, r.Size), make([]byte, r.Size)
		must.Get(m.Memory.ReadAt(got, int64(r.Addr)))
		_, err := x.mem.ReadAt(want, int64(r.Addr))
		for addr := max(r.Addr, x.clock.Addr); addr < min(r.End(), x.clock.End()); addr++ {
			want[addr-r.Addr] = got[addr-r.Addr] // a damaged pointer can lead there, and no second read can check it
		}
		if err != nil || !bytes.Equal(got, want) {
			t.Fatalf("the image's %d bytes at %#x are not the process's (%v)", r.Size, r.Addr, err)
		}
	}
}

// A vandal overwrites the words that a copy reads: objects, stacks, and the runtime's own tables.
type vandal struct {
	*subject
	words []uint64 // their addresses
	types []uint32
}

func newVandal(t testing.TB) *vandal {
	v := &vandal{subject: startSubject(t, 20)}
	for len(spare) > 0 {
		<-spare
	}
	v.learnt = new(learnt)
	m := must.Get(v.copy(Options{}, always))
	if !bytes.Contains(m.Memory.Bytes, []byte("wrapped: namenamename")) {
		t.Fatal("the image of the sound process lacks its error")
	}
	for _, r := range m.Memory.Ranges {
		for addr := r.Addr &^ (wordSize - 1); addr < r.End(); addr += wordSize {
			v.words = append(v.words, addr)
		}
	}
	tables := (<-spare).tables
	for _, block := range slices.Sorted(maps.Keys(tables.blocks)) {
		for offset := uint64(0); offset < tables.block && tables.blocks[block] != absent; offset += wordSize {
			if wordOf(tables.bytes[tables.blocks[block]:], offset) != 0 {
				v.words = append(v.words, block+offset)
			}
		}
	}
	for typ := range v.learnt.shapes.Range {
		v.types = append(v.types, uint32(typ.(uint64)-v.program.types))
	}
	slices.Sort(v.types)
	return v
}

const editBytes = 12

var awkward = []uint64{0, 1, 8, 1 << 20, 1<<31 - 1, 1<<32 - 1, 1 << 40, 1<<47 - 8, 1 << 62, math.MaxInt64, 1 << 63, math.MaxUint64 - 4095, math.MaxUint64 - 15, math.MaxUint64 - 7, math.MaxUint64}

// try makes some edits and a copy, and undoes them. Each edit is where, how, and with what.
func (v *vandal) try(t testing.TB, kind uint8, edits []byte) {
	for ; len(edits) >= editBytes; edits = edits[editBytes:] {
		addr, word := v.words[int(binary.LittleEndian.Uint32(edits)>>8)%len(v.words)], wordOf(edits, 4)
		old := make([]byte, wordSize)
		must.Get(v.mem.ReadAt(old, int64(addr)))
		switch edits[0] % 6 {
		case 0:
			word = awkward[word%uint64(len(awkward))]
		case 1:
			word = v.words[word%uint64(len(v.words))]
		case 2:
			word = wordOf(old, 0) ^ 1<<(word%64)
		case 3: // anywhere among the types
			word = v.program.types + v.bias + word%(v.typesEnd-v.program.types)&^(wordSize-1)
		case 4:
			word = wordOf(old, 0) + uint64(int8(word))*wordSize
		}
		must.Get(v.mem.WriteAt(binary.LittleEndian.AppendUint64(nil, word), int64(addr)))
		defer func() { must.Get(v.mem.WriteAt(old, int64(addr))) }()
	}
	v.learnt = new(learnt)
	v.arenaTable.Store(0)
	v.madeMethods.Clear()
	if kind&1 != 0 { // each slot of the frame is said to be a root of some type
		for entry := range v.roots.Frames {
			var roots []image.Root
			for slot := range int32(24) {
				i := int(slot) + int(kind>>3)
				roots = append(roots, image.Root{Slot: slot - 16, Next: slot - 15, Kind: image.RootKind(i % 7), Type: v.types[i%len(v.types)]})
			}
			v.SetRoots(image.Roots{Frames: map[uint64][]image.Root{entry: roots}})
		}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	m, err := v.copy(Options{Frozen: kind&2 != 0, Size: image.DefaultSize << (kind & 4)}, always)
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 128<<20 {
		t.Fatalf("the copy allocated %d MiB", (after.TotalAlloc-before.TotalAlloc)>>20)
	}
	if err == nil {
		v.agrees(t, m)
	}
}

var rounds = flag.Int("rounds", 2000, "how many damaged processes TestAnyMemoryIsCopiedWithinBounds copies")

func TestAnyMemoryIsCopiedWithinBounds(t *testing.T) {
	v, random := newVandal(t), rand.NewChaCha8([32]byte{})
	for round := range *rounds {
		edits := make([]byte, editBytes<<(round%9))
		must.Get(random.Read(edits))
		v.try(t, uint8(random.Uint64()), edits)
	}
}

func FuzzCopy(f *testing.F) {
	v := newVandal(f)
	f.Add(uint8(0), make([]byte, editBytes))
	f.Add(uint8(7), bytes.Repeat([]byte{1, 2, 3, 4, 5, 6, 7}, 4*editBytes))
	f.Fuzz(func(t *testing.T, kind uint8, edits []byte) { v.try(t, kind, edits) })
}

func TestALargeCopyKeepsWhatItReadWhileTheThreadStayed(t *testing.T) {
	x := startSubject(t, 20_000)
	const size = 4 << 20
	var last int
	for checks := 0; ; checks++ {
		left := checks
		m, err := x.copy(Options{Size: size}, func() bool {
			left--
			return left >= 0
		})
		if checks == 0 {
			if !errors.Is(err, ErrMoved) {
				t.Fatalf("a thread that left at once gives %v", err)
			}
			continue
		}
		must.Succeed(t, err)
		x.agrees(t, m)
		if isWhole := left >= 0; m.CutShort == isWhole || len(m.Memory.Bytes) <= last || isWhole && checks < 3 {
			t.Fatalf("after %d checks the image has %d bytes, and had %d; cut short: %t", checks, len(m.Memory.Bytes), last, m.CutShort)
		} else if isWhole {
			return
		}
		last = len(m.Memory.Bytes)
	}
}

func BenchmarkLargeCopy(b *testing.B) {
	for _, sessions := range []int{3000, 100_000} {
		x := startSubject(b, sessions)
		for _, size := range []int{image.DefaultSize, image.MaxSize} {
			b.Run(fmt.Sprintf("sessions=%d/size=%d", sessions, size), func(b *testing.B) {
				for b.Loop() {
					b.ReportMetric(float64(len(must.Get(x.copy(Options{Size: size}, always)).Memory.Bytes)), "copied-bytes")
				}
			})
		}
	}
}
