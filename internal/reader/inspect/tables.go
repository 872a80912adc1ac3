package inspect

import (
	"cmp"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/reader/locations"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/memory"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/step"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/reader/values"
	"lull.example/lull/internal/reader/variables"
	"lull.example/lull/internal/target"
)

// tables is all that is known of one build. It has no lock: each part is immutable, or safe for concurrent use.
type tables struct {
	exe       *memory.File
	table     *symbols.Table
	layout    *goruntime.Layout
	libraries *places.Libraries
	places    *places.Build
	locations *locations.Build
	steps     *step.Build
	variables *variables.Finder
	names     names
	shown     values.Types
	stackMaps memo.Map[uint64, *stackMap]             // see stackMapAt
	roots     *memo.Map[int, map[uint64][]image.Root] // by the number of a unit
	resolved  memo.Map[resolveKey, *Location]
	made      time.Time

	// Cache.mu guards these. Spilled has the parts of the DWARF that are in files.
	spillBegun, isSpilled bool
	spilled               [][]byte
}

const (
	wordSize = 8
	pageSize = 4096
)

func loadTables(exe *memory.File) (s *tables, err error) {
	defer recoverInto(&err)
	var images []symbols.Image
	for _, file := range exe.Modules() {
		images = append(images, symbols.Image{Data: file.Data, Owner: file, Bias: file.Bias})
	}
	table, err := symbols.Load(images...)
	if errors.Is(err, symbols.ErrNoRuntime) {
		return nil, target.ErrStripped
	} else if err != nil {
		return nil, fmt.Errorf("reading the binary's debug information: %w", err)
	}
	return newTables(exe, table)
}

// fresh returns other tables of the same DWARF, which have decoded almost nothing. They share the roots, which are slow to find.
func (s *tables) fresh() (fresh *tables, err error) {
	defer recoverInto(&err)
	table, err := s.table.Fresh()
	if err != nil {
		return nil, err
	}
	if fresh, err = newTables(s.exe, table); err == nil {
		fresh.roots = s.roots
	}
	return fresh, err
}

func newTables(exe *memory.File, table *symbols.Table) (s *tables, err error) {
	s = &tables{exe: exe, table: table, roots: new(memo.Map[int, map[uint64][]image.Root]), made: time.Now()}
	if s.layout, err = s.table.ReadLayout(); err != nil {
		return nil, fmt.Errorf("%w (%w)", &target.VersionError{Version: exe.Info.GoVersion}, err)
	}
	var builds []*debug.BuildInfo
	for _, file := range exe.Modules() {
		builds = append(builds, file.Info)
	}
	s.libraries = places.NewLibraries(s.table.Func("runtime.main").File(), builds...)
	s.places = places.NewBuild(s.table, machine.NewProgram(s.table, exe), s.libraries)
	s.locations = locations.NewBuild(s.places, exe)
	s.variables = variables.NewFinder(s.table, s.places.Machine)
	s.steps = step.NewBuild(s.places, s.layout)
	s.resolved.Limit = maxResolved
	return s, nil
}

var errPanicked = errors.New("the debug information or the memory could not be understood")

// recoverInto turns a panic into an error. Memory that makes no sense must not cost the fleet its reader.
func recoverInto(err *error) {
	if r := recover(); r != nil {
		*err = fmt.Errorf("%w: %v", errPanicked, r)
	}
}

// guard runs a reading. A failure of the memory comes before what that says, which may rest on it.
func guard(mem *memory.View, read func() error) (err error) {
	defer recoverInto(&err)
	mem.Renew()
	err = read()
	return cmp.Or(mem.Failure(), err)
}
