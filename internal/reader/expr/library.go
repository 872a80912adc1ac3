package expr

import (
	"bytes"
	"errors"
	"fmt"
	"go/types"
	"math"
	"slices"
	"strings"
)

// A libraryFunction is a model of one of the standard library's. Most are inlined wherever
// they are used, so that a binary has no code for them, and the stub can test some.
type libraryFunction struct {
	params []types.Type
	result types.Type
	run    func(im *Image, in []Value) (Value, error)
}

var library = map[string]libraryFunction{}

func init() {
	for name, test := range map[string]func(a, b []byte) bool{
		"HasPrefix": bytes.HasPrefix, "HasSuffix": bytes.HasSuffix, "Contains": bytes.Contains, "EqualFold": bytes.EqualFold, "Equal": bytes.Equal,
	} {
		run := func(im *Image, in []Value) (Value, error) {
			whole, err := narrowed(name, in[0], in[1])
			if err != nil {
				return Value{}, err
			}
			a, errA := whole.text()
			b, errB := in[1].text()
			return im.boolean(boolType, test(a, b)), firstError(errA, errB)
		}
		library["bytes."+name] = libraryFunction{slices.Repeat([]types.Type{types.NewSlice(byteType)}, 2), boolType, run}
		if name != "Equal" {
			library["strings."+name] = libraryFunction{[]types.Type{stringType, stringType}, boolType, run}
		}
	}
	for name, change := range map[string]func([]byte) []byte{"ToLower": bytes.ToLower, "ToUpper": bytes.ToUpper, "TrimSpace": bytes.TrimSpace} {
		library["strings."+name] = libraryFunction{[]types.Type{stringType}, stringType, func(im *Image, in []Value) (Value, error) {
			text, err := in[0].text()
			text = change(text)
			return im.sequence(stringType, text, len(text)), err
		}}
	}
	float := types.Typ[types.Float64]
	library["math.Abs"] = libraryFunction{[]types.Type{float}, float, func(im *Image, in []Value) (Value, error) {
		f, err := in[0].Float()
		return im.float(float, math.Abs(f)), err
	}}
	library["math.IsNaN"] = libraryFunction{[]types.Type{float}, boolType, func(im *Image, in []Value) (Value, error) {
		f, err := in[0].Float()
		return im.boolean(boolType, math.IsNaN(f)), err
	}}
	library["errors.New"] = libraryFunction{[]types.Type{stringType}, errorType, func(im *Image, in []Value) (Value, error) {
		typ := im.Lookup("*errors.errorString")
		if typ == nil {
			return Value{}, errNoCode
		}
		text, err := in[0].Copy()
		if err != nil {
			return Value{}, err
		}
		return im.box(errorType, im.Words(typ, text.Addr))
	}}
	library["errors.Is"] = libraryFunction{[]types.Type{errorType, errorType}, boolType, func(im *Image, in []Value) (Value, error) {
		budget := maxErrors
		found, err := errorIs(in[0], in[1], &budget)
		return im.boolean(boolType, found), err
	}}
}

// narrowed leaves out the bytes of a text that a test for a prefix or a suffix does not need.
func narrowed(test string, whole, part Value) (Value, error) {
	first, count, errWhole := whole.Elements()
	needed, errPart := part.Len()
	if err := firstError(errWhole, errPart); err != nil || needed > count || !strings.HasPrefix(test, "Has") {
		return whole, err
	}
	if test == "HasSuffix" {
		first = first.Next(count - needed)
	}
	return whole.Image.Words(stringType, first.Addr, uint64(needed)), nil
}

// libraryGetters are models of methods whose source takes locks or calls assembly. Each is one that
// the stub can test, or that needs globals which a capture lacks.
var libraryGetters = map[string]Declaration{
	"context.cancelCtx.Err":    stated("*c", "error", "c.err.v == nil", "nil", "c.err.v.(error)"),
	"sync/atomic.Value.Load":   stated("*v", "any", "v.v"),
	"sync/atomic.Bool.Load":    stated("*x", "bool", "x.v != 0"),
	"sync/atomic.Int32.Load":   stated("*x", "int32", "x.v"),
	"sync/atomic.Int64.Load":   stated("*x", "int64", "x.v"),
	"sync/atomic.Uint32.Load":  stated("*x", "uint32", "x.v"),
	"sync/atomic.Uint64.Load":  stated("*x", "uint64", "x.v"),
	"sync/atomic.Uintptr.Load": stated("*x", "uintptr", "x.v"),
	"sync/atomic.Pointer.Load": stated("*x", "", "v"), // see callGetter
	"net/http.Header.Get":      firstValue,
	"net/url.Values.Get":       firstValue,
	"time.Duration.Seconds":    stated("d", "float64", "float64(d/Second) + float64(d%Second)/1e9"),
	"syscall.Errno.Is": {Receiver: "e", Parameter: "target", Takes: "error", Type: "bool", Value: `(e == EACCES || e == EPERM) && target == "internal/oserror".ErrPermission ||
		(e == EEXIST || e == ENOTEMPTY) && target == "internal/oserror".ErrExist || e == ENOENT && target == "internal/oserror".ErrNotExist ||
		(e == ENOSYS || e == ENOTSUP || e == EOPNOTSUPP) && target == "errors".ErrUnsupported`},
}

var firstValue = Declaration{Receiver: "m", Parameter: "key", Takes: "string", Type: "string", Guards: []string{"len(m[key]) == 0", `""`}, Value: "m[key][0]"}

// maxErrors bounds the tree that errors.Is searches.
const maxErrors = 1000

// errorIs is errors.Is. It serves if the program does not use that, or if the copy cannot run all of it.
func errorIs(err, target Value, budget *int) (bool, error) {
	im := err.Image
	if *budget--; *budget < 0 {
		return false, errTooDeep
	}
	inner, errInner := err.Dynamic()
	wanted, errWanted := target.Dynamic()
	if failure := firstError(errInner, errWanted); failure != nil || inner.Type == nil || wanted.Type == nil {
		return failure == nil && inner.Type == nil && wanted.Type == nil, failure
	}
	if types.Comparable(wanted.Type) {
		if same, failure := equal(err, target, 0); same || failure != nil {
			return same, failure
		}
	}
	descriptor, failure := err.typeWord()
	if failure != nil {
		return false, failure
	}
	methods, failure := im.methods(descriptor)
	if failure != nil {
		return false, failure
	}
	// call returns no value if the error has no such method, or one with other parameters.
	call := func(name string, arguments ...Value) (Value, error) {
		if !slices.ContainsFunc(methods, func(m method) bool { return m.name == name }) {
			return Value{}, nil
		}
		v, err := im.callMethod(inner, methodName{name: name}, arguments)
		if errors.Is(err, errSignature) || errors.Is(err, errNoResult) {
			return Value{}, nil
		} else if err != nil {
			return v, fmt.Errorf("the %s method of %s: %w", name, TypeName(inner.Type), err)
		}
		return v, nil
	}
	answer, failure := call("Is", target.As(errorType))
	if failure != nil {
		return false, failure
	}
	if answer.Type == boolType {
		if same, failure := answer.Bool(); same || failure != nil {
			return same, failure
		}
	}
	wrapped, failure := call("Unwrap")
	if failure != nil {
		return false, failure
	}
	first, count := wrapped, int64(1)
	if is[*types.Slice](wrapped.Type) {
		first, count, failure = wrapped.Elements()
	}
	for i := int64(0); i < count && failure == nil && first.Type == errorType; i++ {
		var found bool
		if found, failure = errorIs(first.Next(i), target, budget); found {
			return true, nil
		}
	}
	return false, failure
}
