// Ticker calls a function twenty times a second, and listens on the address that it is given, if any.
package main

import (
	"log"
	"net/http"
	"os"
	"time"
)

var now int64 // at the last call, in milliseconds

func main() {
	if len(os.Args) > 1 {
		go func() { log.Fatal(http.ListenAndServe(os.Args[1], nil)) }()
	}
	for range time.Tick(50 * time.Millisecond) {
		tick()
	}
}

//go:noinline
func tick() { now = max(now, time.Now().UnixMilli()) }
