package keep

import (
	"strings"
	"testing"
)

func TestOnlyAHelperThatHandsOutAnotherMessageEndsItsCallersWork(t *testing.T) {
	for helper, ends := range map[string]bool{
		"func() []byte { n := <-messages; return n.Data }":                      true,
		"func() []byte { for n := range messages { return n.Data }; panic(0) }": true,
		"func() (b []byte) { b = (<-messages).Data; return }":                   true,
		"func(v any) { n := <-messages; json.Unmarshal(n.Data, v) }":            true,
		"func(b []byte) { copy(b, (<-messages).Data) }":                         true,
		"func(n **Msg) { *n = <-messages }":                                     true,
		"func(n *Msg) string { return string(n.Data) + next(messages) }":        true,
		"func() []byte { return box.last.Data }\nbox.last = m":                  true,
		"func(e envelope) []byte { return e.last.Data }":                        false,
		"func(n *Msg) []byte { return n.Data }":                                 false,
		"func() { n := <-messages; work(string(n.Data)) }":                      false,
		"func() { work(next(messages)) }":                                       false,
	} {
		want := "defer lullResume("
		if ends {
			want = "defer lullLeaveFetcher("
		}
		if added := editsOfTurn(t, "_ = "+helper); !strings.Contains(added, want) {
			t.Errorf("%q: want %s, got %s", helper, want, added)
		}
	}
}

func TestAMessageThatMayBeReplacedIsDoubted(t *testing.T) {
	for _, replace := range []string{"notify(&m, o.user)", "for m = range messages { break }", "func() { m = <-messages }()"} {
		if added := editsOfTurn(t, replace+"\nwork(string(m.Data))"); !strings.Contains(added, "m.LullMessage().Doubt()") {
			t.Errorf("%q: it added %s", replace, added)
		}
	}
}
