package abi

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

func FuzzTraceparent(f *testing.F) {
	const good = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"
	for _, seed := range []string{"", good, good[1:], good + "-x", "01" + good[2:] + "-x", "01" + good[2:] + "x", "ff" + good[2:], strings.ToUpper(good), good[:36] + "0000000000000000-01"} {
		f.Add(seed)
	}
	grammar := regexp.MustCompile(`(?s)^([0-9a-f]{2})-([0-9a-f]{32})-([0-9a-f]{16})-[0-9a-f]{2}(-.*)?$`)
	f.Fuzz(func(t *testing.T, text string) {
		want := strings.Repeat("0", 32)
		if m := grammar.FindStringSubmatch(text); m != nil && m[1] != "ff" && m[3] != want[:16] && (m[1] != "00" || m[4] == "") {
			want = m[2]
		}
		if id := LullTraceIn(text); fmt.Sprintf("%016x%016x", id[0], id[1]) != want {
			t.Errorf("%q has the id %x; want %s", text, id, want)
		}
		new(LullLabels).Read(LullBaggageField, LullTagField+"="+text)
	})
}

func TestTagInCookiesAndBaggage(t *testing.T) {
	for _, c := range []struct{ field, value, owner string }{
		{LullCookieField, `a=b; lull-tag="ada"; c`, "ada"},
		{LullCookieField, "lull-tag=ada%40x%2Eorg", "ada@x.org"},
		{LullCookieField, "lull-tag=a%4", "a%4"},
		{LullCookieField, "a=b,lull-tag=ada", ""},
		{LullCookieField, "lull-tag=", ""},
		{LullBaggageField, "a=b;lull-tag=ada", ""},
		{LullBaggageField, "a=b,\tlull-tag = ad%61 ;p", "ada"},
	} {
		var labels LullLabels
		if labels.Read(c.field, c.value); labels.Tag(0) != LullTagOf(c.owner) {
			t.Errorf("the %s %q does not name %q", c.field, c.value, c.owner)
		}
	}
}
