package trap

import (
	"sync/atomic"
	"unsafe"
)

// BatchMarks are in an entry's site, above any offset in the file.
const batchMarksAt = 28

// MarkBatch adds to the BatchMarks of a hit that has not been acknowledged.
func (p *Process) MarkBatch(seq uint64, marks BatchMarks) {
	if !p.use() {
		return
	}
	defer p.done()
	if e := p.entry(seq); e != nil {
		(*atomic.Uint32)(unsafe.Pointer(&e.site)).Or(uint32(marks) << batchMarksAt)
	}
}
