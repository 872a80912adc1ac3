package inspect

import (
	"bytes"
	"cmp"
	"debug/elf"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/base/must"
)

func loadFile(path string) (*symbols, error) {
	file := must.Get(os.Open(path))
	return loadSymbols(must.Get(readExecutable(file)))
}

// TestSymbolsMatchDelves checks the quick way of loading against Delve's own.
func TestSymbolsMatchDelves(t *testing.T) {
	t.Parallel()
	paths := []string{*benchProgram}
	if *benchProgram == "" {
		paths = []string{buildSubject(t, optimised), buildSubject(t, pie)}
	}
	for _, path := range paths {
		s := must.Get(loadFile(path))
		delve := proc.NewBinaryInfo("linux", runtime.GOARCH, true)
		must.Succeed(t, delve.LoadBinaryInfo(path, s.exe.entry, nil))
		must.Succeed(t, delve.Close())
		same := func(what string, got, want any) {
			t.Helper()
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("%s: got %.300s, want %.300s", what, fmt.Sprint(got), fmt.Sprint(want))
			}
		}
		for _, table := range []string{"Sources", "PackageMap", "types", "consts", "frameEntries", "regabi"} {
			same(table, exposed(field(s.info, table)).Interface(), exposed(field(delve, table)).Interface())
		}
		for _, table := range []string{"StaticBase", "runtimeTypeToDIE", "loclist2", "loclist5", "debugAddr"} {
			same(table, exposed(field(s.info.Images[0], table)).Interface(), exposed(field(delve.Images[0], table)).Interface())
		}
		same("globals", globalsOf(s.info, ""), globalsOf(delve, ""))
		same("the list of goroutines", s.layout.allGs, must.Get(delve.Images[0].DwarfReader().AddrFor("runtime.allgs", s.exe.bias, wordSize)))

		// One in so many gets the searches that are slow if they are made for all.
		const sample = 16
		ours, theirs := functionsByEntry(s.info), functionsByEntry(delve)
		same("functions", len(ours), len(theirs))
		for i, fn := range ours {
			describe := func(fn *proc.Function) []any {
				return []any{fn.Name, fn.Entry, fn.End, fn.Trampoline, instanceOf(fn), fn.CompilationUnitName(), isOptimised(fn)}
			}
			same("a function", describe(fn), describe(theirs[i]))
			if found := s.info.LookupFunc()[fn.Name]; !slices.Contains(found, fn) || len(found) != len(delve.LookupFunc()[fn.Name]) {
				t.Fatalf("%s is looked up as %v", fn.Name, found)
			}
			if len(theirs[i].InlinedCalls) > 0 || i%sample == 0 {
				var want []uint64
				for _, call := range theirs[i].InlinedCalls {
					want = append(want, call.LowPC)
				}
				same("calls to "+fn.Name, s.inlinedCallsTo(fn), want)
			}
			if i%sample == 0 && fn.Entry != 0 && !fn.Trampoline {
				s.findLines(fn)
				lines := func(info *proc.BinaryInfo, fn *proc.Function) []any {
					file, line, _ := info.PCToLine((fn.Entry + fn.End) / 2)
					return []any{file, line, fn.PrologueEndPC()}
				}
				same("lines of "+fn.Name, lines(s.info, fn), lines(delve, theirs[i]))
			}
		}
		calls := inlinedCallLines(delve)
		for i, at := range slices.SortedFunc(maps.Keys(calls), func(a, b fileLine) int { return cmp.Compare(calls[a][0], calls[b][0]) }) {
			if i%sample == 0 {
				same(fmt.Sprint("calls on ", at), s.inlinedCallsOn(at.file, at.line), calls[at])
			}
		}
		// Otherwise Go writes something new, and Delve has had to decode whole units.
		if *benchProgram == "" {
			same("lines with calls that Delve decoded", len(inlinedCallLines(s.info)), 0)
		}
	}
}

func functionsByEntry(info *proc.BinaryInfo) (all []*proc.Function) {
	for i := range info.Functions {
		all = append(all, &info.Functions[i])
	}
	slices.SortFunc(all, func(a, b *proc.Function) int { return cmp.Compare(instanceOf(a), instanceOf(b)) })
	return all
}

func TestDamagedSymbolsAreRefused(t *testing.T) {
	t.Parallel()
	original := must.Get(os.ReadFile(buildSubject(t, optimised)))
	info := must.Get(elf.NewFile(bytes.NewReader(original))).Section(".debug_info")
	const sizeAt = 8 // in the header of a compressed section
	for name, at := range map[string]uint64{"size": sizeAt, "data": info.FileSize / 2} {
		damaged, path := slices.Clone(original), filepath.Join(t.TempDir(), name)
		copy(damaged[info.Offset+at:], "\x7f\x7f\x7f\x7f\x7f\x7f")
		must.Succeed(t, os.WriteFile(path, damaged, 0o600))
		_, err := loadFile(path)
		wantError(t, err, "debug information", ".debug_info")
	}
}
