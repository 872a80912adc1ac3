// Kinds passes a value of each kind to one function, again and again.
package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
)

type level int

const high level = 7

type node struct {
	Name string
	Next *node
}

type kinds struct {
	Bool                      bool
	Int                       int
	Byte                      byte
	Float                     float64
	Complex                   complex64
	Level                     level
	Text, Long, Binary        string
	Array                     [2]int8
	Slice, Empty, NilSlice    []string
	Many                      []uint16
	Map, NilMap               map[string]node
	Struct                    node
	Pointer, NilPointer, Ring *node
	Any, NilAny               any
	Error                     error
	Func, NilFunc             func()
	Deep                      [][][]int
}

func main() {
	k := &kinds{
		Bool: true, Int: -3, Byte: 200, Float: 1.5, Complex: 1 + 2i, Level: high,
		Text: "a\n\"é\"", Long: strings.Repeat("long ", 20), Binary: "\xff\x00",
		Array: [2]int8{1, -1}, Slice: []string{"a", ""}, Empty: []string{}, Many: make([]uint16, 100),
		Map: map[string]node{"a": {Name: "in a map"}}, Struct: node{Name: "s"}, Pointer: &node{Name: "p"}, Ring: &node{Name: "ring"},
		Any: node{Name: "boxed"}, Error: errors.New("no stock"), Func: main, Deep: [][][]int{{{1}}},
	}
	k.Ring.Next = k.Ring
	for ; ; time.Sleep(10 * time.Millisecond) {
		look(k, 8)
	}
}

func look(k *kinds, next int) { fmt.Fprint(io.Discard, k.Int, next) }
