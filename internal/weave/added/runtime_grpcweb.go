//go:build ignore

package runtime

// A reply of gRPC-Web has the HTTP status 200, and its trailers are the last frame of its body.
// A frame is a byte of flags, a length of four bytes, and that many more.

import (
	"internal/bytealg"
	"internal/stringslite"
)

// A LullWebReply follows the frames of a response's body, if that is gRPC-Web and errors were wanted when it began.
type LullWebReply struct {
	hasBegun bool
	frames   *lullWebFrames
}

type lullWebFrames struct {
	isText     bool // the body is in base64
	bits, held uint // those of base64 that make no byte yet, and their number

	head     uint64 // the frame's flags and length, as far as they have come
	headSize int
	left     int // of the frame
	trailers []byte
}

// Write takes the next bytes of the body, in either form, and the header as it is sent.
func (r *LullWebReply) Write(server LullServer, header map[string][]string, data []byte, text string) {
	if !r.hasBegun && lullWantsErrors() && len(header["Content-Type"]) > 0 && len(header["Content-Encoding"]) == 0 {
		if rest, isWeb := stringslite.CutPrefix(header["Content-Type"][0], "application/grpc-web"); isWeb {
			r.frames = &lullWebFrames{isText: stringslite.HasPrefix(rest, "-text")}
		}
	}
	if r.hasBegun = true; r.frames != nil {
		for _, b := range data {
			r.frames.take(server, b)
		}
		for i := 0; i < len(text); i++ {
			r.frames.take(server, text[i])
		}
	}
}

func (f *lullWebFrames) take(server LullServer, b byte) {
	const headBytes, trailersFlag, longestTrailers = 5, 0x80, 4096
	if f.isText {
		digit := bytealg.IndexByteString("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/", b)
		if digit < 0 { // padding, which may end each write
			f.held = 0
			return
		}
		if f.bits, f.held = f.bits<<6|uint(digit), f.held+6; f.held < 8 {
			return
		}
		f.held -= 8
		b = byte(f.bits >> f.held)
	}
	if f.headSize < headBytes {
		f.head, f.headSize = f.head<<8|uint64(b), f.headSize+1
		f.left = int(uint32(f.head))
	} else if f.left--; f.head>>32 == trailersFlag && len(f.trailers) < longestTrailers {
		f.trailers = append(f.trailers, b)
	}
	if f.headSize == headBytes && f.left == 0 {
		server.failByTrailers(string(f.trailers))
		f.head, f.headSize, f.trailers = 0, 0, nil
	}
}

func (s LullServer) failByTrailers(trailers string) {
	code := 0
	for _, digit := range []byte(lullTrailer(trailers, "grpc-status:")) {
		if digit < '0' || digit > '9' || code > 1<<20 {
			return
		}
		code = 10*code + int(digit-'0')
	}
	if code == 0 || s.gp == nil || !lullWantsErrors() {
		return
	}
	if in := lullServingOf(s.gp); in != nil && !lullIsFailedNested(in) {
		lullFail(in, code, lullCodeName(code), string(lullAppendUnescaped(nil, lullTrailer(trailers, "grpc-message:"), false)))
	}
}

// lullTrailer returns what follows a name and its colon, which must be given in lower case.
func lullTrailer(trailers, name string) string {
	for trailers != "" {
		var line string
		line, trailers, _ = stringslite.Cut(trailers, "\r\n")
		same := 0
		for same < min(len(name), len(line)) && line[same]|0x20 == name[same] {
			same++
		}
		if same == len(name) {
			return stringslite.TrimPrefix(line[same:], " ")
		}
	}
	return ""
}
