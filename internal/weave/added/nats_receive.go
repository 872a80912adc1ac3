//go:build ignore

package nats

import (
	"bytes"
	"strings"
	"sync"
)

func lullResume(before sync.LullWork) { sync.Lull.Resume(before) }

// LullMessage returns what the message came with.
func (m *Msg) LullMessage() *sync.LullMessage {
	if m == nil {
		return nil
	}
	return m.lull
}

// LullSizeWithToken is the size that the server has counted towards a pull's limit.
func (m *Msg) LullSizeWithToken() int { return m.Size() + m.lullCut }

// lullHandler is a subscription's callback.
type lullHandler func(*Msg)

func (h lullHandler) handle(m *Msg) {
	defer lullResume(sync.Lull.Work())
	m.LullMessage().Take()
	h(m)
}

// A lullArrival is a message that is being read.
type lullArrival struct {
	sync.LullReceipt
	cut int    // how many bytes a header with a token took
	sum string // that header's
}

// cutToken takes a message whose headers have a size. It returns both as they would be with no token.
func (a *lullArrival) cutToken(data []byte, size int) ([]byte, int) {
	if size <= 0 {
		return data, size
	}
	at := bytes.Index(data[:size], []byte(lullHeaderKey))
	end := at + lullHeaderLen
	if at < 0 || end >= size || data[end] != '\r' || !a.Read(sync.LullField, data[at+len(lullHeaderKey):end-lullSumLen]) {
		return data, size
	}
	if a.sum = string(data[end-lullSumLen : end]); size == len(lullNoHeader)+lullHeaderLen {
		at, end = 0, size
	}
	a.cut = end - at
	return append(data[:at:at], data[end:]...), size - a.cut
}

// lullWithoutToken is for the headers of a stored message, which come inside an answer of the server's. It returns nil if there are no others.
func lullWithoutToken(header []byte) []byte {
	if !bytes.Contains(header, []byte(lullHeaderKey)) {
		return header
	}
	if rest, size := new(lullArrival).cutToken(header, len(header)); size > 0 {
		return rest
	}
	return nil
}

// message returns nil for a reply. A request keeps its tail, since its receiver may be allowed to answer on no other subject.
func (a *lullArrival) message(nc *Conn, m *Msg) *sync.LullMessage {
	if !nc.lullIsWork(m.Subject) {
		return nil
	}
	for name, values := range m.Header {
		for i := 0; i < len(values) && name != sync.LullHeader && name != sync.LullField; i++ {
			a.Read(name, []byte(values[i]))
		}
	}
	tail := lullTailOf(m.Reply)
	switch {
	case a.cut != 0:
		if a.sum != lullSum(m.Subject, m.Data) {
			a.Forwarded()
		}
	case tail != "" && a.Read(sync.LullField, []byte(tail[len(lullTailKey):][:sync.LullShortLen])):
		if !strings.HasSuffix(tail, lullSum(nc.lullSystem()+m.Subject, m.Data)) {
			a.Forwarded()
		}
	}
	return a.Message(m.Reply != "" && m.Reply[0] != '$') // a message from a stream has a reply subject of the server's
}

// lullCutTail is for the reply to one of the connection's own requests, once that has left its subscription's buffer.
func (m *Msg) lullCutTail() {
	size := len(lullTailOf(m.Subject))
	m.Subject, m.wsz = m.Subject[:len(m.Subject)-size], m.wsz-size
}
