// Lines has two threads, and answers each request by doing fifty pieces of work at once, each of which passes ten functions.
// It writes its address to the file that it is given.
package main

import (
	"log"
	"net"
	"net/http"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
)

var total atomic.Int64

func main() {
	runtime.GOMAXPROCS(2)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		err = os.WriteFile(os.Args[1], []byte(listener.Addr().String()), 0o600)
	}
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(http.Serve(listener, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		var work sync.WaitGroup
		for id := range int64(50) {
			work.Go(func() {
				for _, pass := range []func(int64){f0, f1, f2, f3, f4, f5, f6, f7, f8, f9} {
					pass(id)
				}
			})
		}
		work.Wait()
	})))
}

func f0(id int64) { total.Add(id) }
func f1(id int64) { total.Add(id) }
func f2(id int64) { total.Add(id) }
func f3(id int64) { total.Add(id) }
func f4(id int64) { total.Add(id) }
func f5(id int64) { total.Add(id) }
func f6(id int64) { total.Add(id) }
func f7(id int64) { total.Add(id) }
func f8(id int64) { total.Add(id) }
func f9(id int64) { total.Add(id) }
