// Lagging has handlers that are still busy when the goroutine that they started ends.
package main

import (
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

var sink atomic.Int64

// lag computes until well after isDone is set. It reads no clock, so no pause holds it up.
//
//go:noinline
func lag(isDone *atomic.Bool) {
	for !isDone.Load() {
		sink.Add(1)
	}
	for range 50_000_000 {
		sink.Add(1)
	}
}

func joins(w http.ResponseWriter, _ *http.Request) {
	var wg sync.WaitGroup
	var isDone atomic.Bool
	wg.Go(func() {
		isDone.Store(true) // at joins-child
	})
	lag(&isDone)
	wg.Wait()           // at joins-wait
	fmt.Fprint(w, "ok") // at joins-after
}

func groups(w http.ResponseWriter, _ *http.Request) {
	var group errgroup.Group
	var isDone atomic.Bool
	group.Go(func() error {
		isDone.Store(true) // at groups-child
		return nil
	})
	lag(&isDone)
	_ = group.Wait()    // at groups-wait
	fmt.Fprint(w, "ok") // at groups-after
}

func forgets(w http.ResponseWriter, _ *http.Request) {
	var isDone atomic.Bool
	go func() {
		isDone.Store(true) // at forgets-child
	}()
	lag(&isDone)
	fmt.Fprint(w, "ok")
}

func main() {
	http.HandleFunc("/joins", joins)
	http.HandleFunc("/groups", groups)
	http.HandleFunc("/forgets", forgets)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		err = os.WriteFile(filepath.Join(os.Args[1], "front@"+listener.Addr().String()), nil, 0o600)
	}
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(http.Serve(listener, nil))
}
