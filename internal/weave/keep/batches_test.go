package keep

import (
	"errors"
	"strings"
	"testing"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
)

func TestOnlyWorkOnAListThatCallersShareIsAFlush(t *testing.T) {
	const start = "func work(...string) {}\nvar all []string\ntype box struct{ items []string; text []byte; hooks []func() }\n"
	for source, flushes := range map[string]bool{
		"func f(s string) { all = append(all, s) }\nfunc g() { work(all...); all = nil }":                                                     true,
		"func f(s string) { all = append(all, s); for i := range all { work(all[i]) }; all = all[:0] }":                                       true,
		"func f(s string) { all = append(all, s); work(g()...) }\nfunc g() []string { old := all; all = nil; return old }":                    true,
		"func (b *box) f(s string) { if b.items = append(b.items, s); len(b.items) > 9 { work(b.items...); b.items = nil } }":                 true,
		"type of[T any] struct{ l []T }\nfunc (b *of[T]) f(v T, g func([]T)) { if b.l = append(b.l, v); len(b.l) > 9 { g(b.l); b.l = nil } }": true,
		"func f() func(string) { var l []string; return func(s string) { if l = append(l, s); len(l) > 9 { work(l...); l = nil } } }":         true,

		"func f(s string) { all = append(all, s) }\nfunc g() { for _, s := range all { work(s) } }\nfunc reset() { all = nil }": false,
		"func (b *box) put(s string) { if len(b.items) < 9 { b.items = append(b.items, s) } }\nfunc (b *box) get() string { return b.items[0] }\n" +
			"func (b *box) close() { b.items = nil }\nfunc f(b *box) { work(b.get()) }": false,
		"func f(on func(func())) { var l []string; on(func() { if len(l) < 9 { l = append(l, ``) } }); on(func() { work(l...) }); on(func() { l = l[1:]; l = nil }) }": false,
		"func f(s string) { all = append(all, s); work(all...) }":                                                                        false,
		"func f(s string) { all = append(all, s); work(all...) }\nfunc init() { all = make([]string, 0) }":                               false,
		"func f(s string) { all = all[:0]; all = append(all, s); work(all...) }":                                                         false,
		"func f(s string) { all = append(all, s); work(s, string(rune(len(all)))); all = nil }":                                          false,
		"func (b *box) f(s string) { if b.items = append(b.items, s); len(b.items) > 0 { work(b.items...); b.items = nil } }":            false,
		"func (b *box) f() { if b.text = append(b.text, 0); len(b.text) > 9 { work(string(b.text)); b.text = nil } }":                    false,
		"func (b *box) f() { if b.hooks = append(b.hooks, b.f); len(b.hooks) > 9 { for _, h := range b.hooks { h() }; b.hooks = nil } }": false,
		"func f(in []string) { var l []string; for _, s := range in { if l = append(l, s); len(l) > 9 { work(l...); l = nil } } }":       false,
		"func f() { var l []string; add := func(s string) { if l = append(l, s); len(l) > 9 { work(l...); l = nil } }; add(``) }":        false,
	} {
		added, _, err := editsOf(start + source)
		if err != nil || strings.Contains(added[0], "lullFlushes(true)") != flushes {
			t.Errorf("%q: want flushes=%v, got %v and %s", source, flushes, err, added[0])
		}
	}
}

func TestATableThatItsGetterEmptiesIsNoBatch(t *testing.T) {
	added, _, err := editsOf(`func work(string)
var idle []string
func put(s string) { idle = append(idle, s) }
func get(isStale bool) string { if isStale { idle = nil; return "" }; return idle[0] }
func f() { work(get(false)) }`)
	must.Succeed(t, err)
	var lost error
	if strings.Contains(added[0], "lullFlushes(true)") {
		lost = errors.New("to use an item of the table is a flush")
	}
	knownbug.Expect(t, "shared-list-taken-for-batch", lost)
}
