package main

import (
	"fmt"
	"io"

	"gopkg.in/yaml.v3"

	v1 "example.test/calls/own/api/v1"
	"example.test/calls/own/lib"
)

type record struct{ id int }

//go:noinline
func (record) kind() string { return "main" }

type audited struct{ record }

// An order has the id and the kind of its record. Those of its Model are shallower, but another package's.
type order struct {
	lib.Model
	audited
}

// A copied has the fields of another package.
type copied lib.Model

type both struct {
	copied
	audited
}

// Its method hides the field of what it embeds.
type masked struct{ v1.Item }

//go:noinline
func (masked) Name() string { return "method" }

// Only a global's initial value has a secret, so the debug information lacks that type.
type secret struct{ n int }

var sealed any = secret{4}

type kinded interface{ kind() string }

type part struct {
	Name   string
	Parts  []*part
	Parent *part
}

func tree(depth int, parent *part) *part {
	p := &part{Name: fmt.Sprint("the part that is at level ", depth), Parent: parent}
	for range min(depth, 3) {
		p.Parts = append(p.Parts, tree(depth-1, p))
	}
	return p
}

func retrier(attempts int, label string) func() (int, string) {
	tried := 0
	return func() (int, string) {
		tried++
		return attempts - tried, label
	}
}

var (
	placed         = order{lib.New(), audited{record{222}}}
	twice          = both{copied(lib.New()), audited{record{333}}}
	model   any    = lib.New()
	own     kinded = record{}
	mask           = masked{v1.Item{Name: "field"}}
	item           = &v1.Item{Name: "hat"}
	node           = &yaml.Node{Kind: yaml.ScalarNode, Value: "7"}
	request        = tree(4, nil)
	retry          = retrier(3, "card")
)

//go:noinline
func use(list ...any) { fmt.Fprint(io.Discard, len(list)) }

func earlier() any {
	type mark struct{ n int }
	return mark{3}
}

//go:noinline
func names() {
	type mark struct{ n int }
	var v, other any = mark{3}, earlier()
	typed := &mark{}
	use(v, other) // @names
	use(v, other, typed)
}

//go:noinline
func generic[T any](T) {
	type mark struct{ n int }
	var v any = mark{3}
	use(v) // @generic
	use(v)
}

// A MessageState marks a message as protobuf's.
type MessageState struct{}

// A lazy message is laid out like one of protobuf's opaque API, which decodes a field when its getter is first called.
type lazy struct {
	state                 MessageState //nolint:unused // only a reader looks
	xxx_hidden_Item       *v1.Item
	xxx_hidden_Other      *v1.Item
	XXX_lazyUnmarshalInfo *string
}

//go:noinline
func (m *lazy) GetItem() *v1.Item {
	if m.xxx_hidden_Item == nil {
		m.xxx_hidden_Item = &v1.Item{Name: *m.XXX_lazyUnmarshalInfo}
	}
	return m.xxx_hidden_Item
}

//go:noinline
func (m *lazy) GetOther() *v1.Item { return m.xxx_hidden_Other }

var undecoded = &lazy{XXX_lazyUnmarshalInfo: &item.Name}
