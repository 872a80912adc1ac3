package trap

import (
	"bytes"
	"cmp"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"

	"lull.example/lull/internal/token"
)

// An image is what traps need to know of one build. Its addresses are the
// file's: a process adds its load bias. It holds no names, to stay small.
type image struct {
	entry      uint64
	text       elf.SectionHeader
	sigtramp   uint64
	stepEntry  uint64   // token.StepFunction, or 0
	functions  []symbol // by address
	namesStart int64    // the string table's offset in the file
}

type symbol struct {
	start      uint64
	size, name uint32
}

type buildKey struct {
	device, inode uint64
	size          int64
	changed       syscall.Timespec
}

// images caches a loader for each build, so that members which start together
// read their symbols once.
var images = struct {
	sync.Mutex
	byBuild map[buildKey]func() (*image, error)
}{byBuild: map[buildKey]func() (*image, error){}}

const maxImages = 256

func imageOf(exe *os.File) (*image, error) {
	var st syscall.Stat_t
	if err := syscall.Fstat(int(exe.Fd()), &st); err != nil {
		return nil, fmt.Errorf("stat %s: %w", exe.Name(), err)
	}
	key := buildKey{st.Dev, st.Ino, st.Size, st.Ctim}
	images.Lock()
	load := images.byBuild[key]
	if load == nil {
		if len(images.byBuild) == maxImages {
			clear(images.byBuild)
		}
		load = sync.OnceValues(func() (*image, error) { return readImage(exe) })
		images.byBuild[key] = load
	}
	images.Unlock()
	img, err := load()
	if err != nil { // it may pass, so it is not kept
		images.Lock()
		delete(images.byBuild, key)
		images.Unlock()
	}
	return img, err
}

func readImage(exe io.ReaderAt) (*image, error) {
	f, err := elf.NewFile(exe)
	if err != nil {
		return nil, fmt.Errorf("read the program: %w", err)
	}
	text, table := f.Section(".text"), f.SectionByType(elf.SHT_SYMTAB)
	if text == nil || f.Section(".go.buildinfo") == nil {
		return nil, ErrNotGo
	}
	if table == nil || int(table.Link) >= len(f.Sections) {
		return nil, ErrStripped
	}
	// debug/elf would make a string of every name, which takes ten times as long.
	symbols, errSymbols := table.Data()
	names, errNames := f.Sections[table.Link].Data()
	if err := cmp.Or(errSymbols, errNames); err != nil {
		return nil, fmt.Errorf("read the program's symbols: %w", err)
	}
	img := &image{entry: f.Entry, text: text.SectionHeader, namesStart: int64(f.Sections[table.Link].Offset)}
	le := binary.LittleEndian
	for ; len(symbols) >= elf.Sym64Size; symbols = symbols[elf.Sym64Size:] {
		s := symbol{start: le.Uint64(symbols[8:]), size: le.Uint32(symbols[16:]), name: le.Uint32(symbols)}
		if elf.ST_TYPE(symbols[4]) != elf.STT_FUNC || s.size == 0 || int(s.name) >= len(names) ||
			s.start < text.Addr || s.start+uint64(s.size) > text.Addr+text.Size {
			continue
		}
		img.functions = append(img.functions, s)
		if bytes.HasPrefix(names[s.name:], []byte("runtime.sigtramp.abi0\x00")) {
			img.sigtramp = s.start
		} else if bytes.HasPrefix(names[s.name:], []byte(token.StepFunction+"\x00")) {
			img.stepEntry = s.start
		}
	}
	if img.sigtramp == 0 {
		return nil, ErrStripped
	}
	slices.SortFunc(img.functions, func(a, b symbol) int { return cmp.Compare(a.start, b.start) })
	return img, nil
}

// find returns the function that holds an address.
func (img *image) find(addr uint64) (symbol, bool) {
	i, _ := slices.BinarySearchFunc(img.functions, addr+1, func(s symbol, addr uint64) int { return cmp.Compare(s.start, addr) })
	if i == 0 || addr-img.functions[i-1].start >= uint64(img.functions[i-1].size) {
		return symbol{}, false
	}
	return img.functions[i-1], true
}

// read returns a function's name, which may be cut short, and its code.
func (img *image) read(exe io.ReaderAt, s symbol) (string, []byte, error) {
	name, code := make([]byte, 256), make([]byte, s.size)
	if n, err := exe.ReadAt(name, img.namesStart+int64(s.name)); n == 0 {
		return "", nil, fmt.Errorf("read the program's symbols: %w", err)
	}
	if _, err := exe.ReadAt(code, int64(s.start-img.text.Addr+img.text.Offset)); err != nil {
		return "", nil, fmt.Errorf("read the program's code: %w", err)
	}
	name, _, _ = bytes.Cut(name, []byte{0})
	return string(bytes.TrimSuffix(name, []byte(".abi0"))), code, nil
}
