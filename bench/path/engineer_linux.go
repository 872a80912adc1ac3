package main

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"lull.example/lull/bench/stage"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/fleettest"
)

// A wait is something that is timed. Those for a stack count from when its request is sent.
type wait string

const (
	request         wait = "a request"
	firstBreakpoint wait = "first breakpoint"
	firstStack      wait = "first stack"
	stackConnected  wait = "stack, connected"
	stackByCommand  wait = "stack, by one command"
	stackByCommands wait = "stack, by two commands"
	next            wait = "next"
	nextWithStack   wait = "next and its stack"
	nextByCommand   wait = "next, by a command"
	remoteStep      wait = "remote step"
)

const (
	// settleTime is the fleet's usual age at the first breakpoint, and the time after it.
	settleTime = 3 * time.Second
	// thinkTime is between two commands in a pause, and runTime between a pause and the next request.
	thinkTime = 30 * time.Millisecond
	runTime   = 400 * time.Millisecond
	// firstOrder begins the numbers that tell the engineer's requests apart.
	firstOrder = 7_000_000
)

// samples are times in ms.
type samples map[wait][]float64

func (s samples) add(w wait, since time.Time) { s[w] = append(s[w], milliseconds(time.Since(since))) }
func (s samples) median(w wait) float64       { return fleettest.SpreadOf(s[w]).Median }

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

// An engineer debugs her own requests. After her first error she does nothing.
type engineer struct {
	ctx   context.Context
	stage *stage.Stage
	name  string
	order int // of her latest request
	times samples
	err   error
}

var withLocals = api.Detail{Locals: true}

func call[Request, Reply any](e *engineer, method rpc.Method[Request, Reply], request Request) (reply Reply) {
	if e.err == nil {
		reply, e.err = method.Call(e.ctx, e.stage.Admin, request)
	}
	return reply
}

func (e *engineer) command(args ...string) (output string) {
	if e.err == nil {
		output, e.err = e.stage.Run(e.ctx, args...)
	}
	return output
}

func (e *engineer) rest(length time.Duration) {
	if e.err == nil {
		e.err = fleettest.Sleep(e.ctx, length)
	}
}

func (e *engineer) expect(holds bool, format string, args ...any) {
	if !holds {
		e.err = cmp.Or(e.err, fmt.Errorf(format, args...))
	}
}

func (e *engineer) work(repeats int, age time.Duration) {
	e.name, e.order = call(e, api.WhoAmI, api.None{}).Name, firstOrder
	for range repeats {
		e.withRequest(func(time.Time) {})
	}
	e.rest(age)
	began := time.Now()
	call(e, api.Break, api.BreakpointSpec{Group: "pricing", Location: fleettest.FreightFunction, Mine: true, AlwaysReady: true})
	e.times.add(firstBreakpoint, began)
	e.rest(settleTime)
	e.withStop(func(sent time.Time) { e.readStack(firstStack, sent) })
	for range repeats {
		e.withStop(e.readAndStep)
		e.withStop(e.readAndStepByCommand)
		e.withStop(e.readByTwoCommands)
	}
	call(e, api.Clear, api.ClearRequest{All: true})
	call(e, api.Break, api.BreakpointSpec{Group: "contracts", Location: "applyContract", Mine: true, AlwaysReady: true})
	for range (repeats + 2) / 3 {
		e.withStop(e.stepThroughServices)
	}
}

// withRequest sends a request, and calls meanwhile. It returns once that has been answered.
func (e *engineer) withRequest(meanwhile func(sent time.Time)) {
	if e.err != nil {
		return
	}
	e.order++
	sent, order, answered := time.Now(), e.order, make(chan error, 1)
	go func() { answered <- e.stage.SendFreight(e.ctx, e.name, order) }()
	meanwhile(sent)
	if e.err == nil {
		e.err = <-answered
	}
	if len(e.times[firstBreakpoint]) == 0 {
		e.times.add(request, sent)
	}
}

func (e *engineer) withStop(inPause func(sent time.Time)) {
	e.withRequest(func(sent time.Time) {
		inPause(sent)
		e.rest(thinkTime)
		call(e, api.Continue, api.ContinueRequest{})
	})
	e.rest(runTime)
}

func (e *engineer) readStack(w wait, since time.Time) {
	frames := call(e, api.GetStack, api.StackRequest{Wait: true, Detail: withLocals}).Frames
	e.times.add(w, since)
	e.err = cmp.Or(e.err, stage.CheckFreightStack(frames))
	e.expectOwnOrder(fmt.Sprint(frames))
}

func (e *engineer) expectOwnOrder(stack string) {
	e.expect(strings.Count(stack, strconv.Itoa(e.order)) >= len(fleettest.FreightRoute), "the stack of order %d lacks that number in some service", e.order)
}

func (e *engineer) readAndStep(sent time.Time) {
	e.readStack(stackConnected, sent)
	from := 0
	for range 2 {
		e.rest(thinkTime)
		began := time.Now()
		hit := cmp.Or(call(e, api.Step, api.StepRequest{Kind: api.StepOver}).Hit, &api.Hit{})
		e.times.add(next, began)
		e.readStack(nextWithStack, began)
		e.expect(hit.Group == "pricing" && hit.Line > from, "next went from line %d to %+v", from, hit)
		from = hit.Line
	}
}

func (e *engineer) readAndStepByCommand(sent time.Time) {
	stack := e.command("stack", "--locals", "--wait", "1m")
	e.times.add(stackByCommand, sent)
	e.expectOwnOrder(stack)
	e.rest(thinkTime)
	began := time.Now()
	e.command("next")
	e.times.add(nextByCommand, began)
}

func (e *engineer) readByTwoCommands(sent time.Time) {
	e.command("wait")
	stack := e.command("stack", "--locals")
	e.times.add(stackByCommands, sent)
	e.expectOwnOrder(stack)
}

func (e *engineer) stepThroughServices(time.Time) {
	call(e, api.Wait, api.None{})
	for _, group := range []string{"freight", "routing", "carriers", "customs", "tariffs", "pricing"} {
		e.rest(2 * thinkTime)
		began := time.Now()
		hit := call(e, api.Step, api.StepRequest{Kind: api.StepRemote}).Hit
		e.times.add(remoteStep, began)
		e.expect(hit != nil && hit.Group == group, "a step into %s ended at %+v", group, hit)
	}
}
