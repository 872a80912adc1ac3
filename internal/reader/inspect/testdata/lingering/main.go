// Lingering has pointers that their functions are done with. Each line of input names a function, and is answered with its result.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"weak"
)

type order struct{ id, grams, cents, days, zone int } //nolint:unused // it is there for a debugger to read

var litter [][]int

//go:noinline
func use(*order) {}

//go:noinline
func place() *order { return &order{id: 1} }

//go:noinline
func watched(context.Context) string {
	o := place()
	watch := weak.Make(o)
	runtime.GC()
	use(nil) // @watched
	if watch.Value() == nil {
		return "freed"
	}
	return "kept"
}

//go:noinline
func bystander(context.Context) string {
	o := place()
	watch := weak.Make(o)
	runtime.GC()
	if watch.Value() == nil {
		return "freed"
	}
	return "kept"
}

// grow takes about a KiB of stack for each level.
//
//go:noinline
func grow(levels int) int {
	var room [128]int
	if room[levels%len(room)] = levels; levels > 0 {
		return grow(levels-1) + room[1]
	}
	return 0
}

// moved leaves a stack that is large enough to go back to the heap at once, and fills that with objects.
// Its pragma keeps lull build from pinning its variables, which the runtime would then adjust.
//
//go:norace
//go:noinline
func moved(_ context.Context, levels int) {
	grow(levels)
	o := &order{id: 1}
	use(o)
	grow(2 * levels)
	for range 2000 {
		litter = append(litter, slices.Repeat([]int{2}, 1024))
	}
	use(nil) // @moved
}

func onNewStack(levels int) func(context.Context) string {
	return func(ctx context.Context) string {
		done := make(chan string)
		go func() {
			moved(ctx, levels)
			done <- "ok"
		}()
		return <-done
	}
}

func main() {
	debug.SetGCPercent(-1)
	functions := map[string]func(context.Context) string{"watched": watched, "bystander": bystander, "small": onNewStack(40), "large": onNewStack(400)}
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		fmt.Println(functions[in.Text()](context.Background()))
	}
}
