//go:build linux

// Ticker calls a function twenty times a second, and listens on the address that it is given, if any.
// Any further arguments are other tickers, with which it trades the time over TCP and UDP. It logs each surprise.
package main

import (
	"context"
	"errors"
	"log"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"time"
)

var now int64 // at the last call, in milliseconds

func main() {
	if len(os.Args) > 1 {
		go serve(os.Args[1])
	}
	if len(os.Args) > 2 {
		talk(os.Args[1], os.Args[2:])
	}
	for range time.Tick(50 * time.Millisecond) {
		if time.Now().UnixMilli() < now {
			log.Print("surprise: the clock went back")
		}
		tick()
	}
}

// serve takes only connections over loopback if the address's host is only-lo.
func serve(address string) {
	var config net.ListenConfig
	address, bound := strings.CutPrefix(address, "only-lo")
	if bound {
		config.Control = func(_, _ string, socket syscall.RawConn) (failure error) {
			err := socket.Control(func(fd uintptr) { failure = syscall.BindToDevice(int(fd), "lo") })
			return errors.Join(err, failure)
		}
	}
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err == nil {
		err = http.Serve(listener, nil)
	}
	log.Fatal(err)
}

//go:noinline
func tick() { now = max(now, time.Now().UnixMilli()) }
