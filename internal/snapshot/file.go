// Package snapshot is the file in which a request's processes are kept. Package dump makes the copies.
//
// A snapshot is one file of blocks, each compressed and checksummed, and then a Manifest.
// It has a Moment for its hit and for each recorded step, and an image.Image for each process in those.
package snapshot

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/weighed"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// A Block is a place in a snapshot's file.
type Block struct {
	_      struct{} `cbor:",toarray"`
	Offset int64
	Size   int64
}

// MaxBlock is the most bytes in a block, packed or not.
const MaxBlock = 32 << 20

// A Manifest says what a snapshot has.
type Manifest struct {
	Owner       string      `json:"owner"`
	Moments     []Moment    `json:"moments"`
	Checkpoints Checkpoints `json:"checkpoints,omitzero"`
	// Private marks one that nobody asked for, which only its owner may read.
	Private bool `json:"private,omitempty"`
	// Held is how long the fleet waited for it, or 0 if that was stopped anyway.
	Held time.Duration `json:"held"`
	// Sources is a block of Sources.
	Sources Block `json:"sources"`
	// Finished is when its life began, and Dropped is how many bytes of its file are holes. A copy of the file need not keep either fact.
	// Earlier releases wrote neither.
	Finished time.Time `json:"finished,omitzero"`
	Dropped  int64     `json:"dropped,omitempty"`
}

// Sources has the text of the files that the stacks show, by build and then by name.
type Sources map[string]map[string]string

// A Moment is the fleet at a hit, or at the end of a step.
type Moment struct {
	Hit api.Hit `json:"hit"`
	// Incarnation and Thread name the hit's process, and its thread there.
	Incarnation uint64        `json:"incarnation"`
	Thread      target.Thread `json:"thread"`
	Members     []Member      `json:"members"`
	// Callers has the links above the hit, so that they can all be read at once. Earlier releases did not write it.
	Callers []token.Link `json:"callers,omitempty"`
	// Unasked says that some host could not be asked whether it worked for the request.
	Unasked bool `json:"unasked,omitempty"`
	// Running says that the fleet was not paused, so each process is of its own moment.
	Running bool `json:"running,omitempty"`
}

// A Stored image is in segments.
type Stored struct {
	Image image.Chunk `json:"image"`
	// Segments has all that it takes to read the image: its own, and its bases'.
	Segments []segment.Receipt `json:"segments"`
	// Bytes counts those that were written for it.
	Bytes int64 `json:"bytes"`
}

// A Part is a Stored image as a manifest names it, with no keys.
type Part struct {
	Image image.Chunk `json:"image"`
	// Needs says how many of each segment's first bytes have all that it takes to read the image.
	Needs map[segment.ID]int64 `json:"needs"`
	Bytes int64                `json:"bytes"`
}

// Part returns the image without its keys.
func (s Stored) Part() Part {
	part := Part{Image: s.Image, Bytes: s.Bytes}
	for _, receipt := range s.Segments {
		if part.Needs == nil {
			part.Needs = map[segment.ID]int64{}
		}
		part.Needs[receipt.ID] = max(part.Needs[receipt.ID], receipt.Length)
	}
	return part
}

// Exists is false for the zero Part.
func (p Part) Exists() bool { return p.Image.Size > 0 }

// A Member is one of the request's processes.
type Member struct {
	Process api.Process `json:"process"`
	// Dump is its image in a file. In segments it has two: Whole with its heap, and Own with only the request's own pages. Either may be zero.
	Dump  Block  `json:"dump"`
	Whole Part   `json:"whole,omitzero"`
	Own   Part   `json:"own,omitzero"`
	Lacks string `json:"lacks,omitempty"`
	// Nearest, if the process could not be copied whole, is the hit of its last snapshot that was.
	Nearest string `json:"nearest,omitempty"`
	// Gap stands for a process of which there is no image.
	Gap api.Gap `json:"gap,omitempty"`
	// Stack has its parts of the hit's stack, if its image was lost after those could have been shown.
	Stack image.Stack `json:"stack,omitempty"`
}

// Image returns the member's best.
func (m Member) Image() image.Chunk {
	return cmp.Or(m.Whole.Image, m.Own.Image, m.Dump.Chunk(image.Zstd))
}

// AllMembers returns those of every moment and of every checkpoint.
func (m *Manifest) AllMembers() iter.Seq[*Member] {
	return func(yield func(*Member) bool) {
		for _, moment := range m.Moments {
			for i := range moment.Members {
				if !yield(&moment.Members[i]) {
					return
				}
			}
		}
		m.Checkpoints.Members()(yield)
	}
}

// Member returns the one with an incarnation, or else a gap.
func (m *Moment) Member(incarnation uint64) Member {
	if i := slices.IndexFunc(m.Members, func(member Member) bool { return member.Process.Incarnation == incarnation }); i >= 0 {
		return m.Members[i]
	}
	return Member{Gap: api.GapNotKept}
}

// ID is that of the first hit.
func (m *Manifest) ID() string { return m.Moments[0].Hit.ID }

// Builds returns the builds that are needed to read the snapshot.
func (m *Manifest) Builds() []string {
	return m.distinct(func(m Member) (string, bool) { return m.Process.Build, m.Gap == "" || m.Stack != nil })
}

// Processes returns the names of those that were copied, but for checkpoints.
func (m *Manifest) Processes() []string {
	return (&Manifest{Moments: m.Moments}).distinct(func(m Member) (string, bool) { return m.Process.Name, m.Gap == "" })
}

func (m *Manifest) distinct(of func(Member) (value string, counts bool)) (list []string) {
	seen := map[string]bool{}
	for member := range m.AllMembers() {
		if value, counts := of(*member); counts && !seen[value] {
			list, seen[value] = append(list, value), true
		}
	}
	return list
}

// ErrDamaged says that a file is not what was written.
var ErrDamaged = errors.New("the snapshot's file is damaged")

// Only a bad option is an error.
var (
	encoding, _ = cbor.EncOptions{Time: cbor.TimeRFC3339Nano, Sort: cbor.SortCoreDeterministic}.EncMode() // sorted, so that any leader can go on with an Export

	compressor = sync.OnceValue(func() *zstd.Encoder {
		atOnce := min(8, max(1, runtime.GOMAXPROCS(0)*2/3)) // the other cores are for those who read
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(2*ChunkSize), zstd.WithEncoderConcurrency(atOnce),
			zstd.WithAllLitEntropyCompression(true)) // a block with few repeats would otherwise be stored as it is
		return e
	})
	expander = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxBlock), zstd.WithDecodeAllCapLimit(true))
		return d
	})
)

// Compress makes a block of some memory.
func Compress(data []byte) []byte { return compressor().EncodeAll(data, nil) }

// Pack makes a block of an image, or of one of this package's values.
func Pack(value any) []byte {
	data, _ := encoding.Marshal(value) // they always encode
	return Compress(data)
}

func readBlock(file io.ReaderAt, at Block) ([]byte, error) {
	if at.Offset < 0 || at.Size <= 0 || at.Size > MaxBlock || at.Offset > math.MaxInt64-at.Size {
		return nil, ErrDamaged
	}
	if at.Size > 2*ChunkSize { // so that a size which only claims to be there costs nothing
		if _, err := file.ReadAt(make([]byte, 1), at.Offset+at.Size-1); errors.Is(err, io.EOF) {
			return nil, ErrDamaged
		}
	}
	packed := make([]byte, at.Size)
	if _, err := file.ReadAt(packed, at.Offset); errors.Is(err, io.EOF) {
		return nil, ErrDamaged
	} else if err != nil {
		return nil, err
	}
	return packed, nil
}

// expand refuses a block that has more than most bytes.
func expand(f File, at image.Chunk, most int) ([]byte, error) {
	packed, err := f.Block(at)
	if err != nil {
		return nil, err
	}
	var header zstd.Header
	if header.Decode(packed) == nil && header.HasFCS {
		most = int(min(uint64(most), header.FrameContentSize))
	}
	const slack = 16 // which lets the decoder take its quick way
	data, err := expander().DecodeAll(packed, make([]byte, 0, most+slack))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return data, nil
}

// unpack decodes a value of at most some bytes, and returns the memory that it takes.
func unpack(file io.ReaderAt, at Block, most int, value any) (weight int, _ error) {
	data, err := expand(File{ReaderAt: file}, at.Chunk(image.Zstd), most)
	if err != nil {
		return 0, err
	}
	if weight, err = weighed.Unmarshal(data, value, weightOf(most)); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return weight, nil
}

// weightOf is the most memory that some bytes of CBOR may take in Go.
func weightOf(size int) int {
	const swelling, least = 2, 16 << 10
	return swelling*size + least
}

// A file ends with its manifest, the size of that, and this mark, which has the format's number.
const mark = "lull snapshot 3\n"

var knownMarks = []string{"lull snapshot 1\n", "lull snapshot 2\n", mark}

// Ending returns the last bytes of a file.
func (m *Manifest) Ending() []byte {
	packed := Pack(m)
	return append(binary.LittleEndian.AppendUint32(packed, uint32(len(packed))), mark...)
}

// ReadManifest undoes Ending.
func ReadManifest(file io.ReaderAt, size int64) (*Manifest, error) {
	var tail [4 + len(mark)]byte
	end := size - int64(len(tail))
	if _, err := file.ReadAt(tail[:], end); err != nil || !slices.Contains(knownMarks, string(tail[4:])) {
		return nil, fmt.Errorf("%w, or is of a newer lull", ErrDamaged)
	}
	m, length := new(Manifest), int64(binary.LittleEndian.Uint32(tail[:]))
	if _, err := unpack(file, Block{Offset: end - length, Size: length}, MaxBlock, m); err != nil {
		return nil, err
	}
	if len(m.Moments) == 0 || len(m.Moments) > 1+api.MaxRecord {
		return nil, fmt.Errorf("%w: it lists %d steps, and a record has at most %d", ErrDamaged, len(m.Moments)-1, api.MaxRecord)
	}
	if len(m.Checkpoints.List) > MaxCheckpoints || m.Checkpoints.ArePending {
		return nil, ErrDamaged
	}
	return m, nil
}
