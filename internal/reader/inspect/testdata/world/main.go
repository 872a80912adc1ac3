// World has values of every kind of type. A test adds a file of random expressions over
// them. The program prints what each one is, then passes probe once for each line of input,
// and hot as often as the line says.
package main

import (
	"bufio"
	"fmt"
	"math"
	"os"
	"reflect"
	"strconv"
	"strings"
)

// arguments are what each expression can see, besides the globals.
type arguments = func(n int, s string, small int8, f float64, g float32, w *Record, mask uint8, list []int, box any, pair Pair, far uint32) string

var (
	cases []arguments
	_     = show[int] // which they call
)

//go:noinline
func probe(n int, s string, small int8, f float64, g float32, w *Record, mask uint8, list []int, box any, pair Pair, far uint32) string {
	return fmt.Sprint(n, s, small, f, g, w.ID, mask, list, box, pair, far)
}

//go:noinline
func hot(n int, s string, f float64, w *Record, box any, err error) bool {
	return n < len(s) && f > 0 && w != nil && box != nil && err != nil
}

func run(f arguments) (result string) {
	defer func() {
		if recover() != nil {
			result = "panic"
		}
	}()
	return f(3, texts[2], -100, 19.99, 0.1, record, 200, ints, boxes[1], Pair{2, "b"}, 1<<31+5)
}

func main() {
	fill()
	for _, f := range cases {
		fmt.Println(run(f))
	}
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		run(probe)
		passes, _ := strconv.Atoi(in.Text())
		for i := range passes {
			hot(i, texts[2], 19.99, record, boxes[1], errs[2])
		}
		fmt.Println("ok")
	}
}

func show[T any](v T) string {
	return reflect.TypeFor[T]().String() + " = " + spell(reflect.ValueOf(&v).Elem())
}

// spell writes all of a value, but not what it points to.
func spell(v reflect.Value) string {
	var parts []string
	switch v.Kind() {
	case reflect.Bool:
		return fmt.Sprint(v.Bool())
	case reflect.String:
		return fmt.Sprintf("%q", v.String())
	case reflect.Complex64, reflect.Complex128:
		return spellFloat(real(v.Complex())) + "," + spellFloat(imag(v.Complex()))
	case reflect.Float32, reflect.Float64:
		return spellFloat(v.Float())
	case reflect.Pointer, reflect.Map, reflect.Chan, reflect.UnsafePointer:
		return fmt.Sprint(v.Pointer())
	case reflect.Func:
		return fmt.Sprint(v.IsNil())
	case reflect.Interface:
		if v.IsNil() {
			return "nil"
		}
		return v.Elem().Type().String() + ":" + spell(v.Elem())
	case reflect.Struct:
		for i := range v.NumField() {
			parts = append(parts, spell(v.Field(i)))
		}
	case reflect.Slice, reflect.Array:
		for i := range v.Len() {
			parts = append(parts, spell(v.Index(i)))
		}
	default:
		if v.CanInt() {
			return fmt.Sprint(v.Int())
		}
		return fmt.Sprint(v.Uint())
	}
	return "{" + strings.Join(parts, " ") + "}"
}

func spellFloat(f float64) string {
	if math.IsNaN(f) {
		return "NaN"
	}
	return fmt.Sprintf("%x", f)
}
