package trap

import (
	"encoding/binary"
	"sync/atomic"
	"unsafe"
)

// fourthMagic is that of the third and the fourth release. Their header up to its index, and their sites up to the triggers, are as now.
const fourthMagic = 0x3470_6172_746c_6c6c

// silenceOlder takes the triggers off the sites in such a release's file. No agent would release
// the threads that they park. The traps stay, and the stub passes each by.
func (m *mapping) silenceOlder(size uint64) {
	read := func(at uint64) uint64 {
		var word [8]byte
		_, _ = m.file.ReadAt(word[:], int64(at)) // past the end there is no site
		return binary.NativeEndian.Uint64(word[:])
	}
	if read(0) != fourthMagic {
		return
	}
	index := read(uint64(unsafe.Offsetof(header{}.index)))
	table, mask := uint64(uint32(index)), min(index>>32, fileLimit/4)
	for i := uint64(0); table != 0 && i <= mask; i++ {
		if at := uint64(uint32(read(table + 4*i))); at != 0 && at%8 == 0 && at+uint64(unsafe.Offsetof(site{}.readers)) <= min(size, fileLimit) {
			(*atomic.Uint32)(unsafe.Pointer(&m.bytes[at+uint64(unsafe.Offsetof(site{}.triggers))])).Store(0)
		}
	}
}
