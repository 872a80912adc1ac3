// Contended waits for a mutex until it gets SIGUSR1, and then prints how long that took
// by the clock and by the mutex and block profiles, in seconds.
package main

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime"
	"runtime/pprof"
	"strings"
	"sync"
	"syscall"
	"time"
)

//go:noinline
func release(mu *sync.Mutex) { mu.Unlock() }

//go:noinline
func acquire(mu *sync.Mutex) { mu.Lock() }

func main() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	runtime.SetMutexProfileFraction(1)
	runtime.SetBlockProfileRate(1)
	var mu sync.Mutex
	mu.Lock()
	go func() {
		time.Sleep(200 * time.Millisecond)
		fmt.Println("pid", os.Getpid())
		<-signals
		release(&mu)
	}()
	began := time.Now()
	acquire(&mu)
	fmt.Println("took", time.Since(began).Seconds(), seconds("mutex", "main.release"), seconds("block", "main.acquire"))
}

func seconds(profile, function string) float64 {
	var text bytes.Buffer
	if err := pprof.Lookup(profile).WriteTo(&text, 1); err != nil {
		log.Fatal(err)
	}
	var rate, cycles, found float64
	for line := range strings.Lines(text.String()) {
		_, _ = fmt.Sscanf(line, "cycles/second=%f", &rate)
		if strings.Contains(line, " @ ") {
			_, _ = fmt.Sscan(line, &cycles)
		} else if strings.Contains(line, function+"+") {
			found = max(found, cycles)
		}
	}
	return found / rate
}
