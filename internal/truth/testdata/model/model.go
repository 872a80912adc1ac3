// Package model has the types and helpers of every generated program.
package model

import (
	"context"
	"iter"
	"strconv"

	"google.golang.org/protobuf/types/known/durationpb"
)

// Turns is a loop's bound that the compiler does not know.
var Turns = 3

// Sum depends on every value that the program has used, and on their order.
var Sum uint32

type Item struct {
	Flag  bool
	Count int
}

type Parcel struct{ ID, City string }

type Base struct{ Weight int }

// Order is too large for registers.
type Order struct {
	Base
	Item  Item
	Name  string
	Sizes [3]int
}

type Shape interface{ Area(scale int) int }

type Square struct{ Side int }

// Framed is a Shape by an embedded interface, and Crate by an embedded struct.
type Framed struct{ Shape }

type Crate struct {
	Name string
	Base
}

type Box[T any] struct{ Value T }

func (s Square) Area(scale int) int {
	area := s.Side * Number(scale)
	return area % 1000
}

func (b *Base) Area(scale int) int {
	b.Weight++
	return b.Weight + scale
}

func (i *Item) Add(n int) {
	i.Count += n
}

func (b *Box[T]) Swap(next T) T {
	old := b.Value
	UseInt(1)
	b.Value = next
	UseInt(2)
	return old
}

func Pick[T any](first bool, a, b T) T {
	if first {
		return a
	}
	return b
}

func Fold[T any](items []T, start int, add func(int, T) int) int {
	total := start
	for _, item := range items {
		total = add(total, item)
	}
	UseInt(total)
	return total
}

// Count is inlined into the loops over it.
func Count(n int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range n {
			if !yield(i) {
				return
			}
		}
	}
}

//go:noinline
func Words(n int) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for i := range Turns {
			word := Word(n + i)
			if !yield(i, word) {
				return
			}
		}
	}
}

func Inlined(n int) int {
	return n ^ 21
}

func Larger(a, b int) int {
	if a > b {
		return a
	}
	return Number(b)
}

var held func()

// Run makes a literal escape.
//
//go:noinline
func Run(f func()) {
	held = f
	held()
}

//go:noinline
func Call(f func(int) int, n int) int {
	return f(n)
}

//go:noinline
func Number(n int) int {
	return (n&0xffff)*7%1000 + 2
}

//go:noinline
func Word(n int) string {
	return "w" + strconv.Itoa(n%1000)
}

//go:noinline
func Pair(n int) (int, string) {
	return n%50 + 3, Word(n)
}

//go:noinline
func MakeItem(n int) Item {
	return Item{n%2 == 0, n + 1}
}

//go:noinline
func MakeParcel(n int) Parcel {
	return Parcel{Word(n), "Oslo"}
}

//go:noinline
func MakeShape(n int) Shape {
	if n%2 == 0 {
		return Framed{Square{n % 9}}
	}
	return &Crate{"crate", Base{n % 9}}
}

//go:noinline
func MakeMessage(n int) *durationpb.Duration {
	return &durationpb.Duration{Seconds: int64(n), Nanos: 5}
}

type key struct{}

//go:noinline
func Start(ctx context.Context, n int) (context.Context, int) {
	return context.WithValue(ctx, key{}, n), n + 1
}

//go:noinline
func UseInt(n int) {
	Sum = Sum*31 + uint32(n)
}

//go:noinline
func UseString(s string) {
	Sum = Sum*31 + hash(s)
}

//go:noinline
func UseBool(b bool) {
	Sum = Sum*31 + hash(strconv.FormatBool(b))
}

func hash(s string) uint32 {
	return uint32(len(s)) + uint32((s + " ")[len(s)/2])<<8
}
