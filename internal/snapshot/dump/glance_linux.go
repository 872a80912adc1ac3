package dump

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/base/budget"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
)

// A fork shares its parent's shared memory and files, so those are read while the parent stands still.
// These bound that reading, which takes about half a millisecond for each MiB.
const (
	glancedBytes     = 3 << 20
	glancedFileBytes = 512 << 10
	// surelyGlancedBytes is what even a busy host reads in time.
	surelyGlancedBytes = 256 << 10
)

// A Glance is a process as it was at one moment, though it has run on since: a fork of it, and some pages that were read then.
// One with no fork has only those pages. It is safe for concurrent use once Keep has returned.
type Glance struct {
	from     Source
	parent   layout        // of its files and shared memory only
	unforked []image.Range // what is never read from the fork
	pages    map[uint64][]byte
	fork     *fork
	lazy     func() []image.Range // as readLazy gives them; a fork fills their missing pages with zeros
	listed   func() (layout, error)
	// Asked has the pages to read at that moment, most needed first.
	Asked []uint64
	// Nearest is how many of those are the request's own, which a copy must not lack.
	Nearest int
}

// PlanGlance prepares to glance at a running process. If it is not to be forked, or its fork may not last, from.Roots must say what to read.
func PlanGlance(from Source) (*Glance, error) {
	l, err := readSome(from, bestLister(), func(l *listing, m mapping) bool { return !m.isAnonymous() && !l.isExecutable(m) })
	if err != nil {
		return nil, err
	}
	shared, fileRoom, room := without(within(l.wanted, l.changeable()), l.away), uint64(glancedFileBytes), uint64(glancedBytes)
	ranked := [][]image.Range{shortestFirst(within(shared, l.written)), first(shortestFirst(without(shared, l.written)), &fileRoom)}
	g := &Glance{from: from, parent: l, unforked: l.changeable(), pages: readAssigned(from)}
	if from.Roots != nil {
		near := nearRoots(from, l)
		ranked, g.Nearest = slices.Insert(ranked, 0, near, l.globals), int(image.SizeOf(near)/snapshot.PageSize)
	}
	isAsked := map[uint64]bool{}
	for _, r := range slices.Concat(ranked...) {
		for addr := r.Addr; addr < r.End() && room > 0; addr += snapshot.PageSize {
			if !isAsked[addr] {
				isAsked[addr], g.Asked, room = true, append(g.Asked, addr), room-snapshot.PageSize
			}
		}
	}
	return g, nil
}

// changeable returns the mappings whose files' pages may change under a fork. A private one shows each write to its file, until the process writes that page.
func (l *layout) changeable() []image.Range {
	return image.Merge(slices.Concat(l.shared, l.privateFiles))
}

// OpenFiles returns the mappings that a fork must drop, since they would keep their files locked.
func (g *Glance) OpenFiles() (files family.Unmapped, _ error) {
	if len(g.parent.openFiles) > len(files) {
		return files, fmt.Errorf("a fork would keep some of its %d mapped files open", len(g.parent.openFiles))
	}
	for i, r := range g.parent.openFiles {
		files[i] = [2]uint64{r.Addr, r.Size}
	}
	return files, nil
}

// readAssigned reads the values that `set` has made. They hardly ever change, so they are read before and after, and need no freeze.
func readAssigned(from Source) map[uint64][]byte {
	pages := map[uint64][]byte{}
	for _, r := range pagesOf(from.Assigned) {
		eachPage(r, func(addr uint64) { pages[addr] = make([]byte, snapshot.PageSize) })
	}
	for _, r := range from.Assigned { // the rest of their pages is lull's own, and does change
		eachPage(r, func(addr uint64) {
			start, end := max(r.Addr, addr), min(r.End(), addr+snapshot.PageSize)
			if page := pages[addr]; page != nil {
				if _, err := from.Memory.ReadAt(page[start-addr:end-addr], int64(start)); err != nil {
					delete(pages, addr)
				}
			}
		})
	}
	return pages
}

// nearRoots returns the pages that the roots lead to, nearest first. What it reads to find them is of no one moment, and is thrown away.
func nearRoots(from Source, l layout) []image.Range {
	scratch := &room{memory: make([]byte, glancedBytes/3)}
	for chunk := range chunksOf(len(scratch.memory)) {
		scratch.chunks = append(scratch.chunks, chunk)
	}
	s := newSearch(from, l.writable, scratch)
	s.follow(from.Roots(), scratch.size()/snapshot.PageSize)
	return s.copied
}

// CheckShared says why the glance may lack some of the shared memory that its process has written.
func (g *Glance) CheckShared() error {
	written := within(g.parent.wanted, g.parent.written)
	if image.SizeOf(written) > surelyGlancedBytes || len(within(written, g.parent.away)) > 0 {
		return errors.New("it has more shared memory than a moment's freeze can read")
	}
	return nil
}

// NeedsPages reports whether the copy would lack some of the process's own memory without the pages that are asked for.
func (g *Glance) NeedsPages() bool {
	return g.from.Roots != nil || len(without(within(g.parent.wanted, g.parent.written), g.parent.away)) > 0
}

// Keep takes the first of the pages that were asked for, and the fork unless that is zero. Close must follow.
func (g *Glance) Keep(pages [][]byte, forked proc.ID, guard Guard, life time.Duration) {
	after := readAssigned(g.from)
	maps.DeleteFunc(g.pages, func(addr uint64, before []byte) bool { return !bytes.Equal(before, after[addr]) })
	for i, page := range pages {
		if len(page) > 0 {
			g.pages[g.Asked[i]] = page
		}
	}
	if forked != (proc.ID{}) {
		parent, _ := proc.Identify(g.from.PID) // one that has ended needs no guard
		g.fork, g.lazy = keepFork(forked, parent, guard, life), sync.OnceValue(func() []image.Range { return readLazy(g.from.PID) })
		go g.lazy() // it takes 10 ms for each GiB, which the request need not wait for
		g.fork.awaitReady()
	}
	g.listed = sync.OnceValues(g.layout)
}

// Close ends the fork.
func (g *Glance) Close() {
	if g.fork != nil {
		g.fork.end()
	}
}

// HasLostFork reports whether the glance had a fork that has since ended. From then on ReadAt gives only the pages that were kept.
func (g *Glance) HasLostFork() bool {
	if g.fork == nil || g.fork.isWhole() {
		return false
	}
	g.fork.end()
	return true
}

// ReadAt reads by the process's addresses.
func (g *Glance) ReadAt(buf []byte, addr int64) (n int, _ error) {
	for n < len(buf) {
		at := uint64(addr) + uint64(n)
		if page := g.pages[at&^(snapshot.PageSize-1)]; page != nil {
			n += copy(buf[n:], page[at%snapshot.PageSize:])
			continue
		}
		private := without([]image.Range{{Addr: at, Size: uint64(len(buf) - n)}}, g.unforked)
		if g.fork == nil || g.fork.life.Err() != nil || len(private) == 0 || private[0].Addr != at {
			return n, target.ErrNotCaptured
		}
		memory, err := g.fork.memory()
		if err != nil {
			return n, err
		}
		read, err := memory.ReadAt(buf[n:][:private[0].Size], int64(at))
		if n += read; err != nil {
			return n, err
		}
	}
	return n, nil
}

// CopyGlance is Copy for a glance, which stands for the source's PID and Memory. WhyUnforked says why it has no fork, if so.
func (b *Buffer) CopyGlance(g *Glance, whyUnforked error, from Source, options Options) (*Copy, error) {
	c, err := b.copyGlance(g, whyUnforked, from, options)
	if err != nil && g.fork != nil && g.from.Roots != nil && !g.fork.isWhole() {
		unforked := *g
		unforked.fork, unforked.listed = nil, unforked.layout
		return b.copyGlance(&unforked, ErrForkGone, from, options)
	}
	return c, err
}

func (b *Buffer) copyGlance(g *Glance, whyUnforked error, from Source, options Options) (*Copy, error) {
	from.Memory, from.Assigned, from.isBesideServices = g, nil, true
	l, err := g.listed()
	if err != nil {
		return nil, err
	}
	if g.fork == nil {
		l.needsPause = true
		l.lacks = fmt.Sprintf("only the %.1f MiB that matter most to its request were copied, since %v", float64(image.SizeOf(l.wanted))/(1<<20), whyUnforked)
	}
	c, err := b.copyOf(from, l, options)
	if g.fork != nil && !g.fork.isWhole() { // whatever it gave meanwhile may be wrong
		if c != nil {
			c.Close()
		}
		return nil, ErrForkGone
	}
	return c, err
}

// layout joins what the fork has to what was listed and read of its parent.
func (g *Glance) layout() (l layout, err error) {
	if g.fork != nil {
		l, err = g.forkLayout()
		if err != nil {
			return l, err
		}
	}
	var read []image.Range
	for _, addr := range slices.Sorted(maps.Keys(g.pages)) {
		read = add(read, pageAt(addr))
	}
	l.wanted = image.Merge(append(l.wanted, read...))
	if len(l.wanted) == 0 {
		return l, errors.New("nothing of it could be read in time")
	}
	l.external = within(l.wanted, image.Merge(append(l.external, g.parent.external...)))
	l.mapped, l.globals, l.data = image.Merge(append(l.mapped, g.parent.mapped...)), slices.Clip(g.parent.globals), g.parent.data
	l.away = l.wanted // process_vm_readv would make the kernel duplicate each page of a fork
	l.lacks = cmp.Or(l.lacks, g.parent.lacks)
	if missed := without(within(g.parent.wanted, g.parent.written), read); len(missed) > 0 {
		l.needsPause = true
		l.lacks = fmt.Sprintf("%.1f MiB of its shared memory were not copied, since the fleet was running", float64(image.SizeOf(missed))/(1<<20))
	}
	return l, nil
}

func (g *Glance) forkLayout() (layout, error) {
	_, err := g.fork.memory()
	if err != nil {
		return layout{}, err
	}
	var anonymous []mapping
	l, err := readSome(Source{PID: g.fork.id.Pid, Memory: g}, bestLister(), func(_ *listing, m mapping) bool {
		if m.isAnonymous() && m.readable {
			anonymous = append(anonymous, m)
		}
		return !m.shared
	})
	if err != nil {
		return layout{}, err
	}
	empty := slices.DeleteFunc(anonymous, func(m mapping) bool { return len(within([]image.Range{m.Range}, l.wanted)) > 0 })
	l.zero = without(without(l.zero, g.lazy()), g.maybeWiped(empty))
	l.wanted = without(l.wanted, within(l.external, l.privateFiles))
	// A fork's page tables lack the pages of libraries that were only read.
	l.wanted = append(l.wanted, without(g.parent.external, g.parent.changeable())...)
	return l, nil
}

// maybeWiped returns those of a fork's empty mappings that are not known to be empty in its parent, which may have asked for MADV_WIPEONFORK.
func (g *Glance) maybeWiped(empty []mapping) (wiped []image.Range) {
	pagemap, openErr := os.Open(proc.Path(g.from.PID, "pagemap"))
	if openErr == nil {
		defer pagemap.Close()
	}
	limit := budget.New(listingSteps, listingBytes)
	for _, m := range empty {
		isEmpty := openErr == nil
		if isEmpty {
			end, err := bestLister()(pagemap, m, &limit, func(pages run) { isEmpty = isEmpty && pages.areZeros(m) })
			isEmpty = isEmpty && err == nil && end > m.Addr
		}
		if !isEmpty {
			wiped = append(wiped, m.Range)
		}
	}
	return image.Merge(wiped)
}
