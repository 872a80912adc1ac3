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
	pages    pageSet
	fork     *fork
	lazy     func() []image.Range // as readLazy gives them; a fork fills their missing pages with zeros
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
	s := newSearch(from.Memory, l.writable)
	s.follow(from.Roots(), glancedBytes/3/snapshot.PageSize)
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

// ReadAt reads by the process's addresses. It does not use process_vm_readv, for which the kernel would duplicate each page of a fork.
func (g *Glance) ReadAt(buf []byte, addr int64) (n int, _ error) {
	for n < len(buf) {
		at := uint64(addr) + uint64(n)
		if kept, _ := g.pages.ReadAt(buf[n:], int64(at)); kept > 0 {
			n += kept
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

// CopyFork returns a copy that reads the glance, which must stay open for as long.
func (g *Glance) CopyFork() (*Copy, error) {
	l, err := g.forkLayout()
	if g.HasLostFork() {
		return nil, ErrForkGone
	} else if err != nil {
		return nil, err
	}
	c := newCopy(g.withPages(l), g.from, image.InFork)
	c.memory, c.check = g, func() error {
		if g.HasLostFork() {
			return ErrForkGone
		}
		return nil
	}
	return c, nil
}

// CopyPages returns a copy that has only the pages which were read beside the fork, or in its place. It says why.
func (g *Glance) CopyPages(why error) (*Copy, error) {
	if len(g.pages) == 0 {
		return nil, errors.New("nothing of it could be read in time")
	}
	c := newCopy(g.withPages(layout{}), Source{}, image.InFork)
	c.memory, c.Lacks, c.NeedsPause = g.pages, lacksAllBut(c.Memory.Ranges, why), true
	return c, nil
}

// CopyFrozen is CopyFork for a process that is still frozen. It reads what the fork lacks, and fails if that is much. Nothing else may use the glance yet.
func (g *Glance) CopyFrozen() (*Copy, error) {
	const mostMissing = 32 << 20
	c, err := g.CopyFork()
	if err != nil {
		return nil, err
	}
	l, err := readLayout(g.from, bestLister())
	if err != nil {
		return nil, err
	}
	missing := without(l.wanted, c.Memory.Ranges)
	if image.SizeOf(missing) > mostMissing {
		return nil, errors.New("a fork lacks much of its memory")
	}
	var reading sync.Mutex
	err = readPages(g.from, missing, l.away, func(addrs []uint64, data []byte) error {
		reading.Lock()
		defer reading.Unlock()
		for i, addr := range addrs {
			g.pages[addr] = slices.Clone(data[i*snapshot.PageSize:][:snapshot.PageSize])
		}
		return nil
	})
	g.unforked = image.Merge(slices.Concat(g.unforked, missing)) // where a fork may have zeros
	whole := newCopy(l, g.from, image.InPause)
	whole.memory, whole.check = g, c.check
	return whole, err
}

// withPages joins what was listed and read of the parent to the layout of its fork.
func (g *Glance) withPages(l layout) layout {
	read := g.pages.ranges()
	l.wanted = image.Merge(append(l.wanted, read...))
	l.mapped, l.data = image.Merge(append(l.mapped, g.parent.mapped...)), g.parent.data
	l.lacks = cmp.Or(l.lacks, g.parent.lacks)
	if missed := without(within(g.parent.wanted, g.parent.written), read); len(missed) > 0 {
		l.needsPause = true
		l.lacks = fmt.Sprintf("%.1f MiB of its shared memory were not copied, since the fleet was running", float64(image.SizeOf(missed))/(1<<20))
	}
	return l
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
