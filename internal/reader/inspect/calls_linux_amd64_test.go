package inspect

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"go/types"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/reader/expr"
)

var (
	randomCalls = flag.Int("calls", 2000, "how many calls of libraries to compare with the program's own")
	callBuilds  = flag.String("calls.builds", ","+pie+","+withoutAES+",GOAMD64=v3,-race", "the flag or the setting of each build, with commas between")
	callSeed    = flag.Int("calls.seed", 1, "the seed of the first build's")
)

// startCalls builds a program of testdata/calls with a flag or a setting of the environment, and runs it.
func startCalls(t testing.TB, program, how string, annotated bool) *subject {
	path := filepath.Join(t.TempDir(), program)
	build := exec.Command("go", "build", "-C", "testdata/calls", "-buildvcs=false", "-o", path)
	if strings.HasPrefix(how, "-") {
		build.Args = append(build.Args, how)
	} else if how != "" {
		build.Env = append(os.Environ(), how)
	}
	build.Args, build.Stderr = append(build.Args, "./"+program), os.Stderr
	must.Succeed(t, build.Run())
	if annotated {
		annotateBinary(t, "testdata/calls", path)
	}
	return startProgram(t, path, how)
}

// Each call is made by the program, and by the reader: on the whole process, and with some memory missing.
func TestCallsAgreeWithThePrograms(t *testing.T) {
	t.Parallel()
	hows := strings.Split(*callBuilds, ",")
	outcomes := &tally{counts: map[string]int{}}
	t.Cleanup(func() {
		t.Logf("%v", outcomes.counts)
		if outcomes.counts["refused"] > *randomCalls/50 {
			t.Error("too many were refused")
		}
	})
	for i, how := range hows {
		t.Run(cmp.Or(how, "optimised"), func(t *testing.T) {
			t.Parallel()
			x := startCalls(t, "libraries", how, true)
			x.send(*callSeed+i, *randomCalls/len(hows))
			var lines []string
			for range *randomCalls / len(hows) {
				lines = append(lines, x.answer())
			}
			place, r := x.frames(x.stopAt("main.ready", []string{"idle", "collecting"}[i%2]))[1].Place, rand.New(rand.NewPCG(1, uint64(i)))
			for _, line := range lines {
				source, want, _ := strings.Cut(line, "\t")
				x.compareCall(place, source, want, r, outcomes)
				x.compareShown(place, subscripts.FindString(source)+"[0].(data)", outcomes)
			}
		})
	}
}

var subscripts = regexp.MustCompile(`calls\[\d+\]`)

// ownWords has, for each type that is shown by a model, the call that gives the same text.
var ownWords = map[string]string{
	"time.Time": ".Format(time.RFC3339Nano)", "time.Duration": ".String()", "*math/big.Int": ".String()", "*net/url.URL": ".String()", "net.IP": ".String()",
	"net/netip.Addr": ".String()", "net/netip.AddrPort": ".String()", "*net.TCPAddr": ".String()",
	"*google.golang.org/protobuf/types/known/timestamppb.Timestamp": ".AsTime().Format(time.RFC3339Nano)",
}

func (x *subject) compareShown(place api.Place, source string, outcomes *tally) {
	shown, _ := x.Eval(place, source, api.Page{})
	if call := ownWords[shown.Type]; call != "" {
		said := must.Get(x.Eval(place, source+strings.ReplaceAll(call, "time.", `"time".`), api.Page{})).Value
		if outcomes.add("shown in its own words"); !slices.Contains(strings.Fields(shown.Value), strings.Trim(said, `"`)) && !strings.HasSuffix(shown.Value, " "+said) {
			x.t.Errorf("%s is shown as %s, but says %s", source, shown.Value, said)
		}
	}
}

func (x *subject) compareCall(place api.Place, source, want string, r *rand.Rand, outcomes *tally) {
	got, err := x.spellCall(place, source, func(uint64) bool { return false })
	receiver, _ := x.Eval(place, subscripts.FindString(source), api.Page{})
	switch {
	case errors.Is(err, errPanicked):
		x.t.Errorf("%s of %s: %v", source, receiver.Value, err)
	case err != nil:
		outcomes.add("refused")
		x.t.Logf("refused %s of %.200s: %v", source, receiver.Value, err)
	case got != want:
		x.t.Errorf("%s of %s\n\tgot  %.500s\n\twant %.500s", source, receiver.Value, got, want)
	default:
		outcomes.add(map[bool]string{true: "agreed on a panic", false: "agreed on a value"}[got == "panic"])
		salt, rarity := r.Uint64()|1, 58-r.IntN(5)
		if got, err := x.spellCall(place, source, func(addr uint64) bool { return addr/wordSize*salt>>rarity == 0 }); errors.Is(err, expr.ErrNotCaptured) {
			outcomes.add("not captured, in a partial copy")
		} else if got != want {
			x.t.Errorf("in a partial copy, %s of %s is %.500s (%v), want %.500s", source, receiver.Value, got, err, want)
		}
	}
}

// spellCall writes a call's results as testdata/calls/libraries does. A copy always has the binary's constants.
func (x *subject) spellCall(place api.Place, source string, lacks func(addr uint64) bool) (text string, err error) {
	err = x.inScope(place, func(s *scope) error {
		s.im = expr.NewImage(s.tables.programFor(s.process), partialMemory{s.mem, func(addr uint64) bool {
			return lacks(addr) && !s.mem.File.IsConstant(s.mem.ToSymbols(addr))
		}})
		e, err := s.typed().Check(source)
		if err != nil {
			return err
		}
		v, err := e.Eval()
		if err != nil {
			return err
		}
		var d deepSpelling
		if text = d.spell(v, 3); expr.IsResults(v.Type) {
			text = text[1 : len(text)-1]
		}
		text = fmt.Sprintf("%.1000s %x", text, sha256.Sum256([]byte(text)))
		return d.err
	})
	if errors.As(err, new(*expr.Panic)) {
		return "panic", nil
	}
	return text, err
}

type deepSpelling struct{ err error }

func kept[T any](d *deepSpelling) func(T, error) T {
	return func(v T, err error) T {
		d.err = cmp.Or(d.err, err)
		return v
	}
}

func (d *deepSpelling) spell(v expr.Value, pointers int) string {
	if d.err != nil {
		return ""
	}
	var parts []string
	switch typ := v.Type.Underlying().(type) {
	case *types.Basic:
		if typ.Kind() == types.UnsafePointer || typ.Kind() == types.Uintptr {
			return fmt.Sprint(kept[bool](d)(v.IsNil()))
		}
		if v = kept[expr.Value](d)(v.Copy()); d.err == nil && typ.Info()&types.IsString != 0 {
			return fmt.Sprintf("%q", kept[[]byte](d)(v.Bytes(1<<20)))
		} else if d.err == nil {
			return spellBasic(v, typ.Info())
		}
	case *types.Signature:
		return fmt.Sprint(kept[bool](d)(v.IsNil()))
	case *types.Map, *types.Chan:
		return fmt.Sprint("#", kept[int64](d)(v.Len()))
	case *types.Pointer, *types.Interface:
		if isNil := kept[bool](d)(v.IsNil()); isNil || pointers == 0 || d.err != nil {
			return fmt.Sprint(isNil)
		}
		follow := v.Deref
		if types.IsInterface(typ) {
			follow = v.Dynamic
		}
		if v = kept[expr.Value](d)(follow()); d.err != nil || strings.Contains(v.Image.ShortName(v.Type), "impl.") {
			return "false"
		}
		return "&" + d.spell(v, pointers-1)
	case *types.Struct:
		for i := range typ.NumFields() {
			if !slices.Contains([]string{"state", "once", "lazyInit", "L2", "mu"}, typ.Field(i).Name()) {
				parts = append(parts, d.spell(v.Field(i), pointers))
			}
		}
	default:
		for i := range kept[int64](d)(v.Len()) {
			parts = append(parts, d.spell(kept[expr.Value](d)(v.Index(i)), pointers))
		}
	}
	return "{" + strings.Join(parts, " ") + "}"
}
