package main

import (
	"slices"
	"sort"
	"sync"
)

// Each line here that has a comment "runs N" runs N times in one call of lines.

func tiny(n int) int {
	return n*3 + started // runs 9
}

func clamp(n int) int {
	if n > 2 { // runs 10
		return 2 + started // runs 4
	}
	return pass(n) // runs 6
}

func larger[T int | float64 | string](a, b T) T {
	if a > b { // runs 4
		return pass(a) // runs 1
	}
	return pass(b) // runs 3
}

type box[T any] struct{ items []T }

func (b *box[T]) add(item T) {
	b.items = append(b.items, item) // runs 7
}

type meters struct{ n, scale int }

func (m meters) size() int {
	return m.n*m.scale + started // runs 3
}

type sizer interface{ size() int }

func finish(wg *sync.WaitGroup) {
	wg.Done() // runs 2
}

var lock sync.Mutex

//go:noinline
func guarded(n int) (result int) {
	lock.Lock()         // runs 4
	defer lock.Unlock() // runs 4
	if n%2 == 0 {       // runs 4
		return n // runs 2
	}
	defer func() { result++ }() // runs 2
	return -n                   // runs 2
}

//go:noinline
func branches(n int, words []string) (total int) {
	if n > 1 && words[n%2] == "a" || n == 0 { // runs 6
		total = pass(1) // runs 3
	} else if n == 3 { // runs 3
		total = pass(2) // runs 1
	}
	switch n { // runs 6
	case 0, 1:
		total += pass(3) // runs 2
	case 5:
		total += pass(4) // runs 1
	default:
		total += pass(5) // runs 3
	}
	words = append(words, "c")        // runs 6
	found := n > 2 && len(words) == n // runs 6
	use(found)                        // runs 6
	return total + len(words)         // runs 6
}

//go:noinline
func surcharge(cents, kilos int) int {
	if kilos > 1000 {
		cents += 2500 // @surcharge
	}
	return cents // runs 2
}

func isBlank(c byte) bool { return c == ' ' || c == '\t' || c == '\n' }

type shelf struct {
	items       []int
	left, right *shelf
}

func (s *shelf) put(n int) { s.items = append(s.items, n) }

func hasBlank(text string) bool {
	for i := range len(text) {
		if text[i] == ' ' {
			return true
		}
	}
	return false
}

// strays has lines whose statement marks are where only some of their runs pass.
//
//go:noinline
func strays(s *shelf, text string) {
	for i := range len(text) {
		c := pass(text[i])
		if isBlank(c) { // runs 5
			use(i) // runs 2
		}
		s.put(i) // runs 5
	}
	s.left = nil // runs 1
	s.right = s  // runs 1
	if len(text) > 9 {
		text = pass(text[1:])
	}
	n := 0
	if hasBlank(text) { // runs 1
		use(text) // runs 1
	}
	for {
		n = pass(n + 1) // runs 3
		if n == 3 {     // runs 3
			return
		}
	}
}

//go:noinline
func threaded(upper bool, c byte) {
	if upper && c > 'a' {
		use(1)
	} else if !upper && c < 'Z' { // @threaded
		use(2)
	}
}

//go:noinline
func putOff(n int, wanted bool) int {
	count := n*3 + 7 // @putOff
	if !wanted {
		return 0
	}
	return pass(count)
}

func indexOf(words []string, word string) int {
	for i, other := range words {
		if other == word { // @indexOf
			return i
		}
	}
	return -1
}

//go:noinline
func shadows(word string, words []string) string {
	if word := pass(word + "s"); word != "" {
		if i := indexOf(words, word); i >= 0 {
			use(word)
		}
	}
	return word
}

//go:noinline
func padding(n int, signed bool) []byte {
	size := pass(n) + 1
	if signed {
		size++ // @padding
	}
	return make([]byte, size)
}

//go:noinline
func skips(words []string, limit float64) {
	for _, word := range words {
		if word == "" || float64(len(word)) > limit {
			continue // @skipped
		}
		use(word)
	}
}

//go:noinline
func lines() {
	skips([]string{"a", "", "long", "b", "longer"}, 2)
	strays(new(shelf), "ab c\t")
	threaded(pass(true), 'B')
	use(padding(1, false))
	use(putOff(1, false))
	use(shadows("cat", []string{"cats"}))
	// The library's method is inlined in the wrapper that an interface calls.
	use(pass[sort.Interface](sort.IntSlice{2, 1}).Less(0, 1))
	use(surcharge(1, 1) + surcharge(1, 2000))
	total := tiny(pass(1)) + tiny(pass(2)) // runs 1
	for i := range 5 {
		total += tiny(i)                 // runs 5
		total += clamp(i) + clamp(4-i%5) // runs 5
	}
	total += pass(tiny)(3) + pass(tiny)(4) // runs 1
	use(larger(pass(1), 2))                // runs 1
	use(larger(pass(2.5), 1))              // runs 1
	use(larger(pass("a"), "b"))            // runs 1
	use(pass(larger[int])(1, 2))           // runs 1

	var numbers box[int]
	var words box[string]
	for i := range 3 {
		numbers.add(i) // runs 3
		words.add("w") // runs 3
	}
	pass(numbers.add)(4) // runs 1

	m := meters{pass(2), 3}
	total += m.size() + pass[sizer](m).size() + pass[sizer](&m).size() // runs 1

	var wg sync.WaitGroup
	wg.Add(2)      // runs 1
	go finish(&wg) // runs 1
	finish(&wg)    // runs 1
	wg.Wait()      // runs 1
	wg.Go(func() { // runs 1
		use(1) // runs 1
	})
	wg.Wait()

	slices.SortFunc(numbers.items, func(a, b int) int { return b - a }) // runs 1
	for i := range 4 {
		total += guarded(i) // runs 4
	}
	for i := range count(3) { // runs 1
		total += pass(i) // runs 3
	}
	for _, n := range slices.All([]int{1, 2}) {
		total += pass(n) // runs 2
	}
	for i := range 6 {
		total += branches(i, []string{"a", "b"}) // runs 6
	}
	for i := 0; i < pass(6); i++ {
		if i%3 == 0 { // runs 6
			continue // runs 2
		}
		total += pass(i) // runs 4
	}
	sink(total, words) // runs 1
}
