package dump

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/target"
)

var seeds = flag.Int("seeds", 40, "how many processes TestRandomMappingsAgreeWithTheKernel makes")

// startMappings returns a stopped child that has made random mappings.
func startMappings(t *testing.T, seed int) (source Source, mappings []made) {
	folder := t.TempDir()
	if seed%3 == 0 {
		folder = must.Get(os.MkdirTemp("/dev/shm", "mappings"))
		t.Cleanup(func() { must.Succeed(t, os.RemoveAll(folder)) })
	}
	child := exec.Command(os.Args[0])
	child.Env, child.Stderr = append(os.Environ(), fmt.Sprint(seedVariable, "=", seed), folderVariable+"="+folder), os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL} // the kernel wakes a stopped process when its group is orphaned
	if os.Geteuid() == 0 {                                                              // so that its first System V segment has the id 0
		child.SysProcAttr.Cloneflags = syscall.CLONE_NEWIPC
	}
	output, input := must.Get(child.StdoutPipe()), must.Get(child.StdinPipe())
	must.Succeed(t, child.Start())
	t.Cleanup(func() { _ = errors.Join(child.Process.Kill(), input.Close(), child.Wait()) })
	must.Succeed(t, json.NewDecoder(output).Decode(&mappings))
	must.Succeed(t, child.Process.Signal(syscall.SIGSTOP))
	must.Get(syscall.Wait4(child.Process.Pid, nil, syscall.WUNTRACED, nil))
	memory := must.Get(os.Open(proc.Path(child.Process.Pid, "mem")))
	t.Cleanup(func() { memory.Close() })
	return Source{PID: child.Process.Pid, Memory: memory, Roots: func() (roots []image.Range) {
		for _, m := range mappings {
			roots = append(roots, image.Range{Addr: m.Addr, Size: uint64(min(m.Size, 16*page))})
		}
		return roots
	}}, mappings
}

// allocated counts the kilobytes that a process would be charged for.
func allocated(pid int) uint64 {
	status := must.Get(must.Get(procfs.NewProc(pid)).NewStatus())
	return (status.RssAnon + status.VmPTE) >> 10
}

// ownPages counts the pages that a process has to itself in the room of one huge page.
func ownPages(pagemap *os.File, addr uintptr) (count uint64) {
	const isPresent, isOfFile, isExclusive = 1 << 63, 1 << 61, 1 << 56
	var entries [hugePage / page]uint64
	must.Get(0, binary.Read(io.NewSectionReader(pagemap, int64(addr/page*8), 8*int64(len(entries))), binary.LittleEndian, &entries))
	for _, entry := range entries {
		if entry&(isPresent|isOfFile|isExclusive) == isPresent|isExclusive {
			count++
		}
	}
	return count
}

// watchCharge returns a function that says how many kilobytes a process has been charged since. It leaves out the work
// of khugepaged, which makes a whole huge page of a partly used one, in a stopped process too. No read does that.
func watchCharge(t *testing.T, pid int) func() int {
	pagemap := must.Get(os.Open(proc.Path(pid, "pagemap")))
	t.Cleanup(func() { pagemap.Close() })
	partlyUsed := map[uintptr]uint64{}
	for _, m := range must.Get(must.Get(procfs.NewProc(pid)).ProcMaps()) {
		const usedAtMost = 64 << 20
		for addr := (m.StartAddr + hugePage - 1) &^ (hugePage - 1); m.Perms.Private && addr+hugePage <= min(m.EndAddr, m.StartAddr+usedAtMost); addr += hugePage {
			if count := ownPages(pagemap, addr); count > 0 {
				partlyUsed[addr] = count
			}
		}
	}
	before := allocated(pid)
	return func() int {
		grown := int(allocated(pid) - before)
		for addr, had := range partlyUsed {
			if ownPages(pagemap, addr) == hugePage/page {
				grown -= int(hugePage-had*page) >> 10
			}
		}
		return grown
	}
}

// canScan reports whether this kernel can list a terabyte's pages.
func canScan() bool {
	return reflect.ValueOf(bestLister()).Pointer() != reflect.ValueOf(listByEntries).Pointer()
}

// agree compares one page, and reports whether the snapshot has it.
func agree(t *testing.T, kept *target.Copy, source Source, addr uint64, story string) (has, kernelHas bool) {
	t.Helper()
	var got, want [page]byte
	_, err := kept.ReadAt(got[:], int64(addr))
	_, errKernel := source.Memory.ReadAt(want[:], int64(addr))
	switch {
	case err != nil && !errors.Is(err, target.ErrNotCaptured):
		t.Fatalf("the page at %#x gives %v (%s)", addr, err, story)
	case err == nil && errKernel != nil:
		t.Fatalf("the snapshot has a page at %#x, where the kernel says %v (%s)", addr, errKernel, story)
	case err == nil && !bytes.Equal(got[:], want[:]):
		t.Fatalf("the page at %#x differs (%s)", addr, story)
	}
	return err == nil, errKernel == nil
}

func TestRandomMappingsAgreeWithTheKernel(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			source, mappings := startMappings(t, seed)
			charged := watchCharge(t, source.PID)
			kept, lacks := map[string]*target.Copy{}, map[string]string{}
			keep := func(name string, list lister, spools *Spools) {
				c, err := spools.copyOf(source, must.Get(readLayout(source, list)), nil)
				must.Succeed(t, err)
				kept[name], lacks[name] = stored(t, c), c.Lacks
			}
			keep("whole", bestLister(), NewSpools(t.TempDir(), seed%2)) // in memory, or on the disk
			keep("old kernel's", listByEntries, NewSpools(t.TempDir(), 0))
			keep("small", bestLister(), noRoom())
			hasTerabyte := slices.ContainsFunc(mappings, func(m made) bool { return strings.Contains(m.Story, "TiB") })
			if lacks["whole"] != "" && (canScan() || !hasTerabyte) || lacks["old kernel's"] != "" && !hasTerabyte {
				t.Errorf("the copies lack %q", lacks)
			}
			if grown := charged(); grown > 1024 {
				t.Errorf("copying charged the process %d KiB", grown)
			}

			for name, p := range kept {
				for _, m := range mappings {
					story := name + " copy; " + m.Story
					isHidden := m.Nameless && m.PagedOut && os.Geteuid() != 0
					for number := range m.Size / page {
						has, kernelHas := agree(t, p, source, m.Addr+uint64(number*page), story)
						if _, owed := m.Owed[number]; !has && kernelHas && owed && lacks[name] == "" && !isHidden {
							t.Fatalf("page %d is missing (%s)", number, story)
						}
					}
				}
				// The ends of every mapping, with the runtime's own.
				for _, m := range must.Get(must.Get(procfs.NewProc(source.PID)).ProcMaps()) {
					for offset := uintptr(0); offset < min(m.EndAddr-m.StartAddr, 64*page) && !strings.HasPrefix(m.Pathname, "[v"); offset += page {
						agree(t, p, source, uint64(m.StartAddr+offset), name+" copy; "+m.Pathname)
						agree(t, p, source, uint64(m.EndAddr-offset-page), name+" copy; "+m.Pathname)
					}
				}
			}
		})
	}
}
