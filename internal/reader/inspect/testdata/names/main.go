// Names has names that only the source can tell apart. It runs visit for each line of input.
package main

import (
	"bufio"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"sync/atomic"
	"unsafe"

	"example.test/names/b/config"
	. "example.test/names/dotted" //nolint:revive,staticcheck // a way to import
	"example.test/names/go-kit"
	bounds "example.test/names/limits"
	"example.test/names/yaml.v3"
)

// Region is hidden in other packages.
var Region = "main"

var (
	limit  = 100
	unused = 1 //nolint:unused // so the linker drops it
)

const sides = 5 //nolint:unused // the DWARF has it

// T is hidden by a type parameter.
type T int8

type pair[K comparable, V any] struct {
	key   K
	value V
}

//go:noinline
func sink(...any) {}

//go:noinline
func visit(state bounds.State, node any, pairs any, send chan<- int, call any, shape any) {
	const limit = 3
	type entry struct{ n int }
	var boxed any = entry{limit}
	sink(state, node, pairs, send, call, shape, boxed) // @visit
	sink(&boxed)
}

//go:noinline
func first[T comparable](v, w T) {
	sink(v, w) // @generic
}

var current atomic.Pointer[yaml.Node]

//go:noinline
func serve(header http.Header, query url.Values, err error) {
	sink(header, query, err, &current) // @serve
}

type shelf[T any] struct{ items []T }

//go:noinline
func (s *shelf[T]) put(item T) {
	sink()
	s.items = append(s.items, item) // @put
}

func main() {
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		sink(&config.Region, &Dotted, &tools.Count, &Region, &limit, T(1))
		visit(bounds.Paid, yaml.Root, pair[string, *yaml.Node]{"k", yaml.Root}, nil, func(string, ...int) error { return nil }, map[string]struct{ x, Y byte }{"k": {1, 2}})
		first(7, 7) // @uses
		first("s", "t")
		first(yaml.Root, nil)
		sink(later())
		text := fmt.Sprint("order ", limit)
		label(unsafe.StringData(text), text)
		current.Store(yaml.Root)
		serve(http.Header{"X-Id": {"7", "8"}}, url.Values{"q": {"hat"}}, &os.PathError{Op: "open"})
		(&shelf[*yaml.Node]{}).put(yaml.Root)
		fmt.Println("ok")
	}
}

//go:noinline
func label(first *byte, text string) {
	sink()
	sink(first, text) // @label
}
