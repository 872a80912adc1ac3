//go:build ignore

package nats

// Any subject may be stored by a stream, which counts a header's token as part of the message. So the hooks ask for the account's
// streams. They write the question themselves, so that it shows in none of the connection's subscriptions, statistics or errors.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"time"
)

const (
	lullListSubject = "$JS.API.STREAM.LIST"
	// The body and the reply subject tell lull's question from a program's.
	lullListBody, lullListSuffix = "{       }", ".lull-streams"
	// lullListTimeout is short, since the publisher waits.
	lullListTimeout = 150 * time.Millisecond
	// lullRefused stands in for the answer to a question that the server has refused.
	lullRefused = "refused"
)

// lullStreams is what a connection has asked.
type lullStreams struct {
	lullQuestions
	open sync.Map // of a chan []byte for the answer, by reply subject
	// isOffered is whether the server runs JetStream. The connection's lock guards it.
	isOffered bool
}

// noteInfo reads what a server says of itself. Older versions of the library do not keep this part.
func (s *lullStreams) noteInfo(text string) {
	var info struct{ JetStream bool }
	if json.Unmarshal([]byte(text), &info) == nil {
		s.isOffered = info.JetStream
	}
}

type lullStreamList struct {
	Total   int
	Streams []struct{ Config lullStream }
	Missing []string // streams whose leaders did not answer
	Error   *struct {
		Code int `json:"err_code"`
	}
}

type lullStream struct {
	Subjects          []string
	MaxBytes          int64 `json:"max_bytes"`
	MaxMsgSize        int64 `json:"max_msg_size"`
	Mirror, Republish *struct{}
	Sources           []struct{}
}

// lullStreamsTakeToken reports whether the server has said that no stream with a limit in bytes can get a subject's messages.
// A message that is known to be stored must have its stream in the list. It is otherwise in another account or domain.
func (nc *Conn) lullStreamsTakeToken(subject string, isStored bool) bool {
	nc.mu.RLock()
	isUp, mayHaveStreams := nc.status == CONNECTED, nc.lull.isOffered || nc.info.Cluster != ""
	nc.mu.RUnlock()
	if !isUp || !mayHaveStreams && !isStored {
		return isUp
	}
	list, isKnown := nc.lull.answer(lullListSubject, lullAnswerLife, lullListTimeout, nc.lullListStreams).(lullStreamList)
	if isKnown && isStored && !list.has(subject) { // the stream may be newer than the list
		list, isKnown = nc.lull.answer(lullListSubject, lullAnswerLife/10, lullListTimeout, nc.lullListStreams).(lullStreamList)
	}
	isListed, hasLimitedCopy := false, false
	for _, stream := range list.Streams {
		s := stream.Config
		isLimited, stores := s.MaxBytes > 0 || s.MaxMsgSize > 0 || s.Republish != nil, s.stores(subject)
		if isLimited && stores {
			return false
		}
		isListed, hasLimitedCopy = isListed || stores, hasLimitedCopy || isLimited && (s.Mirror != nil || len(s.Sources) > 0)
	}
	if isListed {
		return !hasLimitedCopy
	}
	return isKnown && !isStored
}

func (list lullStreamList) has(subject string) bool {
	for _, stream := range list.Streams {
		if stream.Config.stores(subject) {
			return true
		}
	}
	return false
}

func (s lullStream) stores(subject string) bool {
	for _, pattern := range s.Subjects {
		if lullMatches(pattern, subject) {
			return true
		}
	}
	return false
}

func lullMatches(pattern, subject string) bool {
	wanted, pattern, wantsMore := strings.Cut(pattern, ".")
	word, subject, hasMore := strings.Cut(subject, ".")
	return wanted == ">" || (wanted == "*" || wanted == word) && wantsMore == hasMore && (!hasMore || lullMatches(pattern, subject))
}

// lullNoteChange forgets the list if the program is about to change a stream.
func (nc *Conn) lullNoteChange(subject string) {
	if strings.Contains(subject, ".STREAM.CREATE.") || strings.Contains(subject, ".STREAM.UPDATE.") {
		nc.lull.forget()
	}
}

// lullListStreams returns a whole lullStreamList, or nil.
func (nc *Conn) lullListStreams() interface{} {
	inbox, answer := nc.NewInbox()+lullListSuffix, make(chan []byte, 1)
	nc.subsMu.Lock()
	nc.ssid++
	id := nc.ssid
	nc.subsMu.Unlock()
	nc.lull.open.Store(inbox, answer)
	nc.lullWrite(fmt.Sprintf("SUB %s %d\r\nPUB %s %s %d\r\n%s\r\n", inbox, id, lullListSubject, inbox, len(lullListBody), lullListBody))
	defer nc.lullWrite(fmt.Sprintf("UNSUB %d\r\n", id))
	timer := time.NewTimer(lullQuestionLife)
	defer timer.Stop()
	select {
	case text := <-answer:
		if string(text) == lullRefused { // the server may have a second error about this question
			time.AfterFunc(lullQuestionLife, func() { nc.lull.open.Delete(inbox) })
			return nil
		}
		nc.lull.open.Delete(inbox)
		return lullParseStreams(text)
	case <-timer.C:
		nc.lull.open.Delete(inbox)
		return nil
	}
}

func lullParseStreams(text []byte) interface{} {
	const disabledInAccount, disabled = 10039, 10076
	var list lullStreamList
	switch {
	case len(text) == 0: // no server runs JetStream
	case json.Unmarshal(text, &list) != nil, list.Total != len(list.Streams), len(list.Missing) > 0:
		return nil
	case list.Error != nil && list.Error.Code != disabledInAccount && list.Error.Code != disabled:
		return nil
	}
	return list
}

func (nc *Conn) lullWrite(text string) {
	nc.mu.Lock()
	defer nc.mu.Unlock()
	if nc.status == CONNECTED && nc.bw.appendString(text) == nil {
		nc.kickFlusher()
	}
}

// lullIsOwn reports whether the message that is being read is such a question, its answer, or the server's notice of it.
// A subscription with wildcards may match those, also of other connections.
func (nc *Conn) lullIsOwn(data []byte) bool {
	arrived := &nc.ps.ma
	// Only a question has a reply subject of its own. A stream's copy has one for its acknowledgement, and a consumer stalls without it.
	if len(arrived.reply) > 0 {
		return bytes.HasSuffix(arrived.reply, []byte(lullListSuffix))
	}
	if !bytes.HasSuffix(arrived.subject, []byte(lullListSuffix)) {
		return string(arrived.subject) == "$JS.EVENT.ADVISORY.API" && bytes.Contains(data, []byte(`"request":"`+lullListBody+`"`))
	}
	if arrived.hdr > 0 {
		data = data[arrived.hdr:]
	}
	if answer, isOpen := nc.lull.open.Load(string(arrived.subject)); isOpen {
		select {
		case answer.(chan []byte) <- append([]byte(nil), data...):
		default:
		}
	}
	return true
}

// lullIsRefusal reports whether an error of the server's is about such a question, and then ends the wait for its answer.
func (nc *Conn) lullIsRefusal(text string) bool {
	isAsking := false
	nc.lull.open.Range(func(_, _ interface{}) bool {
		isAsking = true
		return false
	})
	isLikeOwn := strings.Contains(text, `"`+lullListSubject+`"`) || strings.Contains(strings.ToLower(text), "maximum subscriptions exceeded")
	if !(isAsking && isLikeOwn) && !strings.Contains(text, lullListSuffix) {
		return false
	}
	nc.lull.open.Range(func(_, answer interface{}) bool {
		select {
		case answer.(chan []byte) <- []byte(lullRefused):
		default:
		}
		return true
	})
	return true
}
