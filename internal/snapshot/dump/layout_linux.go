package dump

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"sync"

	"lull.example/lull/internal/base/budget"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/image"
)

const (
	// fileBytes bounds what is taken of files on the chance that it matters: pages that the process
	// has only read, as bbolt does, and pages that it may have written but the kernel has put away.
	fileBytes = 16 << 20
	// A listing may read the entries of about a terabyte, and note a million ranges.
	listingSteps, listingBytes, rangeBytes = 1 << 25, 1 << 24, 16
)

// A layout says what is where in a process. Each list is in order.
type layout struct {
	mapped, zero []image.Range
	// wanted has what the process has written, and some of the files that it has read.
	wanted []image.Range
	// external is the part of that which lies in files or shared memory, and away is the part that is not in the page tables.
	external, away []image.Range
	// shared has the mappings that a fork would share. written has those of them that the process may have written, and the pages of privateFiles that it has.
	shared, written []image.Range
	// openFiles has the mappings that keep a file open, but for those of programs. privateFiles is the part that is private memory.
	openFiles, privateFiles []image.Range
	// writable has the private mappings that are.
	writable []image.Range
	// globals are the executable's variables, and the values that `set` has made.
	globals []image.Range
	// data has those too, and the variables of plugins and libraries.
	data []image.Range
	// lacks says if some memory that the process may have written could not be listed.
	lacks      string
	needsPause bool // as in an image.Image
}

// A listing is the making of a layout.
type listing struct {
	layout
	Source
	pagemap    *os.File
	list       lister
	limit      budget.Budget
	executable string
	programs   map[fileID]bool // the files that have code
	media      func() map[string]medium

	dataEnd  uint64 // of the last program's file, which its variables with no first value follow
	fileRoom uint64
	putAway  []image.Range // of files on a disk, which get what is left of fileRoom
}

// readLayout wants no page that the process has never touched, since reading one would charge it to the process.
func readLayout(from Source, list lister) (layout, error) {
	return readSome(from, list, func(*listing, mapping) bool { return true })
}

// readSome lists the pages of only some mappings.
func readSome(from Source, list lister, isListed func(*listing, mapping) bool) (layout, error) {
	pid := from.PID
	mappings, err := readMappings(pid)
	if err != nil {
		return layout{}, err
	}
	l := listing{
		Source: from, list: list, limit: budget.New(listingSteps, listingBytes), programs: map[fileID]bool{}, fileRoom: fileBytes,
		media: sync.OnceValue(func() map[string]medium { return readMedia(pid) }),
	}
	if l.pagemap, err = os.Open(proc.Path(pid, "pagemap")); err != nil {
		return layout{}, err
	}
	defer l.pagemap.Close()
	l.executable, _ = os.Readlink(proc.Path(pid, "exe")) // with none, its pages count as any file's
	for _, m := range mappings {
		l.survey(m)
	}
	for _, m := range mappings {
		if !l.keepsFileOpen(m) {
			continue
		}
		l.openFiles = add(l.openFiles, m.Range)
		if !m.shared && m.isMemory() {
			l.privateFiles = add(l.privateFiles, m.Range)
		}
	}
	// The smallest come first, so that a large one cannot use up what they need.
	slices.SortStableFunc(mappings, func(a, b mapping) int { return cmp.Compare(a.Size, b.Size) })
	for _, m := range mappings {
		if !isListed(&l, m) {
			continue
		}
		if err := l.addMapping(m); err != nil {
			return layout{}, err
		}
	}
	assigned := within(pagesOf(from.Assigned), l.mapped)
	l.wanted, l.globals, l.data = append(l.wanted, assigned...), append(l.globals, assigned...), append(l.data, assigned...)
	l.addExternal(first(l.putAway, &l.fileRoom), true)
	for _, ranges := range []*[]image.Range{&l.zero, &l.wanted, &l.external, &l.away, &l.data, &l.written} {
		*ranges = image.Merge(*ranges)
	}
	return l.layout, nil
}

// survey takes the mappings in the order of their addresses.
func (l *listing) survey(m mapping) {
	l.mapped = add(l.mapped, m.Range)
	if m.shared {
		l.shared = add(l.shared, m.Range)
	} else if m.writable && m.isMemory() {
		l.writable = add(l.writable, m.Range)
	}
	if m.code && !m.shared && !m.isAnonymous() {
		l.programs[m.file] = true
	}
	followsData := m.isAnonymous() && len(l.globals) == 1 && l.globals[0].End() == m.Addr
	if m.writable && !m.shared && (l.isExecutable(m) || followsData) {
		l.globals = append(l.globals, m.Range)
	}
	if m.writable && !m.shared && (l.programs[m.file] || m.isAnonymous() && l.dataEnd == m.Addr) {
		l.data = append(l.data, m.Range)
		if !m.isAnonymous() {
			l.dataEnd = m.End()
		}
	}
}

// keepsFileOpen reports whether the process could notice that a fork has a mapping: by a lock, a seal, or a device or a ring that stays in use.
func (l *listing) keepsFileOpen(m mapping) bool {
	return m.file != fileID{} && !l.programs[m.file] && !m.isLulls() && !m.begins("/dev/zero", "[anon_shmem:")
}

func (l *listing) isExecutable(m mapping) bool { return !m.isAnonymous() && m.name == l.executable }

func (l *listing) addMapping(m mapping) error {
	switch {
	case !m.isMemory(), l.isExecutable(m) && m.code && !m.writable: // the build has the code, and without the traps
		return nil
	case l.isExecutable(m) && m.writable && !m.shared: // the variables that still have their first values too
		l.wanted = append(l.wanted, m.Range)
		return nil
	}
	var listed, inFile []image.Range
	wantedBefore := len(l.wanted)
	end, err := l.list(l.pagemap, m, &l.limit, func(pages run) {
		r := image.Range{Addr: pages.start, Size: pages.end - pages.start}
		l.limit.Hold(rangeBytes) // the lister stops at its next read
		listed = add(listed, r)
		switch s := pages.state; {
		case s&guard != 0:
		case pages.areZeros(m):
			l.zero = append(l.zero, r)
		case s&present == 0:
			l.wanted, l.away = append(l.wanted, r), append(l.away, r)
		case s&ofFile == 0:
			l.wanted = append(l.wanted, r)
		default:
			inFile = add(inFile, r)
		}
	})
	if err != nil {
		return err
	}
	if !m.shared && l.keepsFileOpen(m) {
		l.written = append(l.written, l.wanted[wantedBefore:]...)
	}
	if end < m.End() && m.writable {
		l.lacks = fmt.Sprintf("a part of its mapping of %d MiB at %#x was left out, since listing its pages would take too long", m.Size>>20, m.Addr)
	}
	unlisted := without([]image.Range{{Addr: m.Addr, Size: end - m.Addr}}, listed)
	switch {
	case !m.isAnonymous():
		l.addFile(m, inFile, unlisted)
	case m.readable && len(unlisted) > 0 && l.fillsWithZeros(unlisted[0].Addr):
		l.zero = append(l.zero, unlisted...)
	}
	return nil
}

// fillsWithZeros reads one missing page of an anonymous mapping, which fails if a userfaultfd supplies such pages.
// Otherwise it maps the kernel's page of zeros. smaps would tell too, but the kernel visits every page to write that.
func (l *listing) fillsWithZeros(addr uint64) bool {
	_, err := l.Memory.ReadAt(make([]byte, 1), int64(addr))
	return err == nil
}

// addFile chooses among the pages that a mapping has straight from its file.
func (l *listing) addFile(m mapping, present, absent []image.Range) {
	mayBeWritten := m.shared && (m.writable || m.isNameless()) // the page tables do not say who wrote a shared page
	isLibraryData := !m.shared && m.writable && l.programs[m.file]
	switch {
	case l.isExecutable(m), m.code && !m.shared: // no variable is there
		return
	case mayBeWritten:
		l.written = append(l.written, m.Range)
		l.addExternal(present, false)
	default:
		l.addExternal(first(present, &l.fileRoom), false)
	}
	if len(absent) == 0 || !mayBeWritten && !isLibraryData {
		return
	}
	switch m.medium(l.media) {
	case inMemory:
		l.addExternal(within(absent, m.stored(l.PID, &l.limit)), true)
	case onDisk:
		l.putAway = append(l.putAway, within(absent, m.stored(l.PID, &l.limit))...)
	case elsewhere:
	}
}

func (l *listing) addExternal(pages []image.Range, areAway bool) {
	l.wanted, l.external = append(l.wanted, pages...), append(l.external, pages...)
	if areAway {
		l.away = append(l.away, pages...)
	}
}
