//go:build ignore

package nats

import (
	"bytes"
	"strings"
	"sync"
)

const (
	lullLine     = "\r\n" + sync.LullHeader + ": "
	lullNoHeader = "NATS/1.0\r\n\r\n"
)

func lullResume(before *sync.LullInbound) { sync.Lull.Resume(before) }

// LullMessage returns what the message came with.
func (m *Msg) LullMessage() *sync.LullMessage {
	if m == nil {
		return nil
	}
	return m.lull
}

// lullHandler is a subscription's callback.
type lullHandler func(*Msg)

func (h lullHandler) handle(m *Msg) {
	defer lullResume(sync.Lull.Work())
	m.LullMessage().Take()
	h(m)
}

// lullIsWork is false for the subjects of replies, and for the server's own, which begin with a dollar.
func (nc *Conn) lullIsWork(subject string) bool {
	own := nc.Opts.InboxPrefix
	return subject != "" && subject[0] != '$' && !strings.HasPrefix(subject, InboxPrefix) && (own == "" || !strings.HasPrefix(subject, own))
}

// lullRequest begins a wait for a reply.
func (nc *Conn) lullRequest(ctx sync.LullContext, subject string) (outer sync.LullCall) {
	var call sync.LullCall
	if sync.Lull.MayMark() && nc != nil && nc.lullIsWork(subject) {
		call = sync.Lull.Send(ctx)
	}
	return call.Await()
}

// lullRespond keeps a token off a reply, whatever its subject.
func lullRespond() (outer sync.LullCall) {
	sync.Lull.HoldReply()
	return sync.LullCall{}.Await()
}

// A stream has a size limit that no client is told, and drops a larger message in silence unless it acknowledges that.
// So only JetStream's publishes have their token in a header. Others have it at the end of the reply subject, which counts towards no such limit.
const (
	lullReplyKey = "lull-"
	// lullTailLen is that of the key, the token, and the two letters of lullSubjectSum.
	lullTailLen = len(lullReplyKey) + sync.LullShortLen + 2
	// lullLongestSubjects keeps well within a server's limit on a line, and lullLongestHeader is a stream's.
	lullLongestSubjects, lullLongestHeader = 450, 1<<16 - 1
)

func lullSetStoring(stores bool) bool { return sync.Lull.SetStoring(stores) }

// lullMark returns a message's reply subject and headers, with a token if one is wanted and has a place. The connection is locked.
func (nc *Conn) lullMark(subject, reply string, header, data []byte) (string, []byte) {
	if !sync.Lull.MayMark() || !nc.lullIsWork(subject) {
		return reply, header
	}
	if sync.Lull.IsStoring() {
		return reply, nc.lullMarkHeader(subject, reply, header, data)
	}
	// Only the connection's own subscription to replies takes any last word. A request that is passed on may have a tail already.
	takesTail := reply == "" || nc.respSubPrefix != "" && strings.HasPrefix(reply, nc.respSubPrefix) && lullTailOf(reply) == ""
	if !takesTail || len(subject)+len(reply) > lullLongestSubjects {
		return reply, header
	}
	call := sync.Lull.Awaited()
	if call.ID == 0 {
		return reply, header
	}
	call.Log("publish", subject, data)
	if reply == "" {
		reply = InboxPrefix
	}
	return reply + lullReplyKey + string(call.Text()) + lullSubjectSum(subject), header
}

// lullSubjectSum lets a receiver notice that a reply subject has been passed on with another message.
func lullSubjectSum(subject string) string {
	const letters = 26
	sum := 0
	for i := 0; i < len(subject); i++ {
		sum = (sum*31 + int(subject[i])) % (letters * letters)
	}
	return string([]byte{'a' + byte(sum/letters), 'a' + byte(sum%letters)})
}

// lullTailOf returns what lullMark has added to a reply subject, or "".
func lullTailOf(reply string) string {
	if at := len(reply) - lullTailLen; at > 0 && strings.HasPrefix(reply[at:], lullReplyKey) {
		return reply[at:]
	}
	return ""
}

func (nc *Conn) lullMarkHeader(subject, reply string, header, data []byte) []byte {
	own := header
	if len(own) == 0 {
		own = []byte(lullNoHeader)
	}
	size := len(own) + len(lullLine) + sync.LullShortLen
	if !nc.info.Headers || reply == "" || size > lullLongestHeader || int64(size+len(data)) > nc.info.MaxPayload {
		return header
	}
	call, at := sync.Lull.Awaited(), bytes.Index(own, []byte("\r\n"))
	if call.ID == 0 || at < 0 {
		return header
	}
	call.Log("publish", subject, data)
	nc.lull.add(subject, reply, header, data)
	marked := append(append(make([]byte, 0, size), own[:at]...), lullLine...)
	return append(append(marked, call.Text()...), own[at:]...)
}

// lullUnanswered has copies of the marked messages that await a reply. Those that never get one are forgotten in the end.
type lullUnanswered struct {
	mu         sync.Mutex
	young, old map[string]lullCopy // by reply subject
	youngBytes int
}

type lullCopy struct {
	subject      string
	header, data []byte
}

func (u *lullUnanswered) add(subject, reply string, header, data []byte) {
	const generationBytes, entryBytes = 16 << 20, 200
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.young == nil || u.youngBytes > generationBytes {
		u.young, u.old, u.youngBytes = map[string]lullCopy{}, u.young, 0
	}
	u.young[reply] = lullCopy{subject, append([]byte(nil), header...), append([]byte(nil), data...)}
	u.youngBytes += len(header) + len(data) + entryBytes
}

func (u *lullUnanswered) take(reply []byte) (sent lullCopy, found bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if sent, found = u.young[string(reply)]; found {
		delete(u.young, string(reply))
		u.youngBytes -= len(sent.header) + len(sent.data)
	} else if sent, found = u.old[string(reply)]; found {
		delete(u.old, string(reply))
	}
	return sent, found
}

// lullRepeats sends a message again, with no token, if this reply says that a stream found it too large.
func (nc *Conn) lullRepeats(data []byte) bool {
	if !sync.Lull.HasSent() {
		return false
	}
	sent, found := nc.lull.take(nc.ps.ma.subject)
	if !found || !bytes.HasPrefix(data, []byte(`{"error":`)) || !bytes.Contains(data, []byte(`"err_code":10054,`)) {
		return false
	}
	defer sync.LullCall{}.Await().End()
	return nc.lullPublish(sent.subject, string(nc.ps.ma.subject), sent.header, sent.data) == nil
}

func (nc *Conn) lullPublish(subject, reply string, header, data []byte) (err error) {
	m := &Msg{Subject: subject, Reply: reply, Data: data}
	if len(header) > 0 {
		if m.Header, err = DecodeHeadersMsg(header); err != nil {
			return err
		}
	}
	return nc.PublishMsg(m)
}

// A lullArrival is a message whose headers are being read.
type lullArrival struct{ sync.LullReceipt }

func (a *lullArrival) decode(block []byte) (Header, error) {
	if at := bytes.Index(block, []byte(lullLine)); at >= 0 {
		rest := block[at+len(lullLine):]
		if len(rest) > sync.LullShortLen && rest[sync.LullShortLen] == '\r' && a.Read(sync.LullField, rest[:sync.LullShortLen]) {
			if rest = rest[sync.LullShortLen:]; at+len(rest) == len(lullNoHeader) {
				return nil, nil
			}
			block = append(block[:at:at], rest...)
		}
	}
	header, err := DecodeHeadersMsg(block)
	for name, values := range header {
		if name != sync.LullHeader && name != sync.LullField && len(values) > 0 {
			a.Read(name, []byte(values[0]))
		}
	}
	return header, err
}

// message takes any token out of a message's subjects. It returns nil for a reply.
func (a *lullArrival) message(nc *Conn, m *Msg) *sync.LullMessage {
	if !nc.lullIsWork(m.Subject) {
		if sync.Lull.HasSent() {
			m.Subject = strings.TrimSuffix(m.Subject, lullTailOf(m.Subject))
		}
		return nil
	}
	if tail := lullTailOf(m.Reply); tail != "" && a.Read(sync.LullField, []byte(tail[len(lullReplyKey):][:sync.LullShortLen])) {
		if !strings.HasSuffix(tail, lullSubjectSum(m.Subject)) {
			a.Forwarded()
		}
		if m.Reply == InboxPrefix+tail { // a request keeps its tail, since its receiver may be allowed to answer on no other subject
			m.Reply = ""
		}
	}
	return a.Message(m.Reply != "" && m.Reply[0] != '$') // a message from a stream has a reply subject of the server's
}
