package image

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/s2"

	"lull.example/lull/internal/base/weighed"
)

// Sizes of what one process's image may hold besides its stacks.
const (
	DefaultSize = 64 << 10
	StopSize    = 3 * DefaultSize / 2 // the cores are idle then
	MinSize     = 1 << 10
	MaxSize     = 8 << 20
)

const maxUnpacked = 8 * MaxSize

// leastWeight is the memory that the smallest image or stack may take.
const leastWeight = 64 << 10

// Packed is an image that holds its own contents, as it is sent and stored with a hit: its CBOR in an S2 block.
type Packed []byte

var (
	packing, _ = cbor.EncOptions{}.UserBufferEncMode() // only a bad option is an error
	buffers    = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

// Pack packs the image.
func (m *Image) Pack() Packed {
	buffer := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(buffer)
	buffer.Reset()
	_ = packing.MarshalToBuffer(m, buffer) // an image always encodes
	data := buffer.Bytes()
	buffer.Grow(s2.MaxEncodedLen(len(data)))
	return bytes.Clone(s2.Encode(buffer.AvailableBuffer(), data)) //nolint:staticcheck // its successor would be one more module, and another stored format
}

// Unpack undoes Pack.
func (p Packed) Unpack() (*Image, error) {
	if size, _ := s2.DecodedLen(p); size > maxUnpacked {
		return nil, fmt.Errorf("an image is larger than the limit of %d bytes", maxUnpacked)
	}
	data, err := s2.Decode(nil, p)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	m, _, err := Decode(data, min(4*len(data)+leastWeight, 2*maxUnpacked))
	if err == nil && SizeOf(m.Memory.Ranges) > uint64(len(m.Memory.Bytes)) {
		return nil, errDamaged
	}
	return m, err
}

// Decode reads an image's CBOR, which may come from anyone. It refuses an image that would take more than limit bytes, and returns about how many it does take.
func Decode(data []byte, limit int) (_ *Image, weight int, _ error) {
	m := new(Image)
	weight, err := weighed.Unmarshal(data, m, limit)
	if err != nil {
		return nil, 0, fmt.Errorf("%w: %w", errDamaged, err)
	}
	if m.Arch == "" { // as before the seventh release
		m.Arch = AMD64
	}
	if m.EarlierRunning {
		m.Manner, m.EarlierRunning = WhileParked, false
	}
	return m, weight + indexBytes*len(m.Memory.Ranges), m.Check()
}

// indexBytes is what Index takes for each range.
const indexBytes = 24

// Check readies for reading an image that has come from elsewhere, or says why it cannot be read.
func (m *Image) Check() error {
	if m.Arch != AMD64 {
		return fmt.Errorf("it is a copy of a process on %.20q, and this lull reads only those on %s", m.Arch, AMD64)
	}
	return m.Memory.Index()
}
