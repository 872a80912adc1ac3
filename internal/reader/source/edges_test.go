package source

import (
	"reflect"
	"testing"
)

func TestEdgesHaveWhatMachineCodeDoesNotShow(t *testing.T) {
	for body, want := range map[string]Edges{
		"import \"sync/atomic\"\nvar x = atomic.LoadInt64(\n&y)":             {Loads: []int{3, 4}},
		"import a \"sync/atomic\"\nvar x, z = a.LoadUint32(&y), b.Load()":    {Loads: []int{3}},
		"import . \"sync/atomic\"\nvar x = LoadPointer(&y)":                  {Loads: []int{3}},
		"import \"sync/atomic\"\nvar f = atomic.LoadInt64":                   {LoadsAnywhere: true},
		"import \"sync/atomic\"\nvar x = (atomic.LoadInt64)(&y)":             {LoadsAnywhere: true},
		"import \"sync/atomic\"\nvar x = atomic.AddInt64(&y, 1)":             {},
		"var x = uintptr(p)\nvar y = *(*uintptr)(q)\nvar z uintptr":          {Addresses: []int{2, 3}},
		"var x = address(u.Pointer(p))\nvar y = v.UnsafePointer()":           {Addresses: []int{2, 3}},
		"var x = make(map[int]int)\nvar y = map[int]int{}\nvar z = []int{}":  {Maps: []int{2, 3}},
		"//go:linkname rand runtime.rand\nvar x = make(map[int]int, rand())": {},
	} {
		want.IsKnown = true
		text := "package p\n" + body
		if got := EdgesOf(text); !reflect.DeepEqual(got, want) || !reflect.DeepEqual(DigestOf(text).Edges, want) {
			t.Errorf("%q has %+v, want %+v", body, got, want)
		}
	}
	for _, text := range []string{"TEXT ·load(SB), $0", "package p\n//line other.y:7\nvar x int"} {
		if EdgesOf(text).IsKnown {
			t.Errorf("the edges of %q are said to be known", text)
		}
	}
}
