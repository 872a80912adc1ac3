package image

import (
	"bytes"
	"fmt"
	"math"
	"sync"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/s2"
)

// Sizes of what one process's image may hold besides its stacks.
const (
	DefaultSize = 64 << 10
	MinSize     = 1 << 10
	MaxSize     = 8 << 20
)

const maxUnpacked = 8 * MaxSize

// Packed is an image as it is sent and stored: CBOR in an S2 block.
type Packed []byte

// A program's strings need not be UTF-8. Only a bad option is an error.
var (
	packing, _   = cbor.EncOptions{}.UserBufferEncMode()
	unpacking, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32}.DecMode()
	buffers      = sync.Pool{New: func() any { return new(bytes.Buffer) }}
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
		err = unpacking.Unmarshal(data, m)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	return m, m.Memory.index()
}
