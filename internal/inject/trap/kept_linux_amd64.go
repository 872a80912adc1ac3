package trap

import (
	"encoding/binary"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"unsafe"

	"lull.example/lull/internal/inject/tracee"
)

// A patch lives in a private copy of its page, which MADV_DONTNEED would drop. The guard
// has a table of the memory on which it turns that advice into none. A zero span ends it.

type span struct{ Start, End uint64 }

const (
	keptSpans = 64
	keptBytes = keptSpans * 16
)

func (p *Process) keptTable() uint64 { return p.header.guard - guardAt + keptAt }

// keepPatches fills the table, at the exec stop.
func (p *Process) keepPatches(t *tracee.Tracee) error {
	mappings, err := t.Mappings()
	if err != nil {
		return err
	}
	kept := []span{{p.header.text, p.header.text + p.header.textBytes}}
	for _, m := range mappings {
		injected := m.Perms == ""
		if injected || strings.Contains(m.Perms, "x") && (m.Path == "" || m.Path == "[vdso]" || libraryName().MatchString(path.Base(m.Path))) {
			kept = append(kept, span{m.Start, m.End})
		}
	}
	if len(kept) >= keptSpans {
		return fmt.Errorf("the process has %d ranges of patched code, and the limit is %d", len(kept), keptSpans-1)
	}
	return binary.Write(io.NewOffsetWriter(t, int64(p.keptTable())), binary.LittleEndian, kept)
}

// keepPlugin adds a plugin's code to the table. If that cannot be written, neither can a trap.
func (p *Process) keepPlugin(code span) {
	if !p.use() {
		return
	}
	defer p.done()
	p.arming.Lock()
	defer p.arming.Unlock()
	var kept [keptSpans - 1]span
	hasTable := p.header.stub == p.keptTable()+keptBytes // the last release made none
	if !hasTable || p.read(bytesOf(&kept), p.keptTable()) != nil || slices.Contains(kept[:], code) {
		return
	}
	if free := slices.Index(kept[:], span{}); free >= 0 {
		_ = p.write(bytesOf(&code), p.keptTable()+uint64(free)*uint64(unsafe.Sizeof(code)))
	}
}
