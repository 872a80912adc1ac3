package interp

import (
	"debug/elf"
	"io"
	"slices"

	"lull.example/lull/internal/target"
)

// Structures are the only ones whose layout the interpreter is given, so that it does the same with an Outline as with the whole build.
var Structures = []string{
	"runtime.g", "runtime.m", "runtime.p", "runtime.gobuf", "runtime.stack", "runtime._panic", "runtime.pollDesc", "runtime.timer", "runtime.timers",
	"runtime.LullG", "runtime.LullInbound", "sync.Pool", "internal/abi.Type", "internal/cpu.X86", pollFD, netFD, "os.file", "net.TCPAddr",
	"crypto/tls.Conn", "net/http.Request", "net/url.URL",
}

// Outline returns that of the executable. It takes the names of a structure's fields.
func (p *Program) Outline(fieldsOf func(structure string) []string) target.Outline {
	outline := target.Outline{Symbols: p.modules[0].outlined, Offsets: map[string]map[string]uint64{}}
	for _, structure := range Structures {
		outline.Offsets[structure] = map[string]uint64{}
		for _, field := range append(fieldsOf(structure), "") {
			if offset, ok := p.layout(structure, field); ok {
				outline.Offsets[structure][field] = offset
			}
		}
	}
	return outline
}

// OpenOutline returns a program that can run a Copy, as far as the first use of a plugin.
func OpenOutline(o target.Outline, executable io.ReaderAt) (*Program, error) {
	m, err := openModule(executable, func(_ *elf.File, visit func([]byte, elf.Sym64)) error {
		for _, s := range o.Symbols {
			symbol := elf.Sym64{Value: s.Addr, Size: s.Size}
			if s.IsFunction {
				symbol.Info = elf.ST_INFO(elf.STB_GLOBAL, elf.STT_FUNC)
			}
			visit([]byte(s.Name), symbol)
		}
		return nil
	})
	return &Program{modules: []*module{m}, layout: func(structure, field string) (uint64, bool) {
		offset, ok := o.Offsets[structure][field]
		return offset, ok
	}}, err
}

// onlyStructures limits a layout to those.
func onlyStructures(layout Layout) Layout {
	return func(structure, field string) (uint64, bool) {
		if !slices.Contains(Structures, structure) {
			return 0, false
		}
		return layout(structure, field)
	}
}

// IsConstant reports whether no process can have changed an address of the executable's file.
func (p *Program) IsConstant(addr uint64) bool {
	return slices.ContainsFunc(p.modules[0].file.Progs, func(s *elf.Prog) bool {
		return s.Type == elf.PT_LOAD && s.Flags&elf.PF_W == 0 && addr-s.Vaddr < s.Filesz
	})
}
