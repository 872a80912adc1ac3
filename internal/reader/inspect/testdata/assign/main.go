// Assign keeps pairs of equal worlds. The debugger changes one of a pair, compiled code makes
// the same assignment to the other, and the two are compared. All the while the heap is
// being collected, and the worlds are among the last things to be marked.
package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"unsafe"
)

type node struct {
	id, check int
	name      string
}

func (n *node) Error() string { return n.name }

func newNode(id int) *node { return &node{id, ^id, "node " + strconv.Itoa(id)} }

type record struct {
	flag bool
	n    *node
	text string
}

//nolint:unused // by the statements that the test adds
type world struct {
	i       int
	small   int8
	u       uint32
	f       float64
	f32     float32
	c       complex128
	flag    bool
	text    string
	n       *node
	p       *int
	bytes   []byte
	nodes   []*node
	m       map[string]int
	ch      chan int
	fn      func() int
	box     any
	err     error
	rec     record
	pair    [2]*node
	records []record
	byName  map[string]*node
}

func one() int { return 1 } //nolint:unused // as are those

func newWorld(id int) world {
	text := func() string { return "text " + strconv.Itoa(id) }
	return world{
		i: id, small: int8(id), f: float64(id) / 3, text: text(), n: newNode(id), p: new(id), bytes: []byte(text()),
		nodes: []*node{newNode(id + 1), newNode(id + 2)}, m: map[string]int{"k": id}, ch: make(chan int, 1+id%9),
		fn: func() int { return id }, box: record{n: newNode(id + 3)}, err: errors.New(text()), rec: record{true, newNode(id + 4), text()},
		pair: [2]*node{newNode(id + 5)}, records: []record{{n: newNode(id + 6)}}, byName: map[string]*node{"k": newNode(id + 7)},
	}
}

// spell writes all that a value leads to, and checks each node.
func spell(out *strings.Builder, v reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface, reflect.Map, reflect.Slice, reflect.Func, reflect.Chan:
		if v.IsNil() {
			out.WriteString("nil ")
			return
		}
	}
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		fmt.Fprint(out, v.Elem().Type(), ":")
		spell(out, v.Elem())
	case reflect.Struct:
		if v.Type() == reflect.TypeFor[node]() && v.Field(0).Int() != ^v.Field(1).Int() {
			panic("a node has been freed")
		}
		for i := range v.NumField() {
			spell(out, v.Field(i))
		}
	case reflect.Slice, reflect.Array:
		fmt.Fprint(out, v.Len(), "[")
		for i := range v.Len() {
			spell(out, v.Index(i))
		}
	case reflect.Map:
		spell(out, v.MapIndex(reflect.ValueOf("k")))
	case reflect.Func:
		fmt.Fprint(out, (*(*func() int)(v.Addr().UnsafePointer()))(), " ")
	case reflect.Chan:
		fmt.Fprint(out, v.Cap(), " ")
	default:
		fmt.Fprintf(out, "%q ", fmt.Sprint(v))
	}
}

func spellAll(worlds ...world) string {
	var out strings.Builder
	spell(&out, reflect.ValueOf(worlds))
	return out.String()
}

type link struct {
	next  *link
	pairs *[2]world
}

const pairs = 32

var (
	chain *link
	// hidden does not show the collector a short way to the worlds.
	hidden  [pairs]uintptr
	globals [2]world
	// These are for a pause with no breakpoint.
	w, g, fresh *world
	sentinel    = io.EOF //nolint:unused // read by the debugger
	garbage     []*node
)

func worldOf(round, side int) *world {
	return &(*(**[2]world)(unsafe.Pointer(&hidden[round%pairs])))[side]
}

// play runs one side of a round. It returns what its world held before, as a request might have read.
//
//go:noinline
func play(round, side, statement int, stop bool) (before world, after string) { //nolint:unparam // the test adds the cases
	w, g, fresh := worldOf(round, side), &globals[side], new(newWorld(round))
	before = *w
	local, onStack := *w, round
	buffer := [4]byte{'a', 'b', 'c', byte(round)}
	stackText, stackNode, stackBytes := string(buffer[:]), node{round, ^round, "on the stack"}, buffer[:]
	if stop {
		pause() // @stop
	}
	switch statement {
	// @statements
	default:
	}
	if len(w.bytes) > 0 { // an assigned slice can be written
		w.bytes[0] = same(w.bytes[0])
	}
	if len(stackText)+len(stackBytes)+stackNode.id != 8+onStack {
		panic("the frame has changed")
	}
	return before, spellAll(*w, *g, local, *fresh)
}

//go:noinline
func same(b byte) byte { return b }

//go:noinline
func pause() {}

// renew gives a world objects that nothing else has.
func renew(round int) {
	for side := range 2 {
		*worldOf(round, side) = newWorld(round * 10)
		if round%pairs == 0 {
			globals[side] = newWorld(round * 100)
		}
	}
}

func main() {
	for i := range 60_000 {
		if chain = (&link{next: chain}); i < pairs {
			chain.pairs = new([2]world)
			hidden[i] = uintptr(unsafe.Pointer(chain.pairs))
			renew(i)
		}
	}
	go func() {
		for {
			runtime.GC()
		}
	}()
	go func() {
		for garbage = make([]*node, 512); ; runtime.Gosched() {
			for i := range garbage {
				garbage[i] = newNode(-i)
			}
		}
	}()
	var held [pairs / 2]world
	var changed string
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		var command string
		var round, statement int
		_, _ = fmt.Sscan(in.Text(), &command, &round, &statement)
		switch slot := &held[round%len(held)]; command {
		case "stop":
			spellAll(*slot)
			*slot, changed = play(round, 0, -1, true)
		case "expose":
			w, g, fresh = worldOf(round, 0), &globals[0], new(newWorld(round))
			spellAll(*slot)
			*slot = *w
		case "compare":
			_, want := play(round, 1, statement, false)
			if w != nil {
				changed, w, g = spellAll(*w, *g, *slot, *fresh), nil, nil
			}
			if renew(round + pairs/4); changed != want {
				fmt.Printf("got %s, want %s\n", changed, want)
				continue
			}
		}
		fmt.Println("ok")
	}
}
