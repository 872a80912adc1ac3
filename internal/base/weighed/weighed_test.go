package weighed

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"lull.example/lull/internal/base/must"
)

type heavy struct {
	Ballast [1000]byte `cbor:"1,keyasint,omitzero"`
	More    []*heavy   `cbor:"2,keyasint,omitempty"`
}

type Inner struct{ List []heavy }

type sample struct {
	Inner
	Table map[string][]heavy `json:"table"`
	Pair  struct {
		_     struct{} `cbor:",toarray"`
		Name  string
		Items []heavy
	} `json:"pair"`
}

// heldBy counts the large structs in a value.
func (s sample) heldBy() (count int) {
	var visit func(h *heavy)
	visit = func(h *heavy) {
		if h != nil {
			count++
			for _, more := range h.More {
				visit(more)
			}
		}
	}
	lists := [][]heavy{s.List, s.Pair.Items}
	for _, list := range s.Table {
		lists = append(lists, list)
	}
	for _, list := range lists {
		for i := range list {
			visit(&list[i])
		}
	}
	return count
}

func samples(count int) (all []sample) {
	all = make([]sample, 4)
	all[0].List, all[1].Table, all[2].Pair.Items = make([]heavy, count), map[string][]heavy{"a": make([]heavy, count)}, make([]heavy, count)
	all[3].List = make([]heavy, 1)
	for range count {
		all[3].List[0].More = append(all[3].List[0].More, new(heavy))
	}
	return all
}

func TestAValueIsWeighedWhereverItLies(t *testing.T) {
	for i, want := range samples(100) {
		data := must.Get(cbor.Marshal(want))
		var got sample
		if _, err := Unmarshal(data, &got, 100_000); !errors.Is(err, ErrTooHeavy) || got.heldBy() > 0 {
			t.Errorf("sample %d, of %d bytes, gives %v", i, len(data), err)
		}
		if _, err := Unmarshal(data, &got, 110_000); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("sample %d differs (%v)", i, err)
		}
	}
}

func FuzzWeightIsNeverTooLow(f *testing.F) {
	for _, s := range samples(3) {
		data := must.Get(cbor.Marshal(s))
		f.Add(data)
		f.Add(bytes.ToLower(data))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var got sample
		if weight, _ := Unmarshal(data, &got, 1<<20); weight > 1<<20 || weight < 1000*got.heldBy() {
			t.Errorf("it weighs %d, with %d large structs", weight, got.heldBy())
		}
	})
}
