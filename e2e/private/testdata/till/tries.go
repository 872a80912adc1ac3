package main

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	crand "crypto/rand"
	"crypto/sha1"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"hash/maphash"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"google.golang.org/grpc/codes"
)

// Each try does one thing on the line that bears its name. A test stops at the line "try", where the real request then ends.

var (
	lock    sync.Mutex
	counter int64
	flag    atomic.Bool
	ready   = make(chan int, 1)
	table   = map[int]int{1: 1, 2: 2}
	shared  = []int{10, 20}
	pair    = &struct{ A, B int }{1, 2}
	pid     = os.Getpid()
	seed    = maphash.MakeSeed()
	journal *os.File
	hoard   [][]byte
)

var tries = map[string]func() int{
	"lock": func() int {
		lock.Lock() // at lock
		defer lock.Unlock()
		return 1
	},
	"load":   func() int { return int(atomic.LoadInt64(&counter)) },                  // at load
	"add":    func() int { return int(atomic.AddInt64(&counter, 1)) },                // at add
	"method": func() int { return map[bool]int{true: 1}[flag.Load()] },               // at method
	"length": func() int { return len(ready) },                                       // at length
	"clock":  func() int { return time.Now().UTC().Year() },                          // at clock
	"random": func() int { return rand.IntN(10) },                                    // at random
	"secret": func() int { return len(crand.Text()) },                                // at secret
	"count":  func() int { return runtime.NumGoroutine() },                           // at count
	"where":  func() int { return int(uintptr(unsafe.Pointer(newCell())) >> 20) },    // at where
	"print":  func() int { n, _ := syscall.Write(1, []byte("printed\n")); return n }, // at print
	"select": func() int {
		select {
		case n := <-ready: // at select
			return n
		default:
			return 0
		}
	},
	"order": func() (sum int) {
		for key := range table { // at order
			sum = sum*10 + key
		}
		return sum
	},
	"go": func() int {
		var results [2]int
		var group sync.WaitGroup
		for i := range results {
			group.Go(func() { // at go
				time.Sleep(time.Duration(2-i) * time.Millisecond)
				results[i] = i + 20
			})
		}
		group.Wait()
		<-time.After(time.Millisecond)
		return results[0] + results[1]
	},
	"pure": func() int {
		small := map[string]int{"a": 1}
		small["b"] = shared[0]
		pair.A = 5
		return small["b"] + depth(300) + recovered() // at pure
	},
	"hash": func() int {
		slog.Info("hashing", "sum", fmt.Sprintf("%x", sha256.Sum256([]byte("abc"))))
		return 1
	},
	"digest": func() int { return int(sha1.Sum([]byte("abc"))[0]) },
	"seal": func() int {
		block, _ := aes.NewCipher(make([]byte, 16))
		sealer, _ := cipher.NewGCM(block)
		signature := ed25519.Sign(ed25519.NewKeyFromSeed(make([]byte, 32)), sealer.Seal(nil, make([]byte, 12), []byte("a cookie"), nil))
		return int(crc32.ChecksumIEEE(signature))
	},
	"deadline": func() int {
		ctx, cancel := context.WithTimeout(context.Background(), time.Millisecond)
		defer cancel()
		<-ctx.Done()
		return len(time.Now().Format(time.DateOnly)) + bytes.Count(debug.Stack(), []byte("main.try("))
	},
	"punned":  func() int { cell := newCell(); return *(*int)(unsafe.Pointer(&cell)) }, // at punned
	"library": func() int { return *newCell() + len(codes.Code(len(role)).String()) },  // at library
	"alias":   func() int { cell := newCell(); return *(*int)(rawPointer(&cell)) },
	"issue":   func() int { return len(issue()) },
	"hashed":  func() int { return int(maphash.Comparable(seed, newCell())) }, // at hashed

	"file":    func() int { return failed(os.WriteFile(filepath.Join(dir, "escaped"), nil, 0o600)) }, // at file
	"command": func() int { return failed(exec.Command("/bin/touch", filepath.Join(dir, "escaped")).Run()) },
	"kill":    func() int { return failed(syscall.Kill(pid, syscall.SIGKILL)) },
	"exit":    func() int { os.Exit(3); return 0 },
	"dial":    func() int { _, err := net.Dial("tcp", address("back")); return failed(err) },
	"journal": func() int { _, err := journal.WriteString("an entry\n"); return failed(err) },
	"wait":    func() int { return <-make(chan int) },
	"spin": func() (n int) {
		for n >= 0 {
			n = n&0xff + 1
		}
		return n
	},
	"hoard": func() int {
		for {
			block := make([]byte, 1<<20)
			for i := 0; i < len(block); i += 256 {
				block[i] = 1
			}
			hoard = append(hoard, block)
		}
	},
	"recurse": func() int { return depth(1 << 40) },
	"crash": func() int {
		go panic("nobody recovers this")
		select {}
	},
}

func init() { journal, _ = os.OpenFile(filepath.Join(dir, "journal"), os.O_CREATE|os.O_WRONLY, 0o600) }

//go:noinline
func newCell() *int { return new(int) }

//go:noinline
func depth(n int) int {
	var room [40]int
	if room[n%len(room)] = 1; n == 0 {
		return 0
	}
	return depth(n-1) + room[n%len(room)]
}

func recovered() (n int) {
	defer func() {
		if recover() != nil {
			n = 1000
		}
	}()
	var nowhere *int
	return *nowhere
}

func failed(err error) int {
	if err != nil {
		return 1
	}
	return 0
}

func try(w http.ResponseWriter, r *http.Request) {
	name, result := r.FormValue("name"), -1
	run := tries[name]
	isReal := r.FormValue("real") != ""
	if isReal { // at try
		result = run() // at run
	}
	fmt.Fprint(w, result) // at tried
}
