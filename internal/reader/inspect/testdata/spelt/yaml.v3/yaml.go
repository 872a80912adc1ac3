// Package yaml has a dot in its path.
package yaml

// A Node has a method.
type Node struct{ line int }

//go:noinline
func (n *Node) decode() int { return n.line }

//go:noinline
func run(f func()) { f() }

// Marshal has a literal.
//
//go:noinline
func Marshal(n *Node) int {
	run(func() {
		n.line++
	})
	return n.decode()
}

// A Set is generic.
type Set[T any] struct{ items []T }

// Add takes a pointer.
//
//go:noinline
func (s *Set[T]) Add(item T) {
	run(func() {
		s.items = append(s.items, item)
	})
}

// Len takes a value.
//
//go:noinline
func (s Set[T]) Len() int { return len(s.items) }

// First is generic.
//
//go:noinline
func First[T any](items []T) T { return items[0] }
