package snapshot

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/target"
)

const sampleAddr = 1 << 20

// sample returns a file with one page of sevens, and whatever dump is given.
func sample(dump func(chunk Block) []byte) []byte {
	file := Compress(bytes.Repeat([]byte{7}, PageSize))
	at := Block{Offset: int64(len(file))}
	file = append(file, dump(Block{Size: at.Offset})...)
	at.Size = int64(len(file)) - at.Offset
	manifest := Manifest{Moments: []Moment{{Hit: api.Hit{ID: "a"}, Members: []Member{{Dump: at}}}}}
	return append(file, manifest.Ending()...)
}

func sampleDump(chunk Block) []byte {
	page := []image.Range{{Addr: sampleAddr, Size: PageSize}}
	return Pack(image.Image{Arch: image.AMD64, Scope: image.OfProcess, Memory: image.Memory{Ranges: page, Chunks: []image.Chunk{chunk.Chunk(image.Zstd)}}})
}

func readSample(file []byte) (byte, error) {
	manifest, err := ReadManifest(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return 0, err
	}
	p, err := File{ReaderAt: bytes.NewReader(file), Cache: new(Cache)}.Open(manifest.Moments[0].Members[0].Dump.Chunk(image.Zstd))
	if err != nil {
		return 0, err
	}
	got := make([]byte, 100)
	_, err = p.ReadAt(got, sampleAddr+9)
	return got[99], err
}

func TestNoChangedBitGivesAWrongAnswer(t *testing.T) {
	file := sample(sampleDump)
	if got, err := readSample(file); got != 7 || err != nil {
		t.Fatalf("the whole file gives %d (%v)", got, err)
	}
	for bit := range 8 * len(file) {
		file[bit/8] ^= 1 << (bit % 8)
		if got, err := readSample(file); err == nil && got != 7 || err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatalf("bit %d gives %d (%v)", bit, got, err)
		}
		file[bit/8] ^= 1 << (bit % 8)
	}
}

// A saved file may come from anyone, with good checksums.
func FuzzDump(f *testing.F) {
	page := []image.Range{{Addr: sampleAddr, Size: PageSize}}
	for _, seed := range []any{
		dump{Copied: page, Chunks: []Block{{Size: 20}}}, dump{Same: page}, dump{Same: page, Base: Block{Offset: 20, Size: 60}},
		image.Image{Memory: image.Memory{Ranges: page, Chunks: []image.Chunk{{Size: 20}}}}, image.Image{Memory: image.Memory{Same: page}},
		image.Image{Memory: image.Memory{Same: page, Base: image.Chunk{Offset: 20, Size: 60}}}, image.Image{Memory: image.Memory{Zero: page, Mapped: page}},
	} {
		f.Add(must.Get(encoding.Marshal(seed)))
	}
	f.Fuzz(func(t *testing.T, dump []byte) {
		if got, err := readSample(sample(func(Block) []byte { return Compress(dump) })); err == nil && got != 7 && got != 0 {
			t.Errorf("read %d", got)
		}
	})
}

func fixture(name string) []byte {
	return must.Get(hex.DecodeString(string(bytes.TrimSpace(must.Get(os.ReadFile("testdata/" + name + ".hex"))))))
}

// The file must never change: it stands for the snapshots on users' disks.
func TestASnapshotOfFormat1Opens(t *testing.T) {
	data := fixture("format1")
	m := must.Get(ReadManifest(bytes.NewReader(data), int64(len(data))))
	file := File{ReaderAt: bytes.NewReader(data), Cache: new(Cache)}
	text, _, err := file.Source(m.Sources, "b", "main.go")
	got := []any{m.Owner, m.Held, m.Builds(), m.Processes(), m.Moments[0].Hit.Time.UnixNano(), text, err}
	for _, moment := range m.Moments {
		p := must.Get(file.Open(moment.Members[0].Dump.Chunk(image.Zstd)))
		p.Incarnation = 5 // as a reader has it from the member
		pc, sp := p.Original(1, 10)
		got = append(got, moment.Hit.ID, moment.Unasked, len(moment.Members), p.Identity(), must.Get(p.Frozen())[2].Registers.PC, pc, sp)
		for page := range int64(4) {
			value := []byte{9}
			_, err := p.ReadAt(value, sampleAddr+page*PageSize)
			got = append(got, value[0], errors.Is(err, target.ErrNotCaptured))
		}
	}
	const want = "[ada 1s [b] [p] 1000000000000000005 text <nil> " +
		"a-1 false 2 {5 b 4194304 [9] {0 0}} 77 2 13 1 false 2 false 0 false 9 true " +
		"a-2 true 1 {5 b 4194304 [9] {0 0}} 77 2 13 1 false 3 false 0 false 9 true]"
	if fmt.Sprint(got) != want {
		t.Errorf("got %v", got)
	}
}

// The sixth release wrote this file, which must never change. Its images must also lose nothing when they are stored anew.
func TestASnapshotOfFormat2OpensWhole(t *testing.T) {
	data := fixture("format2")
	must.Succeed(t, Check(t.Context(), bytes.NewReader(data), int64(len(data))))
	m := must.Get(ReadManifest(bytes.NewReader(data), int64(len(data))))
	registers := trap.Registers{PC: 0x401000, Flags: 0x246, Goroutine: 0xc000}
	for i := range registers.General {
		registers.General[i] = uint64(100 + i)
	}
	for i := range 416 {
		registers.Float[i] = byte(i%251 + 1)
	}
	if hit := m.Moments[0].Thread; hit.Registers != registers || hit.Hit.Seq != 7 {
		t.Errorf("the hit's thread is %+v", hit)
	}
	for step, moment := range m.Moments {
		old := must.Get(File{ReaderAt: bytes.NewReader(data), Cache: new(Cache)}.Open(moment.Members[0].Dump.Chunk(image.Zstd)))
		packed := Pack(old.Image)
		anew := must.Get(File{ReaderAt: bytes.NewReader(slices.Concat(data, packed)), Cache: new(Cache)}.Open(image.Chunk{Offset: int64(len(data)), Size: int64(len(packed))}))
		for _, p := range []*target.Copy{old, anew} {
			memory := make([]byte, 3*PageSize)
			must.Get(p.ReadAt(memory, sampleAddr))
			_, leftOut := p.ReadAt(make([]byte, 1), sampleAddr+3*PageSize)
			_, unmapped := p.ReadAt(make([]byte, 1), sampleAddr+4*PageSize)
			pc, sp := p.Original(1, 10)
			got := []any{p.Identity(), p.Parked(), must.Get(p.Frozen()), pc, sp, p.Scope, p.Lacks, p.NeedsPause, memory, errors.Is(leftOut, image.ErrLeftOut), errors.Is(unmapped, target.ErrUnmapped)}
			want := []any{
				target.Identity{Build: "b", Entry: 0x400000, Plugins: []uint64{9}, Clock: image.Clock{Wall: 11, Monotonic: 12}},
				[]target.Thread{{Hit: trap.Hit{Seq: 7, PC: 0x401000}, Registers: registers, Depth: 1, Line: 42}},
				[]target.Frozen{{Registers: registers}, {Registers: trap.Registers{PC: 77}, InKernel: true}, {Unseen: true}},
				uint64(2), uint64(13), image.OfProcess, "some", true,
				slices.Concat(bytes.Repeat([]byte{1}, PageSize), bytes.Repeat([]byte{byte(2 + step)}, PageSize), make([]byte, PageSize)), true, true,
			}
			for i := range want {
				if !reflect.DeepEqual(got[i], want[i]) {
					t.Errorf("at step %d, item %d is %.200v", step, i, got[i])
				}
			}
		}
	}
}

func TestWhatALaterReleaseMayStoreIsRefused(t *testing.T) {
	page := []image.Range{{Addr: sampleAddr, Size: PageSize}}
	for want, later := range map[string]func(Block) image.Image{
		`on "arm64"`: func(chunk Block) image.Image {
			return image.Image{Arch: "arm64", Memory: image.Memory{Ranges: page, Chunks: []image.Chunk{chunk.Chunk(image.Zstd)}}}
		},
		"newer lull": func(chunk Block) image.Image {
			return image.Image{Memory: image.Memory{Ranges: page, Chunks: []image.Chunk{chunk.Chunk(99)}}}
		},
	} {
		if _, err := readSample(sample(func(chunk Block) []byte { return Pack(later(chunk)) })); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

// allocatedBy counts the bytes that a function allocates.
func allocatedBy(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// list returns a CBOR map with one key, whose value has an item many times.
func list(key any, count int, item []byte) []byte {
	head := binary.BigEndian.AppendUint32(append(append([]byte{0xa1}, must.Get(encoding.Marshal(key))...), 0x9a), uint32(count))
	return append(head, bytes.Repeat(item, count)...)
}

func withManifest(manifest []byte) []byte {
	packed := Compress(manifest)
	return append(binary.LittleEndian.AppendUint32(packed, uint32(len(packed))), mark...)
}

func TestASmallFileCostsLittle(t *testing.T) {
	const many = 30_000_000
	null := []byte{0xf6}
	withDump := func(dump []byte) []byte { return sample(func(Block) []byte { return Compress(dump) }) }
	for name, file := range map[string][]byte{
		"steps":                 withManifest(list("moments", many, null)),
		"a step too many":       withManifest(list("moments", 2+api.MaxRecord, null)),
		"members of every step": withManifest(list("moments", 1000, list("members", many/1000, null))),
		"threads":               withDump(list("threads", many, null)),
		"ranges":                withDump(list("zero", many/4, []byte{0x82, 1, 1})),
		"an image's threads":    withDump(list(31, many, null)),
		"an image's ranges":     withDump(append([]byte{0xa1, 8}, list(7, many/4, []byte{0x82, 1, 1})...)),
		"a block's size":        withManifest(must.Get(encoding.Marshal(Manifest{Moments: []Moment{{Members: []Member{{Dump: Block{Size: MaxBlock}}}}}}))),
		"a chunk": func() []byte {
			chunk := Compress(make([]byte, MaxBlock))
			dump := sampleDump(Block{Size: int64(len(chunk))})
			at := Block{Offset: int64(len(chunk)), Size: int64(len(dump))}
			return slices.Concat(chunk, dump, (&Manifest{Moments: []Moment{{Members: []Member{{Dump: at}}}}}).Ending())
		}(),
	} {
		var err error
		if cost := allocatedBy(func() { _, err = readSample(file) }); !errors.Is(err, ErrDamaged) || cost > MaxBlock+4<<20 {
			t.Errorf("%s: %d bytes cost %d MiB, and give %v", name, len(file), cost>>20, err)
		}
	}
}

// The limits must let through the most regular dump that a process can have.
func TestAVeryRegularDumpOpens(t *testing.T) {
	d := dump{Threads: make([]target.Frozen, 10_000)}
	for i := range d.Threads {
		d.Threads[i].Registers.General[7] = 0x7f00_0000_0000 + uint64(i)<<23 // only their stacks differ
	}
	var m image.Image
	target.Standstill{Frozen: d.Threads}.Describe(&m)
	threads := Pack(d)
	d.Threads = nil
	for i := range uint64(1 << 20) {
		d.Zero = append(d.Zero, image.Range{Addr: 0xc0_0000_0000 + 2*i*PageSize, Size: PageSize})
	}
	for _, packed := range [][]byte{threads, Pack(d), Pack(m), Pack(image.Image{Memory: image.Memory{Zero: d.Zero}})} {
		_, err := File{ReaderAt: bytes.NewReader(packed), Cache: new(Cache)}.Open(image.Chunk{Size: int64(len(packed))})
		must.Succeed(t, err)
	}
}

// FuzzManifest gives any manifest good checksums, and the blocks of a real file to name.
func FuzzManifest(f *testing.F) {
	blocks := fixture("format1")
	f.Add(must.Get(encoding.Marshal(must.Get(ReadManifest(bytes.NewReader(blocks), int64(len(blocks)))))))
	f.Add(list("moments", 3, list("members", 3, []byte{0xa0})))
	f.Fuzz(func(t *testing.T, manifest []byte) {
		data := slices.Concat(blocks, withManifest(manifest))
		check := func(err error) bool {
			if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, target.ErrUnmapped) {
				t.Fatal(err)
			}
			return err == nil
		}
		m, err := ReadManifest(bytes.NewReader(data), int64(len(data)))
		if !check(err) {
			return
		}
		file := File{ReaderAt: bytes.NewReader(data), Name: m.ID(), Cache: new(Cache)}
		_, _, err = file.Source(m.Sources, "b", "main.go")
		check(err)
		for _, member := range m.Moments[0].Members {
			if p, err := file.Open(member.Dump.Chunk(image.Zstd)); check(err) {
				got := []byte{1}
				if _, err := p.ReadAt(got, sampleAddr); check(err) && got[0] != 1 {
					t.Errorf("read %d", got[0])
				}
			}
		}
	})
}
