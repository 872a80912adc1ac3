// Entries has small methods that the compiler inlines into its own wrappers. Each line of input names one.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
)

type orderRequest struct{ size int }

type meter struct{ total int }

func (m *meter) bound(_ context.Context, r *orderRequest, extra int) {
	m.total += r.size + extra // @bound
}

type gauge struct{ total int }

var sink int

func (m gauge) boundValue(ctx context.Context, r *orderRequest, extra int) {
	sink = m.total + r.size + extra // @boundValue
}

func (m gauge) indirect(_ context.Context, r *orderRequest, extra int) {
	sink = m.total + r.size + extra // @indirect
}

func (m *meter) promoted(_ context.Context, r *orderRequest, extra int) {
	m.total += r.size + extra // @promoted
}

func (m *meter) passing(ctx context.Context, r *orderRequest, extra int) {
	note(ctx, m.total+r.size+extra) // @passing
}

//go:noinline
func note(context.Context, int) {}

type station struct {
	name string
	meter
}

var (
	indirect interface {
		indirect(context.Context, *orderRequest, int)
	} = &gauge{40}
	promoted interface {
		promoted(context.Context, *orderRequest, int)
	} = &station{"north", meter{40}}
)

var handlers = map[string]func(context.Context, *orderRequest, int){
	"bound":      (&meter{40}).bound,
	"boundValue": gauge{40}.boundValue,
	"passing":    (&meter{40}).passing,
	"indirect":   indirect.indirect,
	"promoted":   promoted.promoted,
}

func main() {
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		handlers[in.Text()](context.Background(), &orderRequest{2}, 7)
		fmt.Println(sink)
	}
}
