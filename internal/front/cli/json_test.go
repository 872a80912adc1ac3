package cli

import (
	"strings"
	"testing"
)

func TestJSONCannotSteerATerminal(t *testing.T) {
	var out strings.Builder
	err := newEncoder(&out).Encode("é<\x1b\x7f\u009b\\\u202e")
	if want := `"é<\u001b\u007f\u009b\\\u202e"` + "\n"; err != nil || out.String() != want {
		t.Errorf("got %+q and %v", out.String(), err)
	}
}
