//go:build ignore

package nats

// A request whose reply subject the connection made up has its token at the end of that subject, which no size limit counts and
// no stream stores. Any other message can have one only in a header, and gets that only if lull follows its request.

import (
	"bytes"
	"strings"
	"sync"
)

const (
	lullHeaderKey = "\r\n" + sync.LullHeader + ": "
	lullNoHeader  = "NATS/1.0\r\n\r\n"
	lullTailKey   = "lull-"
	// In both places a token is followed by the letters of lullSum.
	lullHeaderLen = len(lullHeaderKey) + sync.LullShortLen + lullSumLen
	lullTailLen   = len(lullTailKey) + sync.LullShortLen + lullSumLen
	// These keep well within a server's limit on a line, and a stream's on headers.
	lullLongestSubjects, lullLongestHeader = 450, 1 << 15
)

// lullIsWork is false for the subjects of replies, and for the server's own, which begin with a dollar.
func (nc *Conn) lullIsWork(subject string) bool {
	own := nc.Opts.InboxPrefix
	isOwnReply := own != "" && strings.HasPrefix(subject, own) && strings.HasPrefix(subject[len(own):], ".")
	return subject != "" && subject[0] != '$' && !strings.HasPrefix(subject, InboxPrefix) && !isOwnReply && lullTailOf(subject) == ""
}

// lullRequest begins a wait for a reply.
func (nc *Conn) lullRequest(ctx sync.LullContext, subject string) (outer sync.LullCall) {
	var call sync.LullCall
	if sync.Lull.MayMark() && nc != nil && nc.lullIsWork(subject) {
		call = sync.Lull.Request(ctx)
	}
	return call.Await()
}

// lullRespond keeps a token off a reply, whatever its subject.
func lullRespond() (outer sync.LullCall) {
	sync.Lull.HoldReply()
	return sync.LullCall{}.Await()
}

func lullSetStoring(stores bool) bool { return sync.Lull.SetStoring(stores) }

// A lullPublish is a message that may get a token. The methods of a nil one do nothing.
type lullPublish struct {
	sending                sync.LullSending
	takesTail, takesHeader bool
	headerAdded            int
}

// lullPublish comes before the connection is locked, since it may wait for the server to list its streams.
func (nc *Conn) lullPublish(subject, reply string, data []byte) *lullPublish {
	if !sync.Lull.MayMark() {
		return nil
	}
	if !nc.lullIsWork(subject) {
		nc.lullNoteChange(subject)
		return nil
	}
	call := sync.Lull.Awaited()
	if call.ID == 0 {
		return nil
	}
	isStored := sync.Lull.IsStoring()
	p := &lullPublish{sending: call.Log("publish", subject, data), takesTail: !isStored && nc.lullAwaits(reply)}
	p.takesHeader = !p.takesTail && call.IsFollowed() && nc.lullStreamsTakeToken(subject, isStored)
	return p
}

// lullAwaits reports whether a reply subject is that of one of the connection's own requests.
func (nc *Conn) lullAwaits(reply string) bool {
	nc.mu.RLock()
	defer nc.mu.RUnlock()
	return strings.HasPrefix(reply, nc.respSubPrefix) && nc.respMap[reply[len(nc.respSubPrefix):]] != nil
}

// mark returns the reply subject and the headers to send. The connection is locked. While that is down, a token would take room in its buffer.
func (p *lullPublish) mark(nc *Conn, subject, reply string, header, data []byte) (string, []byte) {
	if p == nil || nc.status != CONNECTED || len(subject)+len(reply) > lullLongestSubjects {
		return reply, header
	}
	if p.takesTail {
		return reply + lullTailKey + string(p.sending.Text()) + lullSum(nc.lullSystem()+subject, data), header
	}
	own := header
	if len(own) == 0 {
		own = []byte(lullNoHeader)
	}
	// Half of the largest payload is left for the headers that servers and relays add.
	size, at := len(own)+lullHeaderLen, bytes.Index(own, []byte("\r\n"))
	if !p.takesHeader || !nc.info.Headers || at < 0 || size > lullLongestHeader || int64(size+len(data)) > nc.info.MaxPayload/2 {
		return reply, header
	}
	p.headerAdded = size - len(header)
	return reply, bytes.Join([][]byte{own[:at], []byte(lullHeaderKey), p.sending.Text(), []byte(lullSum(subject, data)), own[at:]}, nil)
}

// addedBytes are left out of the connection's statistics.
func (p *lullPublish) addedBytes() uint64 {
	if p == nil {
		return 0
	}
	return uint64(p.headerAdded)
}

func (p *lullPublish) finish(err error) {
	if p != nil {
		p.sending.Finish(err)
	}
}

// lullSystem names the cluster, or the lone server. It needs the lock, except in the goroutine that reads the connection, which is the only one to change it.
func (nc *Conn) lullSystem() string {
	if nc.info.Cluster != "" {
		return nc.info.Cluster
	}
	return nc.info.ID
}

// lullTailOf returns what mark has added to a reply subject, or "".
func lullTailOf(reply string) string {
	if at := len(reply) - lullTailLen; at > 0 && strings.HasPrefix(reply[at:], lullTailKey) {
		return reply[at:]
	}
	return ""
}
