// Jobs passes more jobs through one channel than that has numbers for. For each job with a name, its worker calls the URL
// in the argument. The name says whether a request sent the job. It begins once its input ends.
package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
)

const numbers = 1 << 15

var (
	jobs, done  = make(chan string, 2*numbers), make(chan struct{})
	asked, sent = make(chan func()), make(chan struct{})
	start       = make(chan struct{})
)

func get(url string) {
	response, err := http.Get(url)
	if err != nil {
		panic(err)
	}
	response.Body.Close()
}

func work() {
	<-start
	for name := range jobs {
		if name != "" {
			get(os.Args[1] + name)
			done <- struct{}{}
		}
	}
}

func send(unnamed int, name string) {
	for range unnamed {
		jobs <- ""
	}
	jobs <- name
}

func sendAsNobody(unnamed int, name string) {
	asked <- func() { send(unnamed, name) }
	<-sent
}

func handle(http.ResponseWriter, *http.Request) {
	sendAsNobody(0, "/nobody/before-any-number")
	send(numbers-1, "/request/with-the-number-that-it-would-have")
	close(start)
	<-done
	<-done
	sendAsNobody(numbers-1, "/nobody/with-that-number-again")
	<-done
	send(0, "/request/after-two-rounds")
	<-done
}

func main() {
	_, _ = io.Copy(io.Discard, os.Stdin)
	go work()
	go func() {
		for {
			(<-asked)() // with no variable, this is no job of the request's
			sent <- struct{}{}
		}
	}()
	get(httptest.NewServer(http.HandlerFunc(handle)).URL)
}
