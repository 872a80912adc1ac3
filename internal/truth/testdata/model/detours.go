package model

import (
	"errors"
	"fmt"
	"reflect"
	"sort"
	"sync"
)

// A Label is called back by fmt, and a Fault by package errors.
type Label struct{ N int }

func (l Label) String() string {
	return Word(l.N)
}

type Fault struct{ Code int }

func (f *Fault) Error() string {
	return Word(f.Code)
}

func (f *Fault) Is(target error) bool {
	UseInt(f.Code)
	return target == nil
}

func IsFault(n int) bool {
	wrapped := fmt.Errorf("wrapped: %w", &Fault{n})
	return errors.Is(wrapped, errors.ErrUnsupported)
}

// Ranks is sorted through an interface that a library embeds.
type Ranks []int

func (r Ranks) Len() int {
	return len(r)
}

func (r Ranks) Less(i, j int) bool {
	return Number(r[i]) < Number(r[j])
}

func (r Ranks) Swap(i, j int) {
	r[i], r[j] = r[j], r[i]
}

func Rank(n int) int {
	ranks := Ranks{n, 9, 4}
	sort.Sort(sort.Reverse(ranks))
	sort.Slice(ranks, func(i, j int) bool {
		return ranks[i] < ranks[j]
	})
	return ranks[0]
}

func Once(f func()) {
	var once sync.Once
	once.Do(f)
	once.Do(f)
}

func Reflect(f func()) {
	reflect.ValueOf(f).Call(nil)
}

// Guard recovers from a panic of f.
func Guard(f func()) (failed bool) {
	defer func() {
		failed = recover() != nil
	}()
	f()
	UseInt(3)
	return false
}

//go:noinline
func Fail(n int) {
	defer UseInt(n)
	panic("failed")
}

// Tree yields from a recursion in which each call has a loop of its own.
func Tree(depth int) func(func(int) bool) {
	return func(yield func(int) bool) {
		if depth > 0 {
			for below := range Tree(depth - 1) {
				if !yield(Number(below)) {
					return
				}
			}
		}
		yield(depth)
	}
}
