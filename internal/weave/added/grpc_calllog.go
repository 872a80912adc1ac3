//go:build ignore

package grpc

import (
	"context"
	"io"
	"reflect"
	"runtime"
	"strconv"
	"strings"

	"google.golang.org/grpc/status"
)

func lullLogInvoke(log lullLog, ctx context.Context, method string, request, reply interface{}, cc *ClientConn, opts []CallOption) error {
	defer log.Leave()
	log.Add(runtime.LullOperation, method)
	err := invoke(ctx, method, request, reply, cc, opts...)
	lullEndLog(log, err)
	return err
}

func lullIsLogging() bool { return runtime.LullLogging() != 0 }

const lullRequest, lullReplied = runtime.LullRequest, runtime.LullReplied

// lullLogMessage logs the fields of a message that gRPC's own codec has just used with no lock. Any other
// codec or message may guard its values in ways that lull does not know, so the log has their encoding.
func lullLogMessage(kind runtime.LullTextKind, codec, message interface{}, encoded []byte) {
	const stockCodec = "google.golang.org/grpc/encoding/proto"
	c, m := reflect.Indirect(reflect.ValueOf(codec)), reflect.Indirect(reflect.ValueOf(message))
	if c.IsValid() && c.Type().PkgPath() == stockCodec && m.Kind() == reflect.Struct && lullIsGenerated(m.Type()) {
		encoded = lullPrint(nil, m, 0)
	}
	runtime.LullLogging().AddBytes(kind, encoded)
}

// lullBytesOf takes an encoded message, whose type depends on the version of gRPC.
func lullBytesOf(encoded interface{}) []byte {
	if buffers, ok := encoded.(interface{ Materialize() []byte }); ok {
		return buffers.Materialize()
	}
	bytes, _ := encoded.([]byte)
	return bytes
}

// lullIsGenerated reports whether protobuf itself reads and writes all the fields of a struct that lullPrint would show.
func lullIsGenerated(t reflect.Type) bool {
	switch reflect.Zero(reflect.PtrTo(t)).Interface().(type) {
	case interface{ Marshal() ([]byte, error) }, interface{ Unmarshal([]byte) error }:
		return false
	}
	for i := 0; i < t.NumField(); i++ {
		if field := t.Field(i); lullFieldName(field) != "" && field.Tag.Get("protobuf")+field.Tag.Get("protobuf_oneof") == "" {
			return false
		}
	}
	return true
}

func lullEndLog(log lullLog, err error) {
	switch {
	case log == 0:
	case err == nil || err == io.EOF:
		log.End("OK")
	default:
		failure := status.Convert(err)
		log.End(failure.Code().String() + ": " + failure.Message())
	}
}

// lullPrint appends a message's fields. Unlike its String method, it runs none of the program's code, and stops once the log is full.
func lullPrint(to []byte, v reflect.Value, depth int) []byte {
	const deepest = 32
	hasRoom := func() bool { return len(to) <= runtime.LullExcerptLen }
	comma := ""
	switch kind := v.Kind(); {
	case depth == deepest || !hasRoom():
		return append(to, "…"...)
	case kind == reflect.Ptr || kind == reflect.Interface:
		return lullPrint(to, v.Elem(), depth+1)
	case kind == reflect.String:
		return strconv.AppendQuote(to, v.String()[:lullShorten(v.Len())])
	case kind == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		return strconv.AppendQuote(to, string(v.Bytes()[:lullShorten(v.Len())]))
	case kind == reflect.Slice || kind == reflect.Array:
		to = append(to, '[')
		for i := 0; i < v.Len() && hasRoom(); i++ {
			to, comma = lullPrint(append(to, comma...), v.Index(i), depth+1), ", "
		}
		return append(to, ']')
	case kind == reflect.Map:
		to = append(to, '{')
		for entry := v.MapRange(); hasRoom() && entry.Next(); comma = ", " {
			to = lullPrint(append(to, comma...), entry.Key(), depth+1)
			to = lullPrint(append(to, ": "...), entry.Value(), depth+1)
		}
		return append(to, '}')
	case kind == reflect.Struct && !lullIsGenerated(v.Type()):
		return append(to, '?')
	case kind == reflect.Struct:
		to = append(to, '{')
		for i := 0; i < v.NumField() && hasRoom(); i++ {
			name := lullFieldName(v.Type().Field(i))
			if name == "" {
				continue
			}
			to, comma = append(to, comma+name+": "...), ", "
			if lullMayBeUndecoded(v, v.Field(i)) {
				to = append(to, '?')
			} else {
				to = lullPrint(to, v.Field(i), depth+1)
			}
		}
		return append(to, '}')
	case kind == reflect.Bool:
		return strconv.AppendBool(to, v.Bool())
	case v.CanInt():
		return strconv.AppendInt(to, v.Int(), 10)
	case v.CanUint():
		return strconv.AppendUint(to, v.Uint(), 10)
	case v.CanFloat():
		return strconv.AppendFloat(to, v.Float(), 'g', -1, v.Type().Bits())
	case kind == reflect.Invalid:
		return append(to, "nil"...)
	}
	return append(to, v.Type().String()...)
}

// lullFieldName returns the name of one of a message's own fields, or "" for a field that protobuf or a codec keeps for itself.
func lullFieldName(field reflect.StructField) string {
	const hidden = "xxx_hidden_" // in protobuf's opaque API
	switch {
	case strings.HasPrefix(field.Name, hidden):
		return field.Name[len(hidden):]
	case field.PkgPath != "", strings.HasPrefix(field.Name, "XXX_"), field.Tag.Get("json") == "-":
		return ""
	}
	return field.Name
}

// lullMayBeUndecoded reports whether a message's field may be nil only because its getter has yet to decode it.
func lullMayBeUndecoded(message, field reflect.Value) bool {
	if field.Kind() != reflect.Ptr || !field.IsNil() {
		return false
	}
	undecoded, found := message.Type().FieldByName("XXX_lazyUnmarshalInfo")
	return found && len(undecoded.Index) == 1 && !message.Field(undecoded.Index[0]).IsZero()
}

// lullShorten cuts a length to just over what the log keeps.
func lullShorten(size int) int {
	if size > runtime.LullExcerptLen {
		return runtime.LullExcerptLen
	}
	return size
}
