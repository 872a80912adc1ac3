package inspect

import (
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
)

func TestASetDoesWhatGoWouldOrIsRefused(t *testing.T) {
	t.Parallel()
	const sharesBytes = "a string's too"
	const allocates = "a new object in the service's heap"
	for build, cases := range map[string][]struct{ function, statements, refusal, result string }{
		"default": {
			{"initial", "data[0] = 'X'", sharesBytes, "aaa"},
			{"initial", "l.body[0] = 'X'", sharesBytes, "aaa"},
			{"initial", "data = scratch", "", "aa."},
			{"overwrite", "into = from", sharesBytes, "y."},
			{"global", "main.limit = 100", "just read", "7"},
			{"framed", "t.size = 100", "just read", "7"},
			{"unread", "t.size = 100", "", "97"},
			{"unread", "main.limit = 100", "", "7"},
			{"collected", `err = errors.New("new"); err.s = cause`, "", strings.Repeat("late", 6)},
			{"aliased", "f = newFrame(0, 1)", allocates, "[7 0 0]"},
			{"aliased", "f = newFrame(1, 0)", allocates, "[7 0 0]"},
			{"tracked", `disguised = []byte("new")`, allocates, "true"},
			{"tracked", "number = newNumber()", allocates, "true"},
			{"emptied", "items = []int{}", "", "0 false"},
			{"tracked", "cleaned = []int16{1}", allocates, "true"},
			{"tracked", "finalized = []int32{1}", allocates, "true"},
			{"tracked", "watched = []float32{1}", allocates, "true"},
		},
		"debug-main": {
			{"turns", "chosen = &each", "may outlive", "1"},
			{"turns", "chosen = &spare", "", "2"},
			{"framed", "t.size = 100", "", "97"},
			{"global", "main.limit = 100", "", "97"},
		},
		"plain": {
			{"initial", "data[0] = 'X'", sharesBytes, "aaa"},
			{"initial", "l.body[0] = 'X'", sharesBytes, "aaa"},
			{"overwrite", "scratch[1] = '!'", "", "y!"},
		},
		"unoptimised": {
			{"initial", "data[0] = 'X'", sharesBytes, "aaa"},
			{"initial", "data = data[1:]", "", "aaa"},
			{"initial", "data = scratch", "", "aa."},
			{"overwrite", "into = from", sharesBytes, "y."},
			{"overwrite", "into[1] = '!'", "", "y!"},
		},
	} {
		t.Run(build, func(t *testing.T) {
			t.Parallel()
			r := &trial{T: t, build: build, dir: t.TempDir()}
			must.Succeed(t, written("sets").Write(r.dir))
			r.compile()
			for _, c := range cases {
				t.Run(c.statements, func(t *testing.T) {
					x := r.start(t)
					hit := x.stopAt(markIn("sets", c.function), c.function)
					place := x.frames(hit)[0].Place
					var err error
					for statement := range strings.SplitSeq(c.statements, "; ") {
						must.Succeed(t, err)
						variable, value, _ := strings.Cut(statement, " = ")
						if strings.HasPrefix(variable, "main.") { // as with --process
							place = api.Place{}
						}
						_, err = x.Set(place, variable, value)
					}
					if c.refusal == "" {
						must.Succeed(t, err)
					} else {
						wantError(t, err, c.refusal)
					}
					must.Succeed(t, x.traps.Disarm(hit.Breakpoint))
					x.release(hit)
					equal(t, "the result", x.answer(), c.result)
				})
			}
		})
	}
}
