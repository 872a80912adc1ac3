package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/target"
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
	Owner   string   `json:"owner"`
	Moments []Moment `json:"moments"`
	// Held is how long the fleet waited for it, or 0 if that was stopped anyway.
	Held time.Duration `json:"held"`
	// Sources is a block of Sources.
	Sources Block `json:"sources"`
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
	// Unasked says that some host could not be asked whether it worked for the request.
	Unasked bool `json:"unasked,omitempty"`
}

// A Member is one of the request's processes.
type Member struct {
	Process api.Process `json:"process"`
	Dump    Block       `json:"dump"`
	Lacks   string      `json:"lacks,omitempty"`
	// Gap stands for a process of which there is no dump.
	Gap api.Gap `json:"gap,omitempty"`
}

// ID is that of the first hit.
func (m *Manifest) ID() string { return m.Moments[0].Hit.ID }

// Builds returns the builds that are needed to read the snapshot.
func (m *Manifest) Builds() (builds []string) {
	for _, moment := range m.Moments {
		for _, member := range moment.Members {
			if member.Gap == "" && !slices.Contains(builds, member.Process.Build) {
				builds = append(builds, member.Process.Build)
			}
		}
	}
	return builds
}

// ErrDamaged says that a file is not what was written.
var ErrDamaged = errors.New("the snapshot's file is damaged")

// Only a bad option is an error.
var (
	encoding, _ = cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode()
	decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode()

	compressor = sync.OnceValue(func() *zstd.Encoder {
		atOnce := min(8, max(1, runtime.GOMAXPROCS(0)*2/3)) // the other cores are for those who read
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(ChunkSize), zstd.WithEncoderConcurrency(atOnce))
		return e
	})
	expander = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxBlock))
		return d
	})
)

// Compress makes a block of some memory.
func Compress(data []byte) []byte { return compressor().EncodeAll(data, nil) }

// Pack makes a block of one of this package's values.
func Pack(value any) []byte {
	data, _ := encoding.Marshal(value) // they always encode
	return Compress(data)
}

func expand(file io.ReaderAt, at Block) ([]byte, error) {
	if at.Offset < 0 || at.Size <= 0 || at.Size > MaxBlock {
		return nil, ErrDamaged
	}
	packed := make([]byte, at.Size)
	if _, err := file.ReadAt(packed, at.Offset); errors.Is(err, io.EOF) {
		return nil, ErrDamaged
	} else if err != nil {
		return nil, err
	}
	data, err := expander().DecodeAll(packed, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return data, nil
}

func unpack(file io.ReaderAt, at Block, value any) (size int, err error) {
	data, err := expand(file, at)
	if err == nil && decoding.Unmarshal(data, value) != nil {
		err = ErrDamaged
	}
	return len(data), err
}

// A file ends with its manifest, the size of that, and this mark, which has the format's number.
const mark = "lull snapshot 1\n"

// Ending returns the last bytes of a file.
func (m *Manifest) Ending() []byte {
	packed := Pack(m)
	return append(binary.LittleEndian.AppendUint32(packed, uint32(len(packed))), mark...)
}

// ReadManifest undoes Ending.
func ReadManifest(file io.ReaderAt, size int64) (*Manifest, error) {
	var tail [4 + len(mark)]byte
	end := size - int64(len(tail))
	if _, err := file.ReadAt(tail[:], end); err != nil || string(tail[4:]) != mark {
		return nil, fmt.Errorf("%w, or is of a newer lull", ErrDamaged)
	}
	m, length := new(Manifest), int64(binary.LittleEndian.Uint32(tail[:]))
	_, err := unpack(file, Block{Offset: end - length, Size: length}, m)
	if err == nil && len(m.Moments) == 0 {
		err = ErrDamaged
	}
	return m, err
}
