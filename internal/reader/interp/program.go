package interp

import (
	"bytes"
	"cmp"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// A Layout finds a field's offset in one of the build's structs, or with no field the struct's size.
type Layout func(structure, field string) (uint64, bool)

// A Program is the code of one build. It is safe for concurrent use.
type Program struct {
	modules []*module // the executable, then its plugins
	layout  Layout
	sought  memo.Map[string, map[string]uint64] // see Symbols
}

// A module is an executable or a plugin. Its addresses are those of its file.
type module struct {
	file       *elf.File
	start, end uint64 // of all that is loaded
	text       *elf.Prog
	symbols    map[string]uint64 // those in landmarks
	hooks      map[uint64]hook
	copyHooks  map[uint64]copyHook
	outlined   []target.OutlinedSymbol // those that a Copy has a use for
	// presets and relocations are in order of address.
	presets     func() []preset
	relocations func() []elf.Rela64

	blocks blockCache
}

// landmarks are the symbols whose addresses are kept.
var landmarks = []string{exitSymbol, "runtime.sigpanic", "runtime.getitab", "runtime.text", "runtime.types", "runtime.etypes",
	"runtime.schedule", "runtime.execute", "runtime.(*timers).check", "runtime.allgs", "runtime.gcphase", "runtime.zerobase", "runtime.goroutineReady", token.SeriesSymbol}

const exitSymbol = "runtime.goexit.abi0"

// Open reads the symbols of an executable and of its plugins.
func Open(layout Layout, files ...io.ReaderAt) (*Program, error) {
	p := &Program{layout: onlyStructures(layout)}
	for _, file := range files {
		m, err := openModule(file, eachSymbol)
		if err != nil {
			return nil, fmt.Errorf("the build's code cannot be run: %w", err)
		}
		p.modules = append(p.modules, m)
	}
	return p, nil
}

// Modules counts the executable and its plugins.
func (p *Program) Modules() int { return len(p.modules) }

// Landmark returns the address in its file of a module's runtime.text, runtime.types, runtime.etypes, runtime.getitab or token.SeriesSymbol, or else zero.
func (p *Program) Landmark(module int, name string) uint64 { return p.modules[module].symbols[name] }

// Symbols returns the addresses in its file of the executable's symbols whose names start alike.
func (p *Program) Symbols(prefix string) map[string]uint64 {
	return p.sought.Get(prefix, func() map[string]uint64 {
		found, start := map[string]uint64{}, []byte(prefix)
		_ = eachSymbol(p.modules[0].file, func(name []byte, symbol elf.Sym64) { // Open has read them once
			if bytes.HasPrefix(name, start) {
				found[string(name)] = symbol.Value
			}
		})
		return found
	})
}

func openModule(file io.ReaderAt, eachSymbol func(*elf.File, func(name []byte, symbol elf.Sym64)) error) (*module, error) {
	headers, err := elf.NewFile(file)
	if err != nil {
		return nil, err
	}
	m := &module{file: headers, start: ^uint64(0), symbols: map[string]uint64{}, hooks: map[uint64]hook{}, copyHooks: map[uint64]copyHook{}}
	var presets []preset
	err = eachSymbol(headers, func(name []byte, symbol elf.Sym64) {
		isUsed, isFunction := slices.Contains(landmarks, string(name)), elf.ST_TYPE(symbol.Info) == elf.STT_FUNC
		if isUsed {
			m.symbols[string(name)] = symbol.Value
		}
		if isFunction {
			found := hookFor(name)
			if found != nil {
				m.hooks[symbol.Value] = found
			}
			if onward := copyHookFor(name, found); onward != nil {
				m.copyHooks[symbol.Value], isUsed = onward, true
			}
		} else if found, ok := presetFor(name); ok {
			found.addr, found.size = symbol.Value, symbol.Size
			presets, isUsed = append(presets, found), isUsed || !found.onlyInCalls
		}
		if isUsed {
			m.outlined = append(m.outlined, target.OutlinedSymbol{Name: string(name), Addr: symbol.Value, Size: symbol.Size, IsFunction: isFunction})
		}
	})
	if err != nil {
		return nil, err
	}
	for _, segment := range headers.Progs {
		if segment.Type != elf.PT_LOAD {
			continue
		}
		m.start, m.end = min(m.start, segment.Vaddr), max(m.end, segment.Vaddr+segment.Memsz)
		if segment.Flags&elf.PF_X != 0 && m.symbols["runtime.text"]-segment.Vaddr < segment.Filesz {
			m.text = segment
		}
	}
	if m.text == nil {
		return nil, errors.New("it has no Go code")
	}
	m.hooks[m.symbols[exitSymbol]+1] = exit
	m.relocations = sync.OnceValue(m.readRelocations)
	m.presets = sync.OnceValue(func() []preset { return m.completePresets(presets) })
	return m, nil
}

// eachSymbol allocates nothing for a symbol, as elf.File.Symbols does: a large program has 300,000, and few are wanted.
func eachSymbol(file *elf.File, visit func(name []byte, symbol elf.Sym64)) error {
	table := file.SectionByType(elf.SHT_SYMTAB)
	if table == nil || int(table.Link) >= len(file.Sections) {
		return errors.New("it has no symbol table: link it without -s")
	}
	entries, errEntries := table.Data()
	names, errNames := file.Sections[table.Link].Data()
	if err := errors.Join(errEntries, errNames); err != nil {
		return err
	}
	for le := binary.LittleEndian; len(entries) >= elf.Sym64Size; entries = entries[elf.Sym64Size:] {
		symbol := elf.Sym64{Info: entries[4], Value: le.Uint64(entries[8:]), Size: le.Uint64(entries[16:])}
		if name, _, _ := bytes.Cut(names[min(int(le.Uint32(entries)), len(names)):], []byte{0}); symbol.Value != 0 {
			visit(name, symbol)
		}
	}
	return nil
}

// readRelocations returns those of initialised variables.
func (m *module) readRelocations() (list []elf.Rela64) {
	const entryBytes = 3 * wordSize
	variables := m.file.Section(".data")
	for _, section := range m.file.Sections {
		if section.Type != elf.SHT_RELA || variables == nil { //nolint:misspell // it is ELF's name
			continue
		}
		data, _ := section.Data()
		for le := binary.LittleEndian; len(data) >= entryBytes; data = data[entryBytes:] {
			if addr := le.Uint64(data); addr-variables.Addr < variables.Size {
				list = append(list, elf.Rela64{Off: addr, Info: le.Uint64(data[wordSize:]), Addend: int64(le.Uint64(data[2*wordSize:]))})
			}
		}
	}
	slices.SortFunc(list, func(a, b elf.Rela64) int { return cmp.Compare(a.Off, b.Off) })
	return list
}

// readInitial reads a variable as it is when a process starts. It reports false if only the loader can tell.
func (m *module) readInitial(buf []byte, addr, bias uint64) bool {
	i := slices.IndexFunc(m.file.Progs, func(s *elf.Prog) bool { return s.Type == elf.PT_LOAD && addr-s.Vaddr < s.Memsz })
	if i < 0 || m.file.Section(".relr.dyn") != nil {
		return false
	}
	segment, offset := m.file.Progs[i], addr-m.file.Progs[i].Vaddr
	if clear(buf); offset < segment.Filesz {
		if _, err := segment.ReadAt(buf[:min(uint64(len(buf)), segment.Filesz-offset)], int64(offset)); err != nil {
			return false
		}
	}
	list := m.relocations()
	first, _ := slices.BinarySearchFunc(list, addr, func(r elf.Rela64, addr uint64) int { return cmp.Compare(r.Off, addr) })
	for _, r := range list[first:] {
		if r.Off+wordSize > addr+uint64(len(buf)) {
			break
		}
		if elf.R_X86_64(elf.R_TYPE64(r.Info)) != elf.R_X86_64_RELATIVE {
			return false
		}
		binary.LittleEndian.PutUint64(buf[r.Off-addr:], uint64(r.Addend)+bias)
	}
	return true
}

func (m *module) isCode(addr uint64) bool { return addr-m.text.Vaddr < m.text.Filesz }
