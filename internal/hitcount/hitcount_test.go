package hitcount

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"lull.example/lull/internal/base/must"
)

var forms = map[string]func(count, n uint64) bool{
	"":   func(c, n uint64) bool { return c == n },
	"==": func(c, n uint64) bool { return c == n },
	"!=": func(c, n uint64) bool { return c != n },
	"<":  func(c, n uint64) bool { return c < n },
	"<=": func(c, n uint64) bool { return c <= n },
	">":  func(c, n uint64) bool { return c > n },
	">=": func(c, n uint64) bool { return c >= n },
	"%":  func(c, n uint64) bool { return c%n == 0 },
}

// drawTest returns a test, and which of the first total passes should meet it.
func drawTest(t *rapid.T) (Test, func(total uint64) []uint64) {
	form := rapid.SampledFrom([]string{"", "==", "!=", "<", "<=", ">", ">=", "%", "%", "%"}).Draw(t, "form")
	n := rapid.SampledFrom([]uint64{1, 2, 7, 100, 333, 1000}).Draw(t, "n")
	times := rapid.SampledFrom([]int{0, 0, 1, 3, 200}).Draw(t, "times")
	return must.Get(Parse(fmt.Sprint(form, n), times)), func(total uint64) (met []uint64) {
		for count := uint64(1); count <= total && (times == 0 || len(met) < times); count++ {
			if forms[form](count, n) {
				met = append(met, count)
			}
		}
		return met
	}
}

func TestBadTestsAreRefused(t *testing.T) {
	for _, text := range []string{"0", "% 0", "== 0", "-1", "five", "> ", "1 2", "1234567890123456789"} {
		if _, err := Parse(text, 0); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
	if _, err := Parse("", -1); err == nil {
		t.Error("-1 times was accepted")
	}
}

func FuzzParse(f *testing.F) {
	f.Add("% 999999999999999999", 1<<40, uint32(7))
	f.Add(" != 3", 3, uint32(2))
	f.Fuzz(func(t *testing.T, text string, times int, count uint32) {
		test, err := Parse(text, times)
		if err != nil {
			return
		}
		n := uint64(count) + 1
		if end := test.runEnd(n); end < n || end < forever && test.Met(end) != test.Met(n) {
			t.Errorf("the run from %d ends at %d", n, end)
		}
	})
}
