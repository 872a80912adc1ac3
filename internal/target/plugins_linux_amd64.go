package target

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"weak"

	"lull.example/lull/internal/inject/tracee"
	"lull.example/lull/internal/inject/trap/cond"
)

// A loadout is the plugins that a process has at one time. It does not change.
type loadout struct {
	*bundle
	biases []uint64
	sizes  []uint64 // of their memory
}

// A bundle's file has no name, and goes when the last process that needs it has.
type bundle struct {
	id   BuildID
	file *os.File
}

var bundles = struct {
	sync.Mutex
	byParts map[string]weak.Pointer[bundle]
}{byParts: map[string]weak.Pointer[bundle]{}}

// FindPlugins looks for the Go plugins that the process has loaded, and reports whether it has
// a new build because of them. Their bundle takes room in a folder. The error is about the first
// that cannot be read, which hides those after it too. Calls must not overlap.
func (p *Local) FindPlugins(folder string) (changed bool, err error) {
	exe, err := p.openExecutable()
	if err != nil {
		return false, err
	}
	files, key, found := []*os.File{exe}, string(p.program.id), &loadout{}
	defer func() {
		for _, file := range files {
			file.Close()
		}
	}()
	var unreadable error
	for path, bias := range p.sharedObjects {
		file, err := p.openMapped(path, bias)
		if errors.Is(err, ErrNotGo) {
			continue
		}
		var plugin program
		if err == nil {
			files = append(files, file)
			plugin, err = programs.OfFile(file, readProgram)
		}
		if err == nil && len(found.biases) == MaxPlugins {
			err = fmt.Errorf("the limit is %d plugins", MaxPlugins)
		}
		if err == nil && len(found.biases) >= len(p.Identity().Plugins) {
			err = p.Traps.AddPlugin(file, bias)
		}
		if err != nil {
			unreadable = fmt.Errorf("plugin %s cannot be read: %w", path, err)
			break
		}
		key, found.biases, found.sizes = key+string(plugin.id), append(found.biases, bias), append(found.sizes, plugin.end)
	}
	if len(found.biases) == len(p.Identity().Plugins) {
		return false, unreadable
	}
	if found.bundle, err = bundleOf(key, files[:1+len(found.biases)], folder); err != nil {
		return false, fmt.Errorf("its plugins cannot be read: %w", err)
	}
	p.plugins.Store(found)
	return true, unreadable
}

func bundleOf(key string, files []*os.File, folder string) (_ *bundle, err error) {
	bundles.Lock()
	defer bundles.Unlock()
	if known := bundles.byParts[key].Value(); known != nil {
		return known, nil
	}
	b := &bundle{}
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return nil, err
	}
	if b.file, err = os.CreateTemp(folder, "bundle"); err != nil {
		return nil, err
	}
	if err = errors.Join(os.Remove(b.file.Name()), writeBundle(b.file, files)); err == nil {
		b.id, err = Identify(b.file)
	}
	if err != nil {
		b.file.Close()
		return nil, err
	}
	bundles.byParts[key] = weak.Make(b)
	return b, nil
}

// sharedObjects yields the path and the bias of each, from the dynamic linker's list. Go's runtime numbers plugins in that order.
func (p *Local) sharedObjects(yield func(path string, bias uint64) bool) {
	const entrySize, listAt, nameAt, nextAt, most = 16, 8, 8, 24, 4096
	word := func(addr uint64) uint64 {
		var data [8]byte
		_, _ = p.ReadAt(data[:], int64(addr)) // zero ends each search
		return binary.LittleEndian.Uint64(data[:])
	}
	entry := p.program.dynamic + p.Bias()
	for n := 0; n < most && p.program.dynamic != 0 && word(entry) != uint64(elf.DT_DEBUG) && word(entry) != uint64(elf.DT_NULL); n++ {
		entry += entrySize
	}
	if p.program.dynamic == 0 || word(entry) != uint64(elf.DT_DEBUG) {
		return
	}
	for n, object := 0, word(word(entry+8)+listAt); object != 0 && n < most; n, object = n+1, word(object+nextAt) {
		name := make([]byte, 4096)
		_, _ = p.ReadAt(name, int64(word(object+nameAt))) // it may end before that
		if name, _, _ = bytes.Cut(name, []byte{0}); bytes.HasPrefix(name, []byte("/")) && !yield(string(name), word(object)) {
			return
		}
	}
}

// openMapped opens the Go plugin that lies at an address, unless its file has changed since.
func (p *Local) openMapped(path string, bias uint64) (*os.File, error) {
	loaded, stored := make([]byte, 4096), make([]byte, 4096)
	if _, err := p.ReadAt(loaded, int64(bias)); err != nil || !bytes.Contains(loaded, []byte("\x04\x00\x00\x00Go\x00\x00")) {
		return nil, ErrNotGo // it has no note of a Go build id
	}
	mapping, _ := tracee.MappingAt(p.pid, bias) // an empty one has no file
	file, err := mapping.Open(p.pid)
	if err != nil { // a copy may have taken its place, but that path is only the process's word
		var found hostFile
		s := surroundingsOf(p.pid)
		if file, found = s.open(place{s.root, path}); file != nil && !found.userMayRead {
			file.Close()
			return nil, errors.New("the service's user may not read its file")
		}
	}
	if file != nil {
		if _, err := file.ReadAt(stored, 0); err == nil && bytes.Equal(loaded, stored) {
			return file, nil
		}
		file.Close()
	}
	return nil, errors.New("its file has been replaced or removed")
}

// ToProcess converts an address of the build's file.
func (p *Local) ToProcess(addr uint64) uint64 {
	return cond.Locate(addr, p.Bias(), p.Identity().Plugins)
}

// ToFile undoes ToProcess.
func (p *Local) ToFile(addr uint64) uint64 {
	if loaded := p.plugins.Load(); loaded != nil {
		for i, bias := range loaded.biases {
			if addr-bias < loaded.sizes[i] {
				return addr - bias + uint64(i+1)*cond.PluginStride
			}
		}
	}
	return addr - p.Bias()
}
