package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

type (
	Level   int16
	Name    string
	Celsius float32
	Flag    bool
	ID      = uint16

	Pair struct {
		A int
		B string
	}
	Packed struct {
		X, Y int16
		Z    uint32
	}
	Padded struct {
		A int8
		B int64
		_ int32
		C [2]uint8
		D float32
	}
	Nested struct {
		N   int32
		In  Packed
		Tag any
		Two [5]Pair
	}
	Large  [20]int64
	Single struct{ P *Record }

	Box[T any] struct{ Value T }

	audit struct {
		author Name
		Level
	}
	Record struct {
		*audit
		Pair
		ID     ID
		next   *Record
		weight float64
		done   Flag
		tags   map[string]string
		items  []Pair
		grid   [3]uint8
		err    error
		raw    []byte
		count  atomic.Int64
	}
	Fault struct{ Code int }
	Cause struct{ Text string }
	Late  struct{}
)

func (f *Fault) Error() string { return "fault" }
func (c Cause) Error() string  { return c.Text }
func (Late) Error() string     { return "late" }
func (Late) Is(err error) bool { return err == io.EOF }
func (l Level) String() string { return "level" }

func (r *Record) GetNext() *Record {
	if r != nil {
		return r.next
	}
	return nil
}

func (r *Record) GetName() string {
	if r == nil {
		return ""
	}
	return r.B
}

func (r *Record) Heavy() bool { return r.weight > threshold }
func (p Pair) Size() int      { return len(p.B) + p.A }
func (b Box[T]) Get() T       { return b.Value }

const (
	Low Level = iota + 1
	High
	typed     int  = 7
	untyped        = 7
	huge           = 1 << 70
	letter         = 'x'
	threshold      = 2.5
	third          = float32(1) / 3
	greeting       = "sku-" + "1"
	owner     Name = "kim"
	always         = typed > 3
	patience       = 2 * time.Second
)

var (
	ints      = []int{0, 1, 2, -1, 7, math.MaxInt, math.MinInt}
	int8s     = [...]int8{-128, -1, 127, 5}
	int16s    = []int16{-32768, 300, 0}
	int32s    = []int32{math.MinInt32, 'é', 0x10FFFF, -1}
	int64s    = []int64{math.MinInt64, 1<<53 + 1, 64}
	uints     = []uint{math.MaxUint, 3, 0}
	uint16s   = []uint16{65535, 1, 256}
	uint32s   = []uint32{math.MaxUint32, 16777217, 2}
	uint64s   = []uint64{math.MaxUint64, 1<<63 + 1025, 9}
	uintptrs  = []uintptr{4096, 1, 0}
	float32s  = []float32{0.1, 16777216, float32(math.NaN()), -2.5, float32(math.Inf(1))}
	float64s  = []float64{19.99, math.NaN(), math.Copysign(0, -1), 1e300, -7.9, 5e-324, 3e9, 1e19}
	complexes = []complex128{1 + 2i, 0, complex(math.Inf(1), -0.5)}
	halves    = []complex64{0.1 + 3i, -1, 2i}
	degrees   = []Celsius{36.6, -40, 0}
	waits     = []time.Duration{patience, 1500 * time.Millisecond, -1}
	texts     = []string{"", "sku-1", "héllo, wörld", "\xff\x00", "SKU-1", " a ", strings.Repeat("long ", 70), strings.Repeat("long ", 70) + "!"}
	record    = &Record{
		audit: &audit{owner, High}, Pair: Pair{2, "b"}, ID: 9, weight: 2.75, done: true, tags: map[string]string{"sku-1": "b", "": "none"},
		items: make([]Pair, 2, 4), grid: [3]uint8{1, 255, 7}, err: errs[3], raw: []byte("sku-1"), next: &Record{Pair: Pair{1, "sku-1"}},
	}
	records = []*Record{record, nil, record.next}
	grid    = &[4]int{4, 3, 2, 1}
	boxes   = []any{
		1, "sku-1", 2.5, nil, Pair{2, "b"}, record, []int{1}, High, owner, int8(1), math.NaN(), Single{record}, Packed{1, 2, 3},
		Box[int]{7}, record.tags, io.EOF, Cause{"b"}, true, struct{ N int }{4}, [2]string{"a", "b"},
	}
	errs = []error{
		io.EOF, nil, &Fault{5}, fmt.Errorf("reading: %w", io.EOF), Cause{"b"}, errors.Join(Cause{"b"}, context.Canceled), (*Fault)(nil), Cause{"b"},
		&fs.PathError{Err: syscall.ENOENT}, fs.ErrNotExist, syscall.EPERM, fs.ErrPermission, Late{},
	}
	stringers = []fmt.Stringer{High, patience, nil}
	contexts  = []context.Context{context.Background(), cancelled(true), cancelled(false), context.WithValue(cancelled(true), Low, 1)}
	boxed     = Box[string]{"b"}
	queues    = []chan int{make(chan int, 3), nil, make(chan int)}
	timer     = time.NewTimer(time.Hour)
	callbacks = []func(int) error{nil, func(int) error { return nil }, nil}
	paddeds   = []Padded{{A: 1, B: 2, D: 0.5}, {A: 1, B: 2, D: 0.5}, {D: float32(math.NaN())}}
	noMap     map[int]Pair
	anyKeys   = map[any]int{1: 1, "sku-1": 2, Pair{2, "b"}: 3, nil: 4}
)

func cancelled(now bool) context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	if cancels = append(cancels, cancel); now {
		cancel()
	}
	return ctx
}

var cancels []context.CancelFunc

// A table's map has the keys at even places in its list.
type table[K comparable, V any] struct {
	m    map[K]V
	keys []K
}

func newTable[K comparable, V any](key func(int) K, value func(int) V) (t table[K, V]) {
	t.m = map[K]V{}
	for i := range 4000 { // enough for several tables
		t.keys = append(t.keys, key(i))
		t.m[key(i)] = value(i)
	}
	for i := 1; i < len(t.keys); i += 2 {
		delete(t.m, t.keys[i])
	}
	return t
}

func same(i int) int    { return i }
func text(i int) string { return strings.Repeat("k", i%300) + strings.Repeat(fmt.Sprint(i), min(i, 1)) }

var (
	byInt     = newTable(same, text)
	byText    = newTable(text, same)
	byShort   = newTable(func(i int) int16 { return int16(-i) }, func(i int) Large { return Large{19: int64(i)} })
	byWord    = newTable(func(i int) uint32 { return uint32(i) << 20 }, func(i int) *Record { return records[i%3] })
	byFloat   = newTable(func(i int) float64 { return float64(i) / 4 }, same)
	byComplex = newTable(func(i int) complex64 { return complex(float32(i), 0) }, same)
	byPair    = newTable(func(i int) Pair { return Pair{i, text(i % 9)} }, same)
	byPacked  = newTable(func(i int) Packed { return Packed{int16(i), -1, 5} }, same)
	byPadded  = newTable(func(i int) Padded { return Padded{A: 1, B: int64(i), D: float32(i % 2)} }, same)
	byNested  = newTable(func(i int) Nested { return Nested{int32(i), Packed{Z: 1}, boxes[i%6], [5]Pair{4: {i, "x"}}} }, same)
	byLarge   = newTable(func(i int) Large { return Large{18: int64(i)} }, same)
	byTriple  = newTable(func(i int) [3]uint8 { return [3]uint8{uint8(i), uint8(i >> 8), 7} }, same)
	byPointer = newTable(func(i int) *Fault { return &faults[i] }, same)
	byError   = newTable(func(i int) error { return []error{&faults[i], Cause{text(i)}}[i/2%2] }, same)
	byAny     = newTable(func(i int) any { return []any{i, text(i), Pair{i, "b"}, float32(i), Packed{X: int16(i)}}[i%5] }, same)
	faults    [4000]Fault
)

// fill also keeps the linker from dropping what no expression happens to use.
func fill() {
	queues[0] <- 1
	record.count.Store(12)
	kept = []any{
		&int8s, &int16s, &int32s, &int64s, &uints, &uint16s, &uint32s, &uint64s, &uintptrs, &float32s, &float64s, &complexes, &halves, &degrees,
		&waits, &grid, &stringers, &contexts, &boxed, &callbacks, &timer, &paddeds, &noMap, &anyKeys, &byInt, &byText, &byShort, &byWord, &byFloat, &byComplex,
		&byPair, &byPacked, &byPadded, &byNested, &byLarge, &byTriple, &byPointer, &byError, &byAny,
	}
}

var kept []any //nolint:unused // see fill
