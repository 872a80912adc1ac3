package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"
)

// protocol is the name under which TLS agrees on frames, in place of HTTP.
const protocol = "lull/1"

// A frame is a call's number (4 bytes), flags (1), a length (2), and that much of
// a request or reply. Frames of different calls interleave, so that a large
// message does not hold up a small one. A frame of call 0 is a sign of life.
const (
	headerBytes = 7
	frameBytes  = 16 << 10 // one TLS record
)

// Flags.
const (
	firstPart = 1 << iota
	lastPart
	abandoned // the caller has stopped waiting
)

const (
	beatPeriod   = 5 * time.Second
	writeTimeout = 30 * time.Second
	// maxCalls is how many calls a client has in flight on one connection.
	maxCalls = 1000
)

// A requestHead begins a request. A reply begins with its HTTP status.
type requestHead struct {
	_                     struct{} `cbor:",toarray"`
	Path, Secret, Session string
}

type frame struct {
	call  uint32
	flags byte
	data  []byte
}

var frameBuffers = sync.Pool{New: func() any { return new([frameBytes]byte) }}

// A wire is one end of a connection. One goroutine reads it, and any may write.
type wire struct {
	conn     *tls.Conn
	patience time.Duration   // for silence
	ctx      context.Context // ends with the connection, and has the cause
	end      context.CancelCauseFunc
	writing  sync.Mutex
}

func newWire(conn *tls.Conn, patience time.Duration) *wire {
	w := &wire{conn: conn, patience: patience}
	w.ctx, w.end = context.WithCancelCause(context.Background())
	context.AfterFunc(w.ctx, func() { _ = conn.NetConn().Close() }) // TLS's own goodbye can block
	time.AfterFunc(beatPeriod, w.beat)
	return w
}

func (w *wire) beat() {
	if w.write(w.ctx, frame{}) {
		time.AfterFunc(beatPeriod, w.beat)
	}
}

// send writes a call's request or reply, or as much of it as it can before ctx ends.
func (w *wire) send(ctx context.Context, call uint32, message []byte) {
	const room = frameBytes - headerBytes
	flags := byte(firstPart)
	for ; len(message) > room; message, flags = message[room:], 0 {
		if !w.write(ctx, frame{call, flags, message[:room]}) {
			return
		}
	}
	w.write(ctx, frame{call, flags | lastPart, message})
}

func (w *wire) write(ctx context.Context, f frame) (written bool) {
	w.writing.Lock()
	defer w.writing.Unlock()
	if ctx.Err() != nil {
		return false
	}
	buffer := frameBuffers.Get().(*[frameBytes]byte)
	defer frameBuffers.Put(buffer)
	header := binary.BigEndian.AppendUint16(append(binary.BigEndian.AppendUint32(buffer[:0], f.call), f.flags), uint16(len(f.data)))
	_ = w.conn.SetWriteDeadline(time.Now().Add(writeTimeout)) // if that fails, so does the write
	_, err := w.conn.Write(append(header, f.data...))
	if err != nil {
		w.end(err)
	}
	return err == nil
}

// receive passes each frame to take, until the connection ends. A frame's data is reused once take returns.
func (w *wire) receive(take func(frame)) {
	header := make([]byte, headerBytes)
	for {
		err := w.readInto(header, take)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			err = fmt.Errorf("it has been silent for %v", w.patience)
		}
		if err != nil {
			w.end(err)
			return
		}
	}
}

func (w *wire) readInto(header []byte, take func(frame)) error {
	_ = w.conn.SetReadDeadline(time.Now().Add(w.patience)) // if that fails, so does the read
	if _, err := io.ReadFull(w.conn, header); err != nil {
		return err
	}
	buffer := frameBuffers.Get().(*[frameBytes]byte)
	defer frameBuffers.Put(buffer)
	size := int(binary.BigEndian.Uint16(header[5:]))
	f := frame{binary.BigEndian.Uint32(header), header[4], slices.Grow(buffer[:0], size)[:size]}
	_, err := io.ReadFull(w.conn, f.data)
	if err == nil {
		take(f)
	}
	return err
}

// messageBuffers hold whole replies. Fresh ones for each part of a binary would cost more than sending it.
var messageBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func newMessageBuffer() *bytes.Buffer { return messageBuffers.Get().(*bytes.Buffer) }

func reuse(buffer *bytes.Buffer) {
	const largest = 1 << 20
	if buffer.Cap() <= largest {
		buffer.Reset()
		messageBuffers.Put(buffer)
	}
}
