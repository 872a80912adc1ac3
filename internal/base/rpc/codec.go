package rpc

import (
	"bytes"
	"encoding/json"
	"io"
	"math"
	"net/http"

	"github.com/fxamacker/cbor/v2"
)

// A codec is a way to write requests and replies. Both go by the types' JSON tags.
type codec struct {
	contentType string
	write       func(io.Writer, any) error
	unmarshal   func([]byte, any) error
}

var (
	// text is for browsers and other programs.
	text = codec{"application/json", func(w io.Writer, value any) error { return json.NewEncoder(w).Encode(value) }, json.Unmarshal}
	// compact is for lull itself. It is read four times as fast, and passes bytes on unread.
	compact = codec{"application/cbor", writeCompact, decoding.Unmarshal}
)

// These carry every value that JSON does. Only a bad option is an error.
var (
	encoding, _ = cbor.EncOptions{Time: cbor.TimeRFC3339Nano, OmitEmpty: cbor.OmitEmptyGoValue}.UserBufferEncMode()
	decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxNestedLevels: 10_000, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode()
)

// writeCompact encodes straight into a message's buffer, if that is what it is given.
func writeCompact(w io.Writer, value any) error {
	switch w := w.(type) {
	case *bytes.Buffer:
		return encoding.MarshalToBuffer(value, w)
	case *response:
		return encoding.MarshalToBuffer(value, w.Buffer)
	}
	return encoding.NewEncoder(w).Encode(value)
}

func codecOf(r *http.Request) codec {
	if r.Header.Get("Content-Type") == compact.contentType {
		return compact
	}
	return text
}
