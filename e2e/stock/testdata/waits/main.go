// Command waits waits in each of Go's ways, and reports as libcwait's waits.py does.
package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"time"
)

func main() {
	length, err := time.ParseDuration(os.Args[1] + "ms")
	if err != nil {
		panic(err)
	}
	waits := map[string]func(){
		"sleep": func() { time.Sleep(length) },
		"ticker": func() {
			ticks := time.Tick(length / 10)
			for range 10 {
				<-ticks
			}
		},
		"context": func() {
			ctx, cancel := context.WithTimeout(context.Background(), length)
			defer cancel()
			<-ctx.Done()
		},
		"socket": func() {
			conn, err := net.ListenPacket("udp", "127.0.0.1:0")
			if err != nil {
				panic(err)
			}
			_ = conn.SetDeadline(time.Now().Add(length))
			_, _, _ = conn.ReadFrom(make([]byte, 1))
		},
	}
	fmt.Println("count", len(waits))
	var all sync.WaitGroup
	for name, wait := range waits {
		all.Go(func() {
			began := time.Now().UnixNano() // the wall clock; the waits use the monotonic one
			fmt.Println("start", name, os.Getpid())
			wait()
			fmt.Println("done", name, time.Now().UnixNano()-began)
		})
	}
	all.Wait()
}
