// Command exits leaves frames in every way but a plain return, over and over. Tests find lines by their comments.
//
//	exits DIR ROLE
package main

import (
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

var sink atomic.Int64

//go:noinline
func note(n int) { sink.Add(int64(n)) }

//go:noinline
func load(p *int) int {
	note(*p) // at fault
	return 1
}

//go:noinline
func between() int {
	defer cleanUp()
	return load(nil)
}

//go:noinline
func cleanUp() { // at clean-up
	note(1) // at clean-up-1
}

//go:noinline
func guard() (n int) {
	defer func() { // at recover
		if recover() != nil { // at recover-1
			n = -1
		}
	}()
	return between()
}

//go:noinline
func deferInALoop() {
	for range 1 + sink.Load()>>62 {
		defer func() {
			note(2) // at deferred
		}()
	}
	note(3)
}

//go:noinline
func quit(done chan bool) {
	defer close(done)
	runtime.Goexit() // at goexit
	note(4)
}

//go:noinline
func finalize(*[64]byte) {
	note(5) // at finalizer
}

func twice() {
	sink.Add(7)
	sink.Add(8)
}

//go:noinline
func inlining() {
	note(9)
	twice()  // at inlined
	note(10) // at after-inlined
}

func round() {
	inlining()    // at inlining
	note(guard()) // at guarded
	note(6)       // at survived
	deferInALoop()
	done := make(chan bool)
	go quit(done)
	<-done
	done = make(chan bool)
	go giveUp(done)
	<-done
	runtime.SetFinalizer(new([64]byte), finalize)
	runtime.GC()
}

func main() {
	for {
		round()
		nest(2)
		if _, err := os.Stat(os.Args[1] + "/die"); err == nil {
			load(nil) // at die
		}
		time.Sleep(5 * time.Millisecond)
	}
}

var nested int //nolint:unused // it only gives count something to do

//go:noinline
func nest(n int) {
	count(raise(n)) // at nested
	note(11)        // at after-nested
}

//go:noinline
func raise(n int) int {
	return n + 1 // at raise
}

func count(n int) {
	if n > 1 {
		nested += n
	}
}

//go:noinline
func giveUp(done chan bool) {
	defer func() {
		note(12) // at giving-up
		close(done)
	}()
	runtime.Goexit()
}
