package adopt

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
)

const quietLibrary = `
static void mask(unsigned long *set, unsigned long *old) {
	long call = 14;
	register long size __asm__("r10") = 8;
	__asm__ volatile("syscall" : "+a"(call) : "D"(2), "S"(set), "d"(old), "r"(size) : "rcx", "r11", "memory");
}
void quietly(void (*work)(void)) { unsigned long all = -1, old; mask(&all, &old); work(); mask(&old, 0); }`

// generatingLibrary has no SYSCALL in its own code. Its data is: mov $14,%eax; mov $8,%r10d; syscall; ret.
const generatingLibrary = `
#include <string.h>
#include <sys/mman.h>
unsigned char code[] = {0xb8, 14, 0, 0, 0, 0x41, 0xba, 8, 0, 0, 0, 0x0f, 0x05, 0xc3};
void quietly(void (*work)(void)) {
	void *page = mmap(0, sizeof code, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	void (*mask)(long how, unsigned long *set, unsigned long *old) = memcpy(page, code, sizeof code);
	unsigned long all = -1, old;
	mask(2, &all, &old); work(); mask(2, &old, 0);
}`

// openOnceArmed has a service with a breakpoint open a library that blocks signals.
func openOnceArmed(t *testing.T, source, then string) site {
	if _, err := exec.LookPath("gcc"); err != nil {
		t.Skip(err)
	}
	r := newSite(t)
	proceed, library, opener := filepath.Join(r.Dir, "proceed"), filepath.Join(r.Dir, "libquiet.so"), rig.Program("go", "e2e/adopt/testdata/opener")
	compile := exec.Command("gcc", "-O2", "-shared", "-fPIC", "-o", library, "-xc", "-")
	compile.Stdin = strings.NewReader(source)
	rig.Check(t, compile.Run())
	r.start(nil, "--", "sh", "-c", `"$@"; echo "status $?"`, "sh", opener, proceed, library, then)
	r.output("ready")
	r.process(func(p api.Process) bool { return p.Executable == opener })
	if b := rig.Ask[api.Breakpoint](r.Admin, "break", "api", "main.work", "--log", "here"); b.Armed != 1 {
		t.Fatalf("the breakpoint is %+v", b)
	}
	rig.Check(t, os.WriteFile(proceed, nil, 0o600))
	return r
}

func TestAServiceIsDisarmedIfItOpensALibraryThatBlocksSignals(t *testing.T) {
	r := openOnceArmed(t, quietLibrary, "load")
	rig.Until(t, "the library is named", func() bool {
		b := rig.Ask[api.BreakpointList](r.Admin, "breakpoints").Breakpoints[0]
		return b.Armed == 0 && len(b.Unarmed) == 1 && strings.Contains(b.Unarmed[0].Reason, "libquiet.so")
	})
}

// trapKills reports whether the service dies of its breakpoint as it uses a library.
func trapKills(t *testing.T, source string) error {
	switch status := openOnceArmed(t, source, "call").output("status"); status {
	case "0":
	case "133":
		return errors.New("SIGTRAP killed the service")
	default:
		t.Fatalf("the service ended with status %s", status)
	}
	return nil
}

// leavingBlocked makes a library return to Go with its signals blocked, where it would call Go.
func leavingBlocked(source string) string { return strings.Replace(source, "work();", "return;", 1) }

func TestAServiceSurvivesALibraryThatBlocksSignalsAtOnce(t *testing.T) {
	rig.Check(t, trapKills(t, quietLibrary))
}

func TestAServiceSurvivesGeneratedCodeThatBlocksSignals(t *testing.T) {
	rig.Check(t, trapKills(t, generatingLibrary))
}

func TestAServiceSurvivesALibraryThatLeavesSignalsBlocked(t *testing.T) {
	knownbug.Expect(t, "library-that-blocks-signals-dies", trapKills(t, leavingBlocked(quietLibrary)))
}

func TestAServiceSurvivesGeneratedCodeThatLeavesSignalsBlocked(t *testing.T) {
	knownbug.Expect(t, "own-syscall-blocks-trap", trapKills(t, leavingBlocked(generatingLibrary)))
}
