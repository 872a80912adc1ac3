package textcut

import (
	"testing"
	"unicode/utf8"
)

func TestACutEndsAtTheLastWholeCharacter(t *testing.T) {
	const text = "aж語😀\ufffd😀語жa"
	want := ""
	for size := range len(text) + 1 {
		if utf8.ValidString(text[:size]) {
			want = text[:size]
		}
		if got := string(Mend([]byte(text[:size]))); got != want {
			t.Errorf("%d bytes: got %q, want %q", size, got, want)
		}
	}
}

func TestInvalidBytesStay(t *testing.T) {
	for _, text := range []string{"a\xff", "\x80\x80\x80", "\xe8a", "\xed\xa0"} {
		if got := string(Mend([]byte(text))); got != text {
			t.Errorf("got %q, want %q", got, text)
		}
	}
}
