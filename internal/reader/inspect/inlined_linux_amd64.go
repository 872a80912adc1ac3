package inspect

import (
	"debug/dwarf"
	"slices"

	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/reader/debuginfo"
)

// Only a breakpoint needs to find inlined calls, and only a few. So those of Go code are
// decoded when they are asked for, and Delve's tables have just those of C.

// inlinedCallsTo returns where each inlined copy of a function begins.
func (s *symbols) inlinedCallsTo(fn *proc.Function) (pcs []uint64) {
	for _, call := range fn.InlinedCalls {
		pcs = append(pcs, call.LowPC)
	}
	abstract := s.originOf(instanceOf(fn))
	for _, call := range s.inlined {
		if call.Callee == abstract {
			if pc, _, ok := s.decodeCall(call); ok {
				pcs = append(pcs, pc)
			}
		}
	}
	return pcs
}

// originOf returns the entry to which the inlined copies of a function refer.
func (s *symbols) originOf(instance dwarf.Offset) dwarf.Offset {
	if origin, ok := s.entryAt(instance).Val(dwarf.AttrAbstractOrigin).(dwarf.Offset); ok {
		return origin
	}
	return instance
}

// lacksCopies reports whether the sites' function is inlined somewhere that has none of them.
func (s *symbols) lacksCopies(sites []site) bool {
	copies, origins := map[dwarf.Offset]bool{}, map[dwarf.Offset]bool{}
	for _, at := range sites {
		copies[instanceOf(at.frame.Call.Fn)] = true
		for _, fn := range s.info.LookupFunc()[at.frame.Call.Fn.Name] {
			if s.moduleOf(fn) == s {
				origins[s.originOf(instanceOf(fn))] = true
			}
		}
	}
	return slices.ContainsFunc(s.inlined, func(call debuginfo.InlinedCall) bool { return origins[call.Callee] && !copies[call.Entry] })
}

// inlinedCallsOn returns where the calls begin that are written on a line and inlined.
func (s *symbols) inlinedCallsOn(file string, line int) []uint64 {
	pcs := slices.Clone(inlinedCallLines(s.info)[fileLine{file, line}])
	for _, call := range s.inlined {
		if int(call.Line) == line {
			if pc, in, ok := s.decodeCall(call); ok && in == file {
				pcs = append(pcs, pc)
			}
		}
	}
	return pcs
}

// decodeCall returns where a call begins and the file that it is written in, unless
// none of its code is left.
func (s *symbols) decodeCall(call debuginfo.InlinedCall) (pc uint64, file string, ok bool) {
	entry := s.entryAt(call.Entry)
	ranges, _ := dwarfOfImage(s.image).Ranges(entry)
	index, ok := entry.Val(dwarf.AttrCallFile).(int64)
	if !ok || len(ranges) == 0 {
		return 0, "", false
	}
	file, err := unitFilePath(unitAt(s.image, call.Entry), int(index), entry)
	return ranges[0][0] + s.exe.bias, file, err == nil
}

// entryAt returns an entry with no attributes if there is none at offset.
func (s *symbols) entryAt(offset dwarf.Offset) *dwarf.Entry {
	reader := dwarfOfImage(s.image).Reader()
	reader.Seek(offset)
	if entry, err := reader.Next(); err == nil && entry != nil {
		return entry
	}
	return &dwarf.Entry{}
}
