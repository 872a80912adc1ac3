package main

import "lull.example/lull/bench/stage"

// A limit is the least time that a wait can take, if only the primitives that it needs took any.
type limit struct {
	wait wait
	ms   float64
}

// limitsOf takes the time of a request that meets no breakpoint.
func limitsOf(p primitives, shape stage.Shape, request float64) []limit {
	var (
		client  = p.trip
		reader  = p.trip
		host    = p.trip + 2*milliseconds(shape.Delay)
		slowest = p.trip + 2*milliseconds(max(shape.Delay, shape.FarDelay))
		command = p.exec + p.handshake
		// The request comes down, and its hosts stop. One trip finds the callers and one brings their bytes, which go to the disk.
		stack = request/2 + p.stopAll + host/2 + 2*host + reader + p.sync + client/2
		// A plan can be made ahead, so one trip to the host will do.
		step = client + host + p.thawOne + p.stopOne
	)
	return []limit{
		// The binary comes, and its DWARF is inflated. Every host gets the plan, and agrees to stop.
		{firstBreakpoint, client + host + p.sendBinary + reader + p.inflate + 2*slowest},
		{firstStack, stack},
		{stackConnected, stack},
		{stackByCommand, max(stack, command+client)},
		{stackByCommands, max(stack, max(request/2+p.stopAll+slowest, command)+command+client)},
		{next, step},
		{nextWithStack, step + client + reader},
		{nextByCommand, command + step},
		// Every host runs, and confirms the next stop.
		{remoteStep, client + host + p.thawAll + host + p.stopAll + slowest},
	}
}
