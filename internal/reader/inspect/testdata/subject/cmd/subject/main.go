// Subject is the program that the tests inspect. It runs one command for each line
// of input, and answers "ok" after each. Comments such as @name mark lines.
package main

import (
	"bufio"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"

	"subject/left"
	"subject/right"
)

var started int

func init() {
	started++ // @init
}

func init() {
	address = sync.OnceValue(listen)
}

var commands = map[string]func(n int){
	"twins":      func(int) { sink(left.Twin(), right.Twin()) },
	"values":     func(n int) { values(n) },
	"split":      func(n int) { split(n) },
	"shop":       shop,
	"reuse":      reuse,
	"long":       long,
	"tear":       tear,
	"capturing":  capturing,
	"lender":     lender,
	"disguised":  func(n int) { disguised(n) },
	"folded":     folded,
	"tested":     tested,
	"stale":      stale,
	"show":       show,
	"release":    release,
	"bound":      optimiserBound,
	"unfinished": func(n int) { unfinished(n) },
	"forgetful":  func(n int) { forgetful(n, pass("parcel"), newAddress(n), [4]int{1, 2, 3, 4}) },
	"big":        big,
	"loop":       loop,
	"orders":     orders,
	"tally":      tally,
	"change":     change,
	"lines":      func(int) { lines() },
	"request":    request,
	"fanout":     fanout,
	"pool":       pool,
	"poller":     poller,
	"loops":      loops,
	"idle":       idle,
	"spin":       spin,
	"deep":       func(n int) { deep(n) },
	"panic":      func(n int) { crash(n) },
	"fault":      fault,
	"fatal":      func(int) { unlockTwice() },
}

func main() {
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		name, argument, _ := strings.Cut(in.Text(), " ")
		n, _ := strconv.Atoi(argument)
		commands[name](n) // @command
		fmt.Println("ok")
	}
}

// sink keeps values alive up to the call.
//
//go:noinline
func sink(...any) {}

//go:noinline
func pass[T any](v T) T { return v }
