package keep

import (
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"strings"
	"testing"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
)

var standard = importer.Default()

// editsOfTurn returns the text that is added to a package whose consumer has this turn.
func editsOfTurn(t *testing.T, turn string) string {
	const start = `package p
import ("bufio"; "bytes"; "container/heap"; "encoding/json"; "fmt"; "io"; "maps"; "net/http"; "net/url"; "os"; "sync"; "text/template")
type Msg struct{ Data []byte }
func (*Msg) LullMessage() {}
type order struct{ user string }
type queue interface{ put(order); take() order }
type list struct{ orders []order }
func (l *list) put(o order) { l.orders = append(l.orders, o) }
func (l *list) take() order { return l.orders[0] }
type ranked struct{ heap.Interface }
type site struct{ name string }
func (s *site) ServeHTTP(http.ResponseWriter, *http.Request) {}
type page struct{ text string }
func (p *page) Write(b []byte) (int, error) { p.text += string(b); return len(b), nil }
type ledger interface{ get(string) order; set(string, order) }
type table struct{ last map[string]order }
func (t *table) get(user string) order { return t.last[user] }
func (t *table) set(user string, o order) { t.last[user] = o }
func next(c chan *Msg) string { m := <-c; return string(m.Data) }
type envelope struct{ last *Msg }
type handler func(string)
func subscribe(c chan *Msg, h handler) { for m := range c { h(string(m.Data)) } }
func logged(h handler) handler { return func(s string) { h(s) } }
type router struct{ handlers map[string]handler }
func (r router) route(m *Msg) { h := r.handlers[""]; h(string(m.Data)) }
func all(c chan *Msg) func(func(string) bool) { return func(yield func(string) bool) { for m := range c { yield(string(m.Data)) } } }
func once(s string) func(func(string) bool) { return func(yield func(string) bool) { yield(s) } }
type tally map[string]int8
func (t tally) over(key string) bool { return t[key] > 5 }
func isOver(t map[string]int8, key string) bool { return t[key] > 5 }
func swap(o order) (old order) { old, previous = previous, o; return }
func takeInto(out *order) { *out = previous }
func decodeInto(out *order, data []byte) { *out = order{string(data)} }
type summary struct{ last order; sums map[string]uint16 }
func work(string)
func notify(any, string) {}
func request() (*Msg, error)
var (
	waiting queue; ranks ranked; text bytes.Buffer; previous order; batch [2]order; later func(); seen sync.Map; names map[string]string
	counts map[string]int; tries tally; shop site; orders ledger; report page; layout *template.Template
	box envelope; backlog chan order; encoder = json.NewEncoder(&text); buffered = bufio.NewWriter(bufio.NewWriter(&text))
	day summary; query url.Values
	_, _, _, _ = fmt.Sprint, io.Copy, os.Stderr, maps.Copy[tally, tally]
)
func consume(messages chan *Msg) {
for m := range messages {
var o order
json.Unmarshal(m.Data, &o)
`
	p := Package{Path: "p", Positions: token.NewFileSet(), Importer: standard}
	file := must.Get(parser.ParseFile(p.Positions, "p.go", start+turn+"\n}}", 0))
	p.Files = []*ast.File{file}
	edits, err := Edits(p)
	must.Succeed(t, err)
	var added strings.Builder
	for _, e := range edits[file] {
		if int(e.At-file.FileStart) >= len(start) {
			added.WriteString(e.Text)
		}
	}
	return added.String()
}

func TestKeptDataEndsTheWorkOnAMessageHoweverItWasKept(t *testing.T) {
	for turn, ends := range map[string]bool{
		"heap.Push(&ranks, o)\nwork(heap.Pop(&ranks).(order).user)":                                       true,
		"work(waiting.take().user)\nwaiting.put(o)":                                                       true,
		"work(text.String())\nfmt.Fprint(&text, o.user)":                                                  true,
		"work(text.String())\njson.NewEncoder(&text).Encode(o)":                                           true,
		"work(previous.user)\njson.Unmarshal(m.Data, &previous)":                                          true,
		"json.Unmarshal(m.Data, &batch[1])\nwork(batch[0].user)":                                          true,
		"notify(&previous, o.user)\nwork(o.user)":                                                         false,
		"work(report.text)\nlayout.Execute(&report, o)":                                                   true,
		"counts[o.user]++\nfor user := range counts { work(user) }":                                       true,
		"counts[o.user]++\nwork(fmt.Sprint(counts[o.user], len(counts)))":                                 false,
		"tries[o.user]++\nif !tries.over(o.user) { work(o.user) }":                                        false,
		"tries[o.user]++\nif !isOver(tries, o.user) { work(o.user) }":                                     false,
		"tries[o.user]++\nwork(fmt.Sprint(tries))":                                                        true,
		"tries[o.user]++\nnotify(tries, o.user)":                                                          true,
		"tries[o.user]++\nfunc(t tally) { for k := range t { work(k) } }(tries)":                          true,
		"work(previous.user)\nprevious = order{user: string(m.Data)}":                                     true,
		"work(previous.user)\nprevious = order{user: \"none\"}":                                           false,
		"work(previous.user)\nvar x order\nx.user = o.user\nprevious = x":                                 true,
		"work(previous.user)\nvar x order\nx.user = \"none\"\nprevious = x":                               false,
		"work(report.text)\nx := new(page)\nx.Write(m.Data)\nreport = *x":                                 true,
		"work(shop.name)\nvar b bytes.Buffer\nb.Write(m.Data)\nshop.name = b.String()":                    true,
		"work(shop.name)\nencoder.Encode(o)\nshop.name = text.String()\ntext.Reset()":                     true,
		"if err := encoder.Encode(o); err == nil { continue }\nwork(text.String())\ntext.Reset()":         true,
		"encoder.Encode(o)\nif text.Len() < 99 { continue }\nwork(text.String())\ntext.Reset()":           true,
		"encoder.Encode(o)\nif text.Len() > 99 { work(text.String()); text.Reset() }":                     true,
		"encoder.Encode(o)\nwork(text.String())\ntext.Reset()\nencoder.Encode(o)":                         true,
		"defer encoder.Encode(o)\nwork(text.String())\ntext.Reset()":                                      true,
		"json.NewEncoder(buffered).Encode(o)\nfmt.Fprint(buffered, o)\nwork(text.String())\ntext.Reset()": true,
		"encoder = json.NewEncoder(buffered)\nencoder.Encode(o)\nwork(text.String())\ntext.Reset()":       true,
		"fmt.Println(&day)\nday.last = o":                                                                 false,
		"work(swap(o).user)":                                                                              true,
		"var old order\ntakeInto(&old)\nwork(old.user)\nprevious = o":                                     true,
		"var own order\ndecodeInto(&own, m.Data)\nwork(own.user)\nprevious = o":                           false,
		"counts[o.user] += 2\nfor user := range counts { work(user) }":                                    true,
		"counts[o.user] += 2\nwork(fmt.Sprint(counts[o.user]))":                                           false,
		"maps.Copy(tries, tally{o.user: 1})\nfor user := range tries { work(user) }":                      true,
		"maps.Copy(tries, tally{o.user: 1})\nwork(o.user)":                                                false,
		"query.Add(\"user\", o.user)\nwork(query.Encode())":                                               true,
		"query.Add(\"user\", o.user)\nwork(o.user)":                                                       false,
		"work(fmt.Sprint(&day))\nday.last = o":                                                            true,
		"work(fmt.Sprint(day))\nday.last.user = string(m.Data)":                                           true,
		"day.sums[o.user]++\nwork(fmt.Sprint(day))":                                                       true,
		"day.last = o\nwork(fmt.Sprint(day))":                                                             false,
		"day.last.user = string(m.Data)\nwork(fmt.Sprint(day))":                                           false,
		"work(fmt.Sprint(summary{o, nil}))\nday.last = o":                                                 false,
		"text.Truncate(0)\nencoder.Encode(o)\nwork(text.String())":                                        false,
		"text.Truncate(1)\nencoder.Encode(o)\nwork(text.String())":                                        true,
		"later()\nlater = func() { work(o.user) }":                                                        true,
		"if name, ok := names[o.user]; ok { work(name) }\nnames[o.user] = o.user":                         true,
		"if old, ok := seen.LoadOrStore(0, o); ok { work(old.(order).user) }":                             true,
		"heap.Push(&ranks, o)\nwaiting.put(o)\nfmt.Fprint(&text, o.user)":                                 false,
		"json.Unmarshal(m.Data, &previous)\nwork(previous.user)":                                          false,
		"if err := json.Unmarshal(m.Data, &previous); err == nil { work(previous.user) }":                 false,
		"text.Reset()\nfmt.Fprint(&text, o.user)\nwork(text.String())":                                    false,
		"fmt.Fprint(os.Stderr, o.user)\nwork(os.Stderr.Name())":                                           false,
		"if _, ok := names[o.user]; ok { continue }\nnames[o.user] = o.user":                              false,
		"if _, ok := seen.LoadOrStore(o.user, true); ok { continue }":                                     false,
		"if _, ok := seen.Load(o.user); ok { continue }\nseen.Store(o.user, true)":                        false,
	} {
		if added := editsOfTurn(t, turn); strings.Contains(added, "lullDrop()") != ends {
			t.Errorf("%q: want ends=%v, got %s", turn, ends, added)
		}
	}
}

func TestATurnThatKeepsNoOthersDataStaysWithItsMessage(t *testing.T) {
	for _, turn := range []string{
		"tries[o.user]++\nif !isOver(tries, o.user) { work(o.user) }\nfor range (tally{}) {}",
		"counts[o.user] += 2\nwork(fmt.Sprint(counts[\"all\"]))\nfor range (map[string]int{}) {}",
		"http.Handle(o.user, &shop)\nwork(shop.name)",
		"work(orders.get(o.user).user)\norders.set(o.user, o)",
	} {
		var lost error
		if strings.Contains(editsOfTurn(t, turn), "lullDrop()") {
			lost = fmt.Errorf("%q ends the work on its message", turn)
		}
		knownbug.Expect(t, "indirect-code-loses-tag", lost)
	}
}

func TestAReusedBufferOrSlotKeepsItsTurnsMessage(t *testing.T) {
	for _, turn := range []string{
		"encoder.Encode(o)\nwork(text.String())\ntext.Reset()",
		"encoder.Encode(o)\nio.Copy(os.Stderr, &text)",
		"batch[1].user = string(m.Data)\nfunc(*order) {}(&batch[1])",
	} {
		var lost error
		if strings.Contains(editsOfTurn(t, turn), "lullDrop()") {
			lost = fmt.Errorf("%q ends the work on its message", turn)
		}
		knownbug.Expect(t, "reused-buffer-loses-tag", lost)
	}
}

func TestATurnThatWorksOnOthersDataLeavesItsMessage(t *testing.T) {
	const flush = "{ kept = append(kept, s); work(kept[0]) }"
	for turn, ends := range map[string]bool{
		"slot := &batch[1]\nslot.user = string(m.Data)\nwork(batch[0].user)":                      true,
		"slot := &batch[1]\nslot.user = string(m.Data)\nwork(fmt.Sprint(batch))":                  true,
		"batch[1].user = string(m.Data)\nwork(batch[0].user)":                                     true,
		"batch[1].user = string(m.Data)\nwork(fmt.Sprint(batch[0]))":                              true,
		"slot := &batch[1]\nslot.user = string(m.Data)\nwork(slot.user + o.user)":                 false,
		"backlog <- o\nwork(o.user)":                                                              false,
		"backlog <- o\nwork((<-backlog).user)":                                                    true,
		"encoder.Encode(o)\nwork(text.String())":                                                  true,
		"fmt.Fprint(buffered, o)\nwork(text.String())":                                            true,
		"text.Reset()\nencoder.Encode(o)\nwork(text.String())":                                    false,
		"var b bytes.Buffer\ne := json.NewEncoder(&b)\ne.Encode(o)\nwork(b.String())":             false,
		"var kept []string\nsubscribe(messages, func(s string) " + flush + ")":                    true,
		"var kept []string\nsubscribe(messages, logged(func(s string) " + flush + "))":            true,
		"var kept []string\n_ = router{map[string]handler{o.user: func(s string) " + flush + "}}": true,
		"var kept []string\nfor s := range all(messages) " + flush:                                true,
		"var kept []string\nfor s := range once(o.user) " + flush:                                 false,
		"var kept []string\nadd := func(s string) " + flush + "\nadd(o.user)":                     false,
		"subscribe(messages, func(s string) { var kept []string; " + flush + " })":                false,
	} {
		if added := editsOfTurn(t, turn); strings.Contains(added, "lullDrop()") != ends {
			t.Errorf("%q: want ends=%v, got %s", turn, ends, added)
		}
	}
}

// Only the running program knows whether the second is a reply, which is no work of its own.
func TestASecondMessageInAHeadIsOnlyDoubted(t *testing.T) {
	added := editsOfTurn(t, "if reply, err := request(); err == nil { work(string(reply.Data)) }")
	if !strings.Contains(added, "reply.LullMessage().Doubt()") || strings.Contains(added, "Take()") || strings.Contains(added, "lullDrop()") {
		t.Errorf("it added %s", added)
	}
}
