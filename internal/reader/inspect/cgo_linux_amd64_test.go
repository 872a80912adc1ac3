package inspect

import (
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
)

func TestNamesOfCMeanWhatTheyDoInGoCode(t *testing.T) {
	t.Setenv("GOFLAGS", "-trimpath") // so that the C compiler has another name for the file
	dir, cgoStop := t.TempDir(), markIn("cgo", "stop")
	must.Succeed(t, written("cgo").Write(dir))
	t.Chdir(dir)
	x := startProgram(t, buildTruth(t, dir, "-gcflags=-N -l"), "")
	top := x.frames(x.stopAt(cgoStop))[0]
	x.expectShown(top.Place, map[string]string{
		"granted == C.int(size)": "true", "length == C.size_t(size)": "true", "port == C.port(80)": "true", "flags == C.uint32_t(6)": "true",
		"at == C.point_t{x: 1, y: 2}": "true", "at == C.struct_point{1, 2}": "true", "speed == C.FAST": "true", "state == C.state(C.ON)": "true",
		"granted < C.LIMIT": "true", "granted + C.opened": "503", "C.sizeof_int == length/125": "true",
		"name": `(*C.char) "invoice"`, "*name": "105", "C.GoString(name)": `"invoice"`, "C.GoStringN(name, 3)": `"inv"`,
		"string(C.GoBytes(unsafe.Pointer(name), 2))": `"in"`, "C.GoString(nil)": `""`, "C.GoString(size)": "!cannot use", "C.GoStringN(name, -1)": "!out of range",
	})
	for _, condition := range []string{"granted == C.int(size)", `C.GoString(name) == "invoice"`, "C.opened == 3"} {
		must.Get(x.Resolve(cgoStop, condition))
	}
	_, err := x.Eval(top.Place, "C.unheard", api.Page{})
	wantError(t, err, "C.unheard")
	if generated := must.Get(x.Symbols(api.SymbolsRequest{Kind: api.Globals, Own: true, Filter: "_cgo"})).Names; len(generated) > 0 {
		t.Errorf("the program's own globals include %v", generated)
	}
}

func TestAPlainBuildKnowsItsSourceThatImportsC(t *testing.T) {
	t.Parallel()
	for _, build := range []string{"plain", "unoptimised"} {
		x := startWritten(t, "cgoplain", build)
		x.expectShown(x.frames(x.stopAt(markIn("cgoplain", "stop")))[0].Place, map[string]string{"total": "20"})
		source := must.Get(x.Source(api.SourceRequest{File: "main.go"}))
		equal(t, build+": the notice", source.Notice, "")
		equal(t, build+": the file fits with a line more", source.Marks.Fit("\n"+source.Text), false)
	}
}
