package turns

import (
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/weave/keep"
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
	p := keep.Package{Path: "p", Positions: token.NewFileSet(), Importer: standard, Around: Edits}
	file := must.Get(parser.ParseFile(p.Positions, "p.go", start+turn+"\n}}", 0))
	p.Files = []*ast.File{file}
	edits, err := keep.Edits(p)
	must.Succeed(t, err)
	var added strings.Builder
	for _, e := range edits[file] {
		if int(e.At-file.FileStart) >= len(start) {
			added.WriteString(e.Text)
		}
	}
	return added.String()
}

// Some of these turns work on an earlier message's data, and some only on their own. Nothing tells the two kinds apart for sure.
func TestNoUseOfDataEndsATurn(t *testing.T) {
	for _, turn := range []string{
		"heap.Push(&ranks, o)\nwork(heap.Pop(&ranks).(order).user)",
		"work(waiting.take().user)\nwaiting.put(o)",
		"work(text.String())\nfmt.Fprint(&text, o.user)",
		"work(text.String())\njson.NewEncoder(&text).Encode(o)",
		"work(previous.user)\njson.Unmarshal(m.Data, &previous)",
		"json.Unmarshal(m.Data, &batch[1])\nwork(batch[0].user)",
		"notify(&previous, o.user)\nwork(o.user)",
		"work(report.text)\nlayout.Execute(&report, o)",
		"counts[o.user]++\nfor user := range counts { work(user) }",
		"counts[o.user]++\nwork(fmt.Sprint(counts[o.user], len(counts)))",
		"tries[o.user]++\nif !tries.over(o.user) { work(o.user) }",
		"tries[o.user]++\nif !isOver(tries, o.user) { work(o.user) }",
		"tries[o.user]++\nwork(fmt.Sprint(tries))",
		"tries[o.user]++\nnotify(tries, o.user)",
		"tries[o.user]++\nfunc(t tally) { for k := range t { work(k) } }(tries)",
		"work(previous.user)\nprevious = order{user: string(m.Data)}",
		"work(previous.user)\nprevious = order{user: \"none\"}",
		"work(previous.user)\nvar x order\nx.user = o.user\nprevious = x",
		"work(previous.user)\nvar x order\nx.user = \"none\"\nprevious = x",
		"work(report.text)\nx := new(page)\nx.Write(m.Data)\nreport = *x",
		"work(shop.name)\nvar b bytes.Buffer\nb.Write(m.Data)\nshop.name = b.String()",
		"work(shop.name)\nencoder.Encode(o)\nshop.name = text.String()\ntext.Reset()",
		"if err := encoder.Encode(o); err == nil { continue }\nwork(text.String())\ntext.Reset()",
		"encoder.Encode(o)\nif text.Len() < 99 { continue }\nwork(text.String())\ntext.Reset()",
		"encoder.Encode(o)\nif text.Len() > 99 { work(text.String()); text.Reset() }",
		"encoder.Encode(o)\nwork(text.String())\ntext.Reset()\nencoder.Encode(o)",
		"defer encoder.Encode(o)\nwork(text.String())\ntext.Reset()",
		"json.NewEncoder(buffered).Encode(o)\nfmt.Fprint(buffered, o)\nwork(text.String())\ntext.Reset()",
		"encoder = json.NewEncoder(buffered)\nencoder.Encode(o)\nwork(text.String())\ntext.Reset()",
		"fmt.Println(&day)\nday.last = o",
		"work(swap(o).user)",
		"var old order\ntakeInto(&old)\nwork(old.user)\nprevious = o",
		"var own order\ndecodeInto(&own, m.Data)\nwork(own.user)\nprevious = o",
		"counts[o.user] += 2\nfor user := range counts { work(user) }",
		"counts[o.user] += 2\nwork(fmt.Sprint(counts[o.user]))",
		"maps.Copy(tries, tally{o.user: 1})\nfor user := range tries { work(user) }",
		"maps.Copy(tries, tally{o.user: 1})\nwork(o.user)",
		"query.Add(\"user\", o.user)\nwork(query.Encode())",
		"query.Add(\"user\", o.user)\nwork(o.user)",
		"work(fmt.Sprint(&day))\nday.last = o",
		"work(fmt.Sprint(day))\nday.last.user = string(m.Data)",
		"day.sums[o.user]++\nwork(fmt.Sprint(day))",
		"day.last = o\nwork(fmt.Sprint(day))",
		"day.last.user = string(m.Data)\nwork(fmt.Sprint(day))",
		"work(fmt.Sprint(summary{o, nil}))\nday.last = o",
		"text.Truncate(0)\nencoder.Encode(o)\nwork(text.String())",
		"text.Truncate(1)\nencoder.Encode(o)\nwork(text.String())",
		"later()\nlater = func() { work(o.user) }",
		"if name, ok := names[o.user]; ok { work(name) }\nnames[o.user] = o.user",
		"if old, ok := seen.LoadOrStore(0, o); ok { work(old.(order).user) }",
		"heap.Push(&ranks, o)\nwaiting.put(o)\nfmt.Fprint(&text, o.user)",
		"json.Unmarshal(m.Data, &previous)\nwork(previous.user)",
		"if err := json.Unmarshal(m.Data, &previous); err == nil { work(previous.user) }",
		"text.Reset()\nfmt.Fprint(&text, o.user)\nwork(text.String())",
		"fmt.Fprint(os.Stderr, o.user)\nwork(os.Stderr.Name())",
		"if _, ok := names[o.user]; ok { continue }\nnames[o.user] = o.user",
		"if _, ok := seen.LoadOrStore(o.user, true); ok { continue }",
		"if _, ok := seen.Load(o.user); ok { continue }\nseen.Store(o.user, true)",
		"tries[o.user]++\nif !isOver(tries, o.user) { work(o.user) }\nfor range (tally{}) {}",
		"counts[o.user] += 2\nwork(fmt.Sprint(counts[\"all\"]))\nfor range (map[string]int{}) {}",
		"http.Handle(o.user, &shop)\nwork(shop.name)",
		"work(orders.get(o.user).user)\norders.set(o.user, o)",
		"encoder.Encode(o)\nwork(text.String())\ntext.Reset()",
		"encoder.Encode(o)\nio.Copy(os.Stderr, &text)",
		"batch[1].user = string(m.Data)\nfunc(*order) {}(&batch[1])",
		"slot := &batch[1]\nslot.user = string(m.Data)\nwork(batch[0].user)",
		"slot := &batch[1]\nslot.user = string(m.Data)\nwork(fmt.Sprint(batch))",
		"batch[1].user = string(m.Data)\nwork(batch[0].user)",
		"batch[1].user = string(m.Data)\nwork(fmt.Sprint(batch[0]))",
		"slot := &batch[1]\nslot.user = string(m.Data)\nwork(slot.user + o.user)",
		"backlog <- o\nwork(o.user)",
		"backlog <- o\nwork((<-backlog).user)",
		"encoder.Encode(o)\nwork(text.String())",
		"fmt.Fprint(buffered, o)\nwork(text.String())",
		"text.Reset()\nencoder.Encode(o)\nwork(text.String())",
		"var b bytes.Buffer\ne := json.NewEncoder(&b)\ne.Encode(o)\nwork(b.String())",
		"var kept []string\nsubscribe(messages, func(s string) { kept = append(kept, s); work(kept[0]) })",
		"var kept []string\nfor s := range all(messages) { kept = append(kept, s); work(kept[0]) }",
		"own := envelope{m}\nwork(string(own.last.Data))",
		"day.last, orders = o, nil\nwork(next(messages))",
	} {
		added := editsOfTurn(t, turn+"\nwork(o.user)")
		if strings.Contains(added, "lullDrop()") || strings.Contains(added, "Doubt") || strings.Count(added, "lullResume(lullWork_") > 1+strings.Count(turn, "continue") {
			t.Errorf("%q: it added %s", turn, added)
		}
	}
}

func TestAnAppendEndsNoTurn(t *testing.T) {
	plain, appending := editsOfTurn(t, "work(o.user)"), editsOfTurn(t, "query[o.user] = append(query[o.user], o.user)\nwork(o.user)")
	if want := strings.Count(plain, "lullResume("); want == 0 || strings.Count(appending, "lullResume(") != want {
		t.Errorf("it added %s, and with no append %s", appending, plain)
	}
}

func TestReceivingASecondMessageEndsATurn(t *testing.T) {
	if added := editsOfTurn(t, "work(string((<-messages).Data))"); !strings.Contains(added, "lullDrop()") {
		t.Errorf("it added %s", added)
	}
}

func TestAMessageThatMayBeReplacedIsDoubted(t *testing.T) {
	for _, replace := range []string{"notify(&m, o.user)", "for m = range messages { break }", "func() { m = <-messages }()"} {
		if added := editsOfTurn(t, replace+"\nwork(string(m.Data))"); !strings.Contains(added, "m.LullMessage().Doubt()") {
			t.Errorf("%q: it added %s", replace, added)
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
