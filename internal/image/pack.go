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

// Packed is an image as it is sent and stored: CBOR in an S2 block.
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
	m := new(Image)
	data, err := s2.Decode(nil, p)
	if err == nil {
		_, err = weighed.Unmarshal(data, m, min(4*len(data)+leastWeight, 2*maxUnpacked))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	return m, m.Memory.Index()
}
