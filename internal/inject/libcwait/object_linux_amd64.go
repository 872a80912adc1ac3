package libcwait

import (
	"debug/elf"
	"errors"
	"io"
	"slices"

	"lull.example/lull/internal/inject/callsite"
)

// An object is what Install needs to know of a C library, a dynamic loader or a
// static program. Addresses are those at link time.
type object struct {
	lowest uint64 // where the start of the file is loaded
	// loaded is the function that glibc's loader calls for debuggers, before and
	// after it maps libraries. It is 0 in any other object.
	loaded      uint64
	state       uint64 // of the loader: _r_debug.r_state
	sites       []callsite.Site
	runs        [][]callsite.Site // the sites, by unbroken runs of pages: each is read and written at once
	detourBytes int
	missed      []uint64
}

func readObject(r io.ReaderAt) (*object, error) {
	file, err := elf.NewFile(r)
	if err != nil {
		return nil, err
	}
	first := slices.IndexFunc(file.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_LOAD })
	if first < 0 {
		return nil, errors.New("it has nothing to load")
	}
	o := &object{lowest: file.Progs[first].Vaddr - file.Progs[first].Off}
	if file.Section(".go.buildinfo") != nil { // Go's runtime looks at the clock after every wait
		return o, nil
	}
	if names, _ := file.DynString(elf.DT_SONAME); slices.Contains(names, "ld-linux-x86-64.so.2") {
		symbols, err := file.DynamicSymbols()
		for _, s := range symbols {
			switch s.Name {
			case "_dl_debug_state":
				o.loaded = s.Value
			case "_r_debug":
				const stateOffset = 24
				o.state = s.Value + stateOffset
			}
		}
		if o.loaded == 0 || o.state == 0 {
			return nil, errors.Join(errors.New("the loader does not export _dl_debug_state and _r_debug"), err)
		}
		return o, nil
	}
	section := file.Section(".text")
	if section == nil {
		return nil, errors.New("it has no .text section")
	}
	code, err := section.Data()
	if err != nil {
		return nil, err
	}
	data, err := callsite.ReadData(file)
	if err != nil {
		return nil, err
	}
	o.sites, o.missed = callsite.Text{Address: section.Addr, Code: code, Starts: callsite.FunctionStarts(file), Data: data}.Find(mayWait)
	for i, s := range o.sites {
		if i == 0 || s.Address/pageSize > o.sites[i-1].Address/pageSize+1 {
			o.runs = append(o.runs, nil)
		}
		o.runs[len(o.runs)-1] = append(o.runs[len(o.runs)-1], s)
		o.detourBytes += len(detour(s, 0, 0, 0))
	}
	return o, nil
}
