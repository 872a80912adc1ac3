package main

import (
	"fmt"
	"strconv"
	"strings"

	"lull.example/lull/internal/api"
)

const message = "{n}: order {o.ID} of {o.Customer} weighs {o.Weight}, costs {prices[o.Customer]}, {err}"

// messageOf is what the service's pass of that number must have logged.
func messageOf(n int) string {
	id := uint64(n) * 0x9E37_79B9_7F4A_7C15 >> 32
	customer, price, err := []string{"ada", "grace", "barbara", "katherine", "a customer with a rather long name"}[id%5], 3+id%5*2, "error nil"
	if id%5 == 4 {
		price, err = 0, `error(*errors.errorString) "no such customer"`
	}
	return fmt.Sprintf("%d: order %d of %s weighs %v, costs %d, %s", n, id, customer, float64(id%1000)/8, price, err)
}

// A tally checks hits in the order of their list.
type tally struct {
	expected, read, unread, undecided, repeated, wrong, disordered int
	firstWrong                                                     string

	lines    int
	lineOf   map[int]int // by breakpoint
	ids      map[string]bool
	passes   map[pass]bool
	lastPass map[string]int // by process
}

type pass struct {
	process       string
	breakpoint, n int
}

func newTally(lines int) *tally {
	return &tally{lines: lines, lineOf: map[int]int{}, ids: map[string]bool{}, passes: map[pass]bool{}, lastPass: map[string]int{}}
}

func (t *tally) missing() int { return t.expected - t.read - t.unread - t.undecided - t.wrong }

func (t *tally) add(hit api.Hit) {
	first, _, _ := strings.Cut(hit.Message, ":")
	n, _ := strconv.Atoi(first)
	switch p := (pass{hit.Process, hit.Breakpoint, n}); {
	case t.ids[hit.ID], hit.Message != "" && t.passes[p]:
		t.repeated++
		t.firstWrong = fmt.Sprintf("%+v", hit)
	case hit.Kind == api.HitUndecided:
		t.undecided += max(1, hit.Passes)
	case strings.HasPrefix(hit.Note, "not read"), strings.Contains(hit.Message, "not captured"):
		t.unread++
	case hit.Kind == api.HitCapture:
		t.read++
	case hit.Message != messageOf(n) || n%t.lines != t.lineOf[hit.Breakpoint] || hit.Goroutine == 0:
		t.wrong++
		t.firstWrong = fmt.Sprintf("%+v", hit)
	default:
		if t.read++; n < t.lastPass[hit.Process] {
			t.disordered++
		}
		t.passes[p], t.lastPass[hit.Process] = true, n
	}
	t.ids[hit.ID] = true
}
