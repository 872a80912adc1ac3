// Faulting has statements of several lines, each of which runs once and panics in an operand on a later line.
package main

import "fmt"

type order struct{ id int }

//go:noinline
func use(int, int) {}

//go:noinline
func index(ids []int, n int) {
	use(n, n)
	use( // @index
		n,
		ids[n],
	)
}

//go:noinline
func field(o *order, n int) {
	use(n, n)
	use( // @field
		n,
		o.id,
	)
}

//go:noinline
func quotient(n int) {
	use(n, n)
	use( // @quotient
		n,
		1/n,
	)
}

//go:noinline
func single(ids []int, n int) {
	switch n {
	case 0:
		use(n, n) // @single
	case 1:
		use(n, ids[n])
	}
}

func survive(f func()) {
	defer func() { _ = recover() }()
	f()
}

func main() {
	fmt.Scanln() //nolint:errcheck // any line will do
	survive(func() { index(nil, 0) })
	survive(func() { field(nil, 0) })
	survive(func() { quotient(0) })
	single(nil, 0)
	fmt.Println("ok")
}
