package inspect

import (
	"strings"
	"testing"
	"unicode/utf8"

	"lull.example/lull/internal/base/must"
)

func TestLongTextIsCutBetweenCharacters(t *testing.T) {
	t.Parallel()
	r := &trial{T: t, build: "default", dir: t.TempDir()}
	must.Succeed(t, written("texts").Write(r.dir))
	r.compile()
	for padding := range utf8.UTFMax {
		x := r.start(t)
		hit := x.stopAt(markIn("texts", "stop"), padding)
		top := x.frames(hit)[0]
		for _, name := range []string{"text", "bytes", "whole", "err"} {
			for way, shown := range map[string]string{
				"logged": must.Get(x.Log(hit, "{"+name+"}")).Text(), "printed": x.eval(top, name).Value, "listed": variable(top.Locals, name).Value,
			} {
				if !strings.Contains(shown, "😀") || strings.Contains(shown, `\x`) {
					t.Errorf("after %d bytes of padding, %s is %s as ...%s", padding, name, way, shown[max(len(shown)-40, 0):])
				}
			}
		}
		equal(t, "the escapes in a string that the program itself would cut", strings.Count(must.Get(x.Log(hit, "{text[len(text)-4:len(text)-1]}")).Text(), `\x`), 3)
	}
}
