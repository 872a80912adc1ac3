package libcwait

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/callsite"
	"lull.example/lull/internal/inject/x86"
)

// TestSitesAgreeWithObjdump checks real libraries against another disassembler.
func TestSitesAgreeWithObjdump(t *testing.T) {
	line := regexp.MustCompile(`(?m)^ *([0-9a-f]+):\t(\S+) *(\S*)`)
	for _, path := range []string{"/lib/x86_64-linux-gnu/libc.so.6", "/lib64/libc.so.6", "/lib/ld-musl-x86_64.so.1", "/sbin/ldconfig"} {
		t.Run(path, func(t *testing.T) {
			image, err := os.ReadFile(path)
			if err != nil || !bytes.HasPrefix(image, []byte("\x7fELF")) {
				t.Skip("not on this system")
			}
			o := must.Get(readObject(bytes.NewReader(image)))
			if len(o.sites) == 0 || len(o.missed) > 0 {
				t.Fatalf("%d sites, and missed %x", len(o.sites), o.missed)
			}
			hooked := map[uint64]bool{}
			for _, s := range o.sites {
				hooked[s.Address+uint64(s.Call)] = true
			}
			ops, targets, last := map[uint64]string{}, map[uint64]bool{}, ""
			for _, m := range line.FindAllStringSubmatch(string(must.Get(command(t, "objdump", "-d", "--no-show-raw-insn", path).Output())), -1) {
				address := must.Get(strconv.ParseUint(m[1], 16, 64))
				ops[address] = m[2]
				if target, err := strconv.ParseUint(m[3], 16, 64); err == nil {
					targets[target] = true
				}
				var number int
				if n, _ := fmt.Sscanf(last, "mov $0x%x,%%eax\n", &number); n == 1 && m[2] == "syscall" && last[len(last)-4:] == "%eax" &&
					number < callCount && number != 202 && rules[number].handler != 0 && !slices.Contains(onlyByNumber, int64(number)) && !hooked[address] {
					t.Errorf("system call %d at %#x is not hooked", number, address)
				}
				last = m[2] + " " + m[3]
			}
			for _, s := range o.sites {
				end := s.Address + uint64(len(s.Code))
				if ops[s.Address] == "" || ops[end] == "" || ops[s.Address+uint64(s.Call)] != "syscall" {
					t.Errorf("the site at %#x is not whole instructions at a system call", s.Address)
				}
				for address := s.Address + 1; address < end; address++ {
					if targets[address] {
						t.Errorf("a jump leads into the site at %#x", s.Address)
					}
				}
			}
		})
	}
}

func FuzzFindSites(f *testing.F) {
	f.Add([]byte("\xb8\x07\x00\x00\x00\x0f\x05\xc3"))
	f.Add([]byte("\x74\x03\x48\x89\xf8\x0f\x05\x48\x3d\x00\xf0\xff\xff\x0f\x05\xc3"))
	f.Fuzz(func(t *testing.T, code []byte) {
		sites, _ := callsite.Text{Code: code, Starts: []uint64{uint64(len(code) / 2)}}.Find(mayWait)
		var end uint64
		for _, s := range sites {
			call := must.Get(x86.Decode(code[s.Address+uint64(s.Call):]))
			if s.Address < end || len(s.Code) < x86.JumpSize || !slices.Equal(code[s.Address+uint64(s.Call):][:call.Len], []byte(callsite.Syscall)) {
				t.Fatalf("bad site %+v", s)
			}
			end = s.Address + uint64(max(len(s.Code), s.Call+call.Len))
		}
	})
}

func TestASwitchThatJumpsToJustBeforeAWait(t *testing.T) {
	for name, flags := range map[string][]string{"addresses": {"-fno-pie", "-static"}, "offsets": {"-fpie", "-static-pie"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if archive, _ := command(t, "gcc", "-print-file-name=libc.a").Output(); !bytes.Contains(archive, []byte("/")) {
				t.Skip("there is no static C library")
			}
			program := filepath.Join(t.TempDir(), "switch")
			if out, err := command(t, "gcc", append(flags, "-o", program, "testdata/switch.c")...).CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			lines := start(t, newPage(t, 0), exec.Command(program), true) // which fails if some wait is not hooked
			if lines.Scan(); lines.Text() != "1 1" {
				t.Errorf("it printed %q", lines.Text())
			}
		})
	}
}
