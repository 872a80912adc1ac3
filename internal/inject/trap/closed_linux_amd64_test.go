package trap

import (
	"os"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/tracee"
)

// everyCall returns a call of each method but Close and those of the exec stop. An argument is the one of its type among some, or else zero.
func everyCall(p *Process, some ...any) (calls []func()) {
	for about, method := range reflect.ValueOf(p).Methods() {
		if about.Name == "Close" {
			continue
		}
		var args []reflect.Value
		for in := range method.Type().Ins() {
			arg := reflect.Zero(in)
			for _, value := range some {
				if reflect.TypeOf(value) == in {
					arg = reflect.ValueOf(value)
				}
			}
			args = append(args, arg)
		}
		if len(args) == 0 || args[0].Type() != reflect.TypeFor[*tracee.Tracee]() {
			calls = append(calls, func() { method.Call(args) })
		}
	}
	return calls
}

// An agent's timers and readers keep a member after it has been retired. A method that forgets use panics here.
func TestEveryMethodMayRunDuringAndAfterClose(t *testing.T) {
	x := start(t)
	exe := must.Get(os.Open(x.cmd.Path))
	defer exe.Close()
	b := Breakpoint{ID: 1, Places: x.entry("main.scale")}
	x.arm(b)
	calls := everyCall(x.Process, b, b.ID, Hit{Seq: 1, Park: 1}, exe, "kept", []string{"/guarded.so"},
		new([pageBytes]byte), must.Get(x.counters.Get(1)), func(_, _ uint64) {})

	var begun, ended sync.WaitGroup
	var isClosed atomic.Bool
	for _, call := range calls {
		begun.Add(1)
		ended.Go(func() {
			call()
			begun.Done()
			begun.Wait()
			for !isClosed.Load() {
				call()
			}
			call()
		})
	}
	begun.Wait()
	err := x.Close()
	isClosed.Store(true)
	ended.Wait()
	must.Succeed(t, err)
	must.Succeed(t, x.Close())
	if found := x.UnguardedSince([]string{"/guarded.so"}); found != "" || x.Head() != 0 {
		t.Errorf("a closed process has the library %q, and %d hits", found, x.Head())
	}
}
