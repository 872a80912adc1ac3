package hostapi

import "sync"

// PartData is the bytes of a BuildPart. Their memory is reused, since faulting in fresh pages costs as much as encrypting them.
type PartData []byte

var partBuffers = sync.Pool{New: func() any { return new([BuildPartBytes]byte) }}

// NewPartData returns room for a whole part, which may hold an earlier one's bytes.
func NewPartData() PartData { return partBuffers.Get().(*[BuildPartBytes]byte)[:] }

// UnmarshalBinary copies data.
func (d *PartData) UnmarshalBinary(data []byte) error {
	*d = append(NewPartData()[:0], data...)
	return nil
}

// Release implements rpc.Releaser. Whoever has asked for a part may call it too.
func (p BuildPart) Release() {
	if cap(p.Data) == BuildPartBytes {
		partBuffers.Put((*[BuildPartBytes]byte)(p.Data[:BuildPartBytes]))
	}
}
