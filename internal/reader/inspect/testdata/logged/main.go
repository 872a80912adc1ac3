// Logged has what people put in logpoints' messages.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

type state uint8

const (
	open state = iota
	paid
)

type flags int

const (
	urgent flags = 1 << iota
	fragile
	cold
)

type address struct {
	City string
	Zip  int32
}

type item struct {
	SKU   string
	Count int16
}

type order struct {
	ID    int64
	State state
	Flags flags
	To    *address
	Home  address
	Items []item
	Err   error
	mu    sync.Mutex
	Seen  atomic.Int64
}

type sample struct {
	n       int
	small   int8
	ratio   float64
	single  float32
	ok      bool
	text    string
	data    []byte
	numbers []int
	words   [3]string
	order   *order
	prices  map[string]int
	byID    map[int]*order
	at      time.Time
	wait    time.Duration
	err     error
	any     any
}

var served uint64 = math.MaxUint64

//go:noinline
func serve(n int, text string, o *order, err error, s *sample) {
	fmt.Fprintln(io.Discard, n, text, o, err) // @stop
	runtime.KeepAlive(s)
}

func main() {
	full := &order{ID: 42, State: paid, Flags: urgent | cold, To: &address{"Oslo", 150}, Home: address{"Bergen", -5}, Items: []item{{"a", 1}, {"b\n", -2}}, Err: io.EOF}
	full.mu.Lock()
	full.Seen.Store(7)
	long := strings.Repeat("😀", 300)
	samples := []sample{
		{},
		{
			7, -8, 0.1, 0.1, true, "plain", []byte("some text"), []int{1, -2, 3}, [3]string{"x", "", `"`}, full,
			map[string]int{"plain": 5, "tea": 3}, map[int]*order{7: full}, time.Now(), 1500 * time.Millisecond, errors.New("no stock"), "held",
		},
		{
			math.MinInt, 127, 1e300, float32(math.Inf(-1)), false, "a" + long, []byte("a" + long), make([]int, 40), [3]string{long, long, long}, &order{State: 9, Flags: 64},
			map[string]int{}, map[int]*order{}, time.Unix(1e9, 5).UTC(), -1, fmt.Errorf("%s: %w", long, io.EOF), 5,
		},
		{
			text: "tab\tand\xff", data: make([]byte, 300), numbers: []int{}, ratio: math.NaN(), err: context.DeadlineExceeded, any: 2.5,
			order: &order{Items: make([]item, 20)}, at: time.Date(2020, 1, 2, 3, 4, 5, 6, time.FixedZone("", -3600)),
		},
		{data: []byte{}, err: &fs.PathError{Op: "open", Path: "x", Err: os.ErrNotExist}, any: full}, // only a reader knows these types
	}
	var i int
	fmt.Scanln(&i) //nolint:errcheck // none is as good
	s := &samples[i]
	serve(s.n, s.text, s.order, s.err, s)
	fmt.Println(served)
}
