package dump

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/snapshot"
)

// This file is the child of the test that compares snapshots with /proc/PID/mem.

const seedVariable, folderVariable = "MAPPINGS_SEED", "MAPPINGS_FOLDER"

func TestMain(m *testing.M) {
	if seed := os.Getenv(seedVariable); seed != "" {
		makeMappings(must.Get(strconv.ParseUint(seed, 10, 64)), os.Getenv(folderVariable))
	}
	os.Exit(m.Run())
}

// A made mapping is one of the child's.
type made struct {
	Story string // what was done to it
	Addr  uint64
	Size  int // of the part at its start that was used
	// Owed has the pages that a snapshot must have, if the process still has them, and whether it wrote each.
	Owed map[int]bool
	// Nameless says that only a privileged agent can find the pages that the kernel has taken out of it.
	Nameless, PagedOut bool

	memory           []byte
	file             *os.File
	shared, writable bool
	protected        bool
}

type maker struct {
	*rand.Rand
	folder string
}

const (
	page      = snapshot.PageSize
	readWrite = unix.PROT_READ | unix.PROT_WRITE
)

func makeMappings(seed uint64, folder string) {
	k := maker{rand.New(rand.NewPCG(seed, 0)), folder}
	var all []*made
	for range 24 {
		if m := k.mapping(); m != nil {
			k.use(m)
			all = append(all, m)
		}
	}
	must.Get(0, json.NewEncoder(os.Stdout).Encode(all))
	must.Get(os.Stdin.Read(make([]byte, 1))) // it is killed first
}

// mmap returns nil if this kernel or this user cannot have such a mapping.
func mmap(story string, file *os.File, size, room, prot, flags int) *made {
	fd := -1
	if file != nil {
		fd = int(file.Fd())
	}
	memory, err := unix.Mmap(fd, 0, room, prot, flags)
	if err != nil {
		return nil
	}
	m := adopt(story, memory[:size])
	m.file, m.shared, m.writable = file, flags&unix.MAP_SHARED != 0, prot&unix.PROT_WRITE != 0
	return m
}

func adopt(story string, memory []byte) *made {
	return &made{Story: story, Addr: uint64(uintptr(unsafe.Pointer(&memory[0]))), Size: len(memory), Owed: map[int]bool{}, memory: memory}
}

func (k maker) mapping() (m *made) {
	size, sharing, name := page*(1+k.IntN(80)), unix.MAP_PRIVATE, "private"
	if k.IntN(2) == 0 {
		sharing, name = unix.MAP_SHARED, "shared"
	}
	room := size
	if k.IntN(8) == 0 {
		room, name = 1<<40, name+", in 1 TiB"
	}
	nameless := true
	switch k.IntN(12) {
	case 0, 1:
		m = mmap("anonymous, "+name, nil, size, room, readWrite, sharing|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	case 2:
		if m = mmap("in huge pages, "+name, nil, 10*hugePage, 10*hugePage, readWrite, sharing|unix.MAP_ANONYMOUS); m != nil {
			_ = unix.Madvise(m.memory, unix.MADV_HUGEPAGE)
		}
	case 3:
		m = mmap("hugetlb, "+name, nil, hugePage, hugePage, readWrite, sharing|unix.MAP_ANONYMOUS|unix.MAP_HUGETLB)
	case 4:
		m = k.systemV(size)
	case 5:
		file := os.NewFile(uintptr(must.Get(unix.MemfdCreate("a b", 0))), "")
		m = mmap("memfd, "+name, k.fill(file, size), size, room, readWrite, sharing|unix.MAP_NORESERVE)
	case 6:
		if fd, err := unix.MemfdSecret(0); err == nil && unix.Ftruncate(fd, page) == nil {
			m = mmap("secret", os.NewFile(uintptr(fd), ""), page, page, readWrite, unix.MAP_SHARED)
		}
	case 7:
		m = mmap("/dev/zero, "+name, must.Get(os.OpenFile("/dev/zero", os.O_RDWR, 0)), size, size, readWrite, sharing)
	case 8:
		return k.faultedByHandler(size)
	default:
		prot, file := readWrite, must.Get(os.CreateTemp(k.folder, []string{"file", "a  b\nc", "[vdso] (deleted)"}[k.IntN(3)]))
		if k.IntN(3) == 0 {
			prot, name = unix.PROT_READ, name+", read-only"
		}
		if nameless = k.IntN(3) == 0; nameless {
			name += ", deleted"
			must.Get(0, os.Remove(file.Name()))
		}
		m = mmap("file, "+name, k.fill(file, size), size, room, prot, sharing|unix.MAP_NORESERVE)
	}
	if m != nil {
		m.Nameless = nameless
	}
	return m
}

// fill stands for another process, which writes some pages of a file.
func (k maker) fill(file *os.File, size int) *os.File {
	must.Get(0, file.Truncate(int64(size)))
	for range k.IntN(20) {
		must.Get(file.WriteAt([]byte("another's"), int64(k.IntN(size-16))))
	}
	return file
}

func (k maker) systemV(size int) *made {
	id, err := unix.SysvShmGet(unix.IPC_PRIVATE, size, 0o600)
	if err != nil {
		return nil
	}
	others, own := must.Get(unix.SysvShmAttach(id, 0, 0)), must.Get(unix.SysvShmAttach(id, 0, 0))
	must.Get(unix.SysvShmCtl(id, unix.IPC_RMID, nil))
	others[k.IntN(size)] = 7
	m := adopt(fmt.Sprint("System V, with id ", id), own)
	m.shared, m.writable = true, true
	return m
}

// faultedByHandler makes memory whose missing pages would come from a userfaultfd, as after a lazy
// restore. They are not zero, and nothing answers for them here, so a reader that waits does so for good.
func (k maker) faultedByHandler(size int) *made {
	const (
		api, register, writeProtect         = 0xc018aa3f, 0xc020aa00, 0xc018aa06
		version, protectsMissingPages       = 0xaa, 1 << 13
		onMissing, onWrite, protectionAdded = 1, 2, 1
	)
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, 0, 0, 0)
	ioctl := func(request uintptr, words ...uint64) bool {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(&words[0])))
		return errno == 0
	}
	if errno != 0 || !ioctl(api, version, protectsMissingPages, 0) {
		return nil
	}
	m := mmap("userfaultfd", nil, size, size, readWrite, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	k.touch(m)
	if !ioctl(register, m.Addr, uint64(size), onMissing|onWrite, 0) {
		return nil
	}
	if k.IntN(2) == 0 && ioctl(writeProtect, m.Addr, uint64(size), protectionAdded) {
		m.Story += ", write-protected" // so its missing pages pass for swapped ones
	}
	m.memory = nil
	return m
}

var sink byte

func (k maker) touch(m *made) {
	first, last := k.part(m)
	reads, density := !m.writable || k.IntN(3) == 0, 1+k.IntN(3)
	for number := first; number < last; number++ {
		if k.IntN(density) != 0 {
			continue
		}
		if reads {
			sink += m.memory[number*page]
		} else {
			binary.LittleEndian.PutUint64(m.memory[number*page+8*k.IntN(page/8):], k.Uint64()|1)
		}
		m.Owed[number] = m.Owed[number] || !reads
	}
}

func (k maker) part(m *made) (first, last int) {
	pages := m.Size / page
	if k.IntN(3) == 0 {
		return 0, pages
	}
	first = k.IntN(pages)
	return first, first + 1 + k.IntN(pages-first)
}

// use reads and writes a mapping, and then does to parts of it what programs and the kernel do.
func (k maker) use(m *made) {
	if m.memory == nil {
		return
	}
	for range k.IntN(4) {
		k.touch(m)
	}
	const guard = 102 // MADV_GUARD_INSTALL
	for range k.IntN(3) {
		first, last := k.part(m)
		part := m.memory[first*page : last*page]
		note := func(deed string, err error) {
			if err == nil {
				m.Story += fmt.Sprintf("; %s pages %d to %d", deed, first, last)
			}
		}
		forget := func(writtenToo bool) {
			for number := first; number < last; number++ {
				if writtenToo || !m.Owed[number] {
					delete(m.Owed, number)
				}
			}
		}
		protect := func(deed string, prot int) {
			note(deed, unix.Mprotect(part, prot))
			m.protected = true
		}
		switch k.IntN(9) {
		case 0:
			note("dropped", unix.Madvise(part, unix.MADV_DONTNEED))
			forget(!m.shared)
			m.PagedOut = m.PagedOut || m.shared
		case 1:
			note("swapped or wrote back", unix.Madvise(part, unix.MADV_PAGEOUT))
			forget(false)
			m.PagedOut = m.PagedOut || m.shared
		case 2:
			note("freed", unix.Madvise(part, unix.MADV_FREE))
		case 3:
			note("removed", unix.Madvise(part, unix.MADV_REMOVE))
			forget(m.shared)
		case 4:
			note("guarded", unix.Madvise(part, guard))
			forget(true)
		case 5:
			protect("closed", unix.PROT_NONE)
			forget(false)
		case 6:
			protect("made code of", unix.PROT_READ|unix.PROT_EXEC)
			forget(false) // a library's code is not copied
		case 7:
			protect("made read-only", unix.PROT_READ)
		case 8:
			if m.file != nil {
				last = m.Size / page
				note("truncated", m.file.Truncate(int64(first*page+k.IntN(2)*100)))
				forget(true)
			}
		}
	}
	if m.protected && m.PagedOut && !m.Nameless { // nothing tells this from a database's file that was never read
		clear(m.Owed)
	}
}
