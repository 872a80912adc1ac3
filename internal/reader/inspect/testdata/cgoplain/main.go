// Cgoplain has lines of C in comments, and calls that cgo wraps in function literals.
package main

// #include <stdlib.h>
// static int twice(int n) { return 2 * n; }
// __attribute__((noinline)) static int first(void *data, int skipped) {
//   return ((char *)data)[skipped];
// }
import "C"

import (
	"fmt"
	"unsafe"
)

//go:noinline
func double(n int) int {
	text := C.CString("")
	defer C.free(
		unsafe.Pointer(text),
	)
	return int(C.twice(C.int(n)) + C.first(unsafe.Pointer(text), 0))
}

//go:noinline
func sum(n int) int {
	total := 0
	for i := range n {
		total += double(i)
	}
	fmt.Println(total) // @stop
	return total
}

func main() {
	fmt.Scanln() //nolint:errcheck // any line will do
	sum(5)
}
