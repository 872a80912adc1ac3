// Package must is for tests: it ends one that cannot go on.
package must

import (
	"testing"
	"time"
)

// Patience is how long a test waits for something that should happen soon, on any machine.
const Patience = time.Minute

// Get returns a value that there is no going on without.
func Get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Succeed ends the test on an error.
func Succeed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Happen waits for something to become true. It looks less often as time passes.
func Happen(t testing.TB, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(min(100*time.Microsecond+time.Since(began)/16, 20*time.Millisecond)) {
		if time.Since(began) > Patience {
			t.Fatal("never happened: ", what)
		}
	}
}
