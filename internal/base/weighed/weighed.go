// Package weighed decodes stored CBOR that may come from anyone. One byte of it can stand for a
// large struct, so it first works out the memory that the value would take, and refuses too much.
package weighed

import (
	"cmp"
	"errors"
	"math"
	"reflect"
	"strconv"
	"strings"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"lull.example/lull/internal/base/budget"
)

// ErrTooHeavy says that a value would take more memory than its limit.
var ErrTooHeavy = errors.New("it would take more memory than any that lull writes")

var errMalformed = errors.New("it is not CBOR as lull writes it")

// A program's strings need not be UTF-8. Only a bad option is an error.
var decoding, _ = cbor.DecOptions{
	UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32,
	FieldNameMatching: cbor.FieldNameMatchingCaseSensitive,
}.DecMode()

// Unmarshal decodes a value of at most limit bytes into a pointer, and returns about how many it takes.
// The value's type must have no interfaces.
func Unmarshal(data []byte, value any, limit int) (weight int, _ error) {
	s := scale{data: data, limit: budget.New(0, uint64(limit))}
	if err := s.weigh(reflect.TypeOf(value), 0); err != nil {
		return 0, err
	}
	return int(s.weight), decoding.Unmarshal(data, value)
}

// A scale reads CBOR beside the type that it would fill.
type scale struct {
	data   []byte
	limit  budget.Budget
	weight uint64
}

// CBOR's major types.
const (
	unsigned, byteString, text, array, pairs, tag = 0, 2, 3, 4, 5, 6
)

// head reads an item's type and its number. If that is a length, the data has at least as many bytes left.
func (s *scale) head() (major byte, number uint64, _ error) {
	const firstSized, lastSized = 24, 27
	if len(s.data) == 0 {
		return 0, 0, errMalformed
	}
	major, number, s.data = s.data[0]>>5, uint64(s.data[0]&31), s.data[1:]
	if number >= firstSized {
		size := 1 << (number - firstSized)
		if number > lastSized || size > len(s.data) {
			return 0, 0, errMalformed
		}
		number = 0
		for _, b := range s.data[:size] {
			number = number<<8 | uint64(b)
		}
		s.data = s.data[size:]
	}
	if major == tag || major >= byteString && major <= pairs && number > uint64(len(s.data)) {
		return 0, 0, errMalformed
	}
	return major, number, nil
}

var ignored = reflect.TypeFor[struct{}]()

func (s *scale) add(bytes uint64) error {
	if s.weight += bytes; !s.limit.Hold(bytes) {
		return ErrTooHeavy
	}
	return nil
}

// weigh reads one item, and adds what it would allocate besides the value of its type.
func (s *scale) weigh(t reflect.Type, depth int) error {
	const maxDepth, leastMapSlots, mapSlack = 32, 8, 3
	major, count, err := s.head()
	if err != nil || depth > maxDepth {
		return errMalformed
	}
	var size uint64
	for ; t.Kind() == reflect.Pointer; t = t.Elem() {
		size += uint64(t.Elem().Size())
	}
	switch {
	case major == byteString, major == text:
		size, s.data = size+count, s.data[count:]
	case major == array && t.Kind() == reflect.Slice:
		size += count * uint64(t.Elem().Size())
	case major == pairs && t.Kind() == reflect.Map:
		size += max(mapSlack*count, leastMapSlots) * uint64(1+t.Key().Size()+t.Elem().Size())
	}
	if err := s.add(size); err != nil {
		return err
	}
	switch major {
	case array:
		return s.weighElements(t, count, depth+1)
	case pairs:
		return s.weighPairs(t, count, depth+1)
	default:
		return nil
	}
}

func (s *scale) weighElements(t reflect.Type, count uint64, depth int) error {
	inOrder, rest := fieldsOf(t).inOrder, ignored
	if t.Kind() == reflect.Slice || t.Kind() == reflect.Array {
		rest = t.Elem()
	}
	for i := range count {
		element := rest
		if i < uint64(len(inOrder)) {
			element = inOrder[i]
		}
		if err := s.weigh(element, depth); err != nil {
			return err
		}
	}
	return nil
}

func (s *scale) weighPairs(t reflect.Type, count uint64, depth int) error {
	byName := fieldsOf(t).byName
	for range count {
		major, number, err := s.head()
		if err != nil || major != unsigned && major != text {
			return errMalformed
		}
		var name []byte
		if major == text {
			name, s.data = s.data[:number], s.data[number:]
		} else {
			name = strconv.AppendUint(make([]byte, 0, 20), number, 10)
		}
		value := byName[string(name)]
		if t.Kind() == reflect.Map {
			value, err = t.Elem(), s.add(uint64(len(name)))
		} else if value == nil {
			value = ignored
		}
		if err := cmp.Or(err, s.weigh(value, depth)); err != nil {
			return err
		}
	}
	return nil
}

// fields has the types of a struct's, as an array and as a map would list them.
type fields struct {
	inOrder []reflect.Type
	byName  map[string]reflect.Type
}

var knownFields sync.Map // by reflect.Type

func fieldsOf(t reflect.Type) fields {
	if t.Kind() != reflect.Struct {
		return fields{}
	}
	if known, found := knownFields.Load(t); found {
		return known.(fields)
	}
	f := fields{byName: map[string]reflect.Type{}}
	for _, field := range reflect.VisibleFields(t) {
		name, _, _ := strings.Cut(cmp.Or(field.Tag.Get("cbor"), field.Tag.Get("json")), ",")
		isFlattened := field.Anonymous && name == "" && field.Type.Kind() == reflect.Struct
		if field.IsExported() && name != "-" && !isFlattened {
			f.inOrder, f.byName[cmp.Or(name, field.Name)] = append(f.inOrder, field.Type), field.Type
		}
	}
	knownFields.Store(t, f)
	return f
}
