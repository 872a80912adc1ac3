package keep

import (
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestOnlyReadingAStoreEndsTheWorkOnAMessage(t *testing.T) {
	const start = `type Msg struct{ Data []byte; ID int }
func (*Msg) LullMessage() {}
type order struct{ id int; text string }
type server struct{ last []byte; total int; seen map[int]bool; orders map[int]*order; texts map[int]string; next int }
func work(any)
func (o *order) fill(data []byte) { o.text = string(data) }
func put(to map[int]string, data []byte) { to[0] = string(data) }
func (s *server) consume(messages chan *Msg) {
var buffer []byte
var err error
for m := range messages {
`
	for turn, ends := range map[string]bool{
		"work(s.last)\ns.last = m.Data":                                                               true,
		"work(buffer)\nbuffer = m.Data":                                                               true,
		"s.texts[m.ID] = string(m.Data)\nwork(s.texts[m.ID-1])":                                       true,
		"s.orders[m.ID] = &order{id: m.ID}\nwork(s.orders[s.next])":                                   true,
		"put(s.texts, m.Data)\nwork(s.texts)":                                                         true,
		"s.seen[m.ID] = true\nfor id := range s.seen { work(id) }":                                    true,
		"swap := func(b []byte) []byte { old := s.last; s.last = b; return old }\nwork(swap(m.Data))": true,
		"s.last = m.Data\nwork(s.last)":                                                               false,
		"s.last = append(s.last[:0], m.Data...)\nwork(s.last)":                                        false,
		"buffer = m.Data\nwork(m.Data)":                                                               false,
		"s.total += m.ID\nwork(s.total)":                                                              false,
		"if s.seen[m.ID] { continue }\ns.seen[m.ID] = true":                                           false,
		"if m.ID < s.next { continue }\ns.next = m.ID":                                                false,
		"work(s.orders[m.ID])\ns.orders[m.ID] = &order{id: m.ID}":                                     false,
		"var o order\no.fill(m.Data)\nwork(o.text)":                                                   false,
		"work(err)\nerr = func([]byte) error { return nil }(m.Data)":                                  false,
	} {
		added, _, err := editsOf(start + turn + "\n}\n_, _ = len(buffer), err\n}")
		if err != nil || strings.Contains(added[0], "lullDrop()") != ends {
			t.Errorf("%q: want ends=%v, got %v and %s", turn, ends, err, added[0])
		}
	}
}

// Whether the field h outlasts a turn depends on which of the two nested callbacks is looked at first.
func TestCallbacksGetTheSameEditsInEveryBuild(t *testing.T) {
	const source = `type Msg struct{ Data []byte }
func (*Msg) LullMessage() {}
func work(any)
func subscribe(c chan *Msg, h func(string)) { for m := range c { h(string(m.Data)) } }
type box struct{ h func(string) }
func fill(b *box) { var kept []string; b.h = func(s string) { kept = append(kept, s); work(kept[0]) } }
func consume(c chan *Msg) {
	subscribe(c, func(s string) {
		var b box
		subscribe(c, func(string) { work(b) })
		b.h(s)
	})
}`
	variants := map[string]bool{}
	for range 200 {
		added, _, err := editsOf(source)
		must.Succeed(t, err)
		variants[added[0]] = true
	}
	if len(variants) != 1 {
		t.Errorf("the edits differ: %v", variants)
	}
}
