package inspect

import (
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
)

const trackedMain = `package main

import (
	"fmt"
	"net/http"

	"example.test/pool"
)

//go:noinline
func pause() {}

func main() {
	if n, _ := fmt.Scanln(); n > 0 {
		http.ListenAndServe("", nil) // never run: it links the standard library's own finalizers, cleanups and weak pointers
	}
	pause()
	pool.Track()
	fmt.Println(len(pool.Bytes), len(pool.Plain))
}
`

const trackingPool = `package pool

import (
	"crypto/ed25519"
	"runtime"
	"weak"
)

var _ weak.Pointer[ed25519.PublicKey]
var _ runtime.Cleanup

var Bytes, Plain = make([]byte, 80), make([]uint64, 16)
var A, B, C, D, E = make([]int8, 16), make([]int16, 16), make([]int32, 16), make([]float32, 16), make([]float64, 16)

//go:noinline
func finalize(object any) { runtime.SetFinalizer(object, func(any) {}) }

var setFinalizer = runtime.SetFinalizer

type engine struct{ setFinalizer func(object, finalizer any) }

//go:noinline
func newEngine() *engine { return &engine{runtime.SetFinalizer} }

//go:noinline
func watch[T any](object *T, with func(*T) weak.Pointer[T]) { with(object) }

//go:noinline
func Track() {
	STATEMENTS
}
`

func TestANewSliceIsRefusedIfADependencyMayTrackIt(t *testing.T) {
	t.Parallel()
	const newBytes, newPlain = `Bytes = []byte("new")`, "Plain = []uint64{1}"
	for name, c := range map[string]struct {
		statements        string
		refused, accepted []string
		result            string
	}{
		"a cleanup":      {"runtime.AddCleanup(&Bytes[0], func(int) {}, 0)", []string{newBytes}, []string{newPlain}, "80 1"},
		"a weak pointer": {"weak.Make(&Bytes[0])", []string{newBytes}, []string{newPlain}, "80 1"},
		"a key": {
			`ed25519.Sign(Bytes[:64], nil)`,
			[]string{`Bytes = []byte("` + strings.Repeat("k", 70) + `")`}, []string{newPlain}, "80 1",
		},
		"an object of any type": {"finalize(&A[0])", []string{"A = []int8{1}"}, nil, "80 16"},
		"through a variable":    {"setFinalizer(&Bytes[0], func(*byte) {})", []string{newBytes}, []string{"Plain = pool.Plain[:2]"}, "80 2"},
		"through a field":       {"newEngine().setFinalizer(&A[0], func(any) {})", []string{"A = []int8{1}"}, nil, "80 16"},
		"other types": {
			`runtime.SetFinalizer(&A[0], func(any) {})
			runtime.SetFinalizer(&B[0], func(*int16) error { return nil })
			runtime.SetFinalizer((*[1]int32)(C), nil)
			watch(&D[0], weak.Make[float32])
			defer runtime.AddCleanup(&E[0], func(int) {}, 0)`,
			[]string{"A = []int8{1}", "B = []int16{1}", "C = []int32{1, 2}", "D = []float32{1}", "E = []float64{1}"}, []string{newBytes, newPlain}, "3 1",
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := &trial{T: t, build: "plain", dir: t.TempDir()}
			must.Succeed(t, withDependency(trackedMain, "pool", strings.Replace(trackingPool, "STATEMENTS", c.statements, 1)).Write(r.dir))
			r.compile()
			x := r.start(t)
			hit := x.stopAt("main.pause")
			set := func(statement string) error {
				variable, value, _ := strings.Cut(statement, " = ")
				_, err := x.Set(api.Place{}, "pool."+variable, value)
				t.Log(statement, err)
				return err
			}
			for _, statement := range c.refused {
				wantError(t, set(statement), "finalizers, cleanups or weak pointers")
			}
			for _, statement := range c.accepted {
				must.Succeed(t, set(statement))
			}
			x.release(hit)
			equal(t, "the result", x.answer(), c.result)
		})
	}
}
