package copier

import (
	"debug/elf"
	"io"
	"slices"
	"unsafe"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/token/abi"
)

// A thread's own copy outlasts its process. An image also needs some of the runtime's globals, which the
// thread therefore copies too, and the runtime's tables, which are in the executable.

// PrepareOwnCopies tells the process's stub which globals an image needs. Call it again after SetRoots.
func (p *Process) PrepareOwnCopies() {
	if p.mem.Traps == nil {
		return
	}
	var roots image.Roots
	if known := p.learnt.roots.Load(); known != nil {
		roots = *known
	}
	globals := slices.Concat(p.countsOfCollector(), []image.Range{{Addr: p.mem.CallRecordsAt(), Size: uint64(unsafe.Sizeof(abi.LullCore{}))}, {Addr: p.allGoroutines, Size: wordSize}}, p.fixedGlobals(), roots.Globals)
	var pages []uint64
	for _, r := range globals {
		for page := r.Addr &^ (pageSize - 1); r.Addr != 0 && page < r.End(); page += pageSize {
			if !slices.Contains(pages, page+p.bias) {
				pages = append(pages, page+p.bias)
			}
		}
	}
	p.mem.Traps.CopyGlobals(pages)
}

// afterExit returns a Process that reads what is left of one that has ended: a thread's own copy, and the executable.
func (p *Process) afterExit(own pages) *Process {
	left := func(page *[pageSize]byte, addr uint64) bool {
		return p.readUnwritable(page, addr-p.bias) || own(page, addr)
	}
	return &Process{program: p.program, learnt: p.learnt, mem: p.mem, bias: p.bias, remains: left}
}

// readUnwritable reads a page that a process has just as its executable does.
func (p *Process) readUnwritable(page *[pageSize]byte, addr uint64) bool {
	i := slices.IndexFunc(p.unwritable, func(s elf.ProgHeader) bool { return addr+pageSize > s.Vaddr && addr < s.Vaddr+s.Filesz })
	if i < 0 {
		return false
	}
	segment := p.unwritable[i]
	_, err := p.learnt.executable.Load().ReadAt(page[:], int64(addr-segment.Vaddr+segment.Off))
	return err == nil
}

// now is the process's memory as it is, or what is left of it.
func (p *Process) now() io.ReaderAt {
	if p.remains != nil {
		return p.remains
	}
	return p.mem
}

// ReadAt implements io.ReaderAt.
func (has pages) ReadAt(buf []byte, addr int64) (n int, err error) {
	var page [pageSize]byte
	for n < len(buf) {
		at := uint64(addr) + uint64(n)
		if !has(&page, at&^(pageSize-1)) {
			return n, image.ErrNotCaptured
		}
		n += copy(buf[n:], page[at%pageSize:])
	}
	return n, nil
}
