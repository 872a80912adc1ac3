package truth

import (
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/truth/recorder"
)

func TestATwinDoesWhatItsProgramDoes(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			program, dir := Generate(seed, 6), t.TempDir()
			if !maps.Equal(program.Files, Generate(seed, 6).Files) {
				t.Error("one seed gave two programs")
			}
			must.Succeed(t, program.Write(dir))
			out, err := exec.Command("go", "run", "-C", dir, ".").CombinedOutput()
			if err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			record := must.Get(program.Record(t.TempDir()))
			if record.Output != strings.TrimSpace(string(out)) {
				t.Errorf("the twin printed %s, and the program %s", record.Output, out)
			}
			t.Logf("%d sites, %d steps", len(record.Sites), len(record.Steps))
		})
	}
}

func TestARecordHasStatementsValuesAndSettings(t *testing.T) {
	t.Parallel()
	program := Program{map[string]string{"go.mod": "module " + Module + "\ngo 1.25\n", "main.go": `package main
import "fmt"
func main() {
	fmt.Scanln()
	n := 4
	n = double(n)
	fmt.Println(n)
}
func double(m int) int {
	return 2 * m
}`}}
	record := must.Get(program.Record(t.TempDir()))
	var got []string
	for _, step := range record.Steps {
		text := fmt.Sprint(record.Sites[step.Site].Line)
		for _, frame := range step.Frames {
			for _, v := range frame.Values {
				text += " " + v.Expr + "=" + v.Text
			}
		}
		got = append(got, text)
	}
	if want := []string{"5", "6 n=4", "9 m=4 n=4", "10 m=4 n=4", "7 n=8"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	if changed := must.Get(record.With(recorder.Setting{Step: 3, Target: "m", Source: "21"})); changed.Output != "42" {
		t.Errorf("with m = 21 it printed %s", changed.Output)
	}
}
