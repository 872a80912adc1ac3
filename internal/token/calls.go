package token

// The calls of tagged and picked requests can be read after they have ended. See abi.LullCallLog.

import (
	"strings"
	"time"
	"unsafe"

	"lull.example/lull/internal/base/textcut"
	"lull.example/lull/internal/token/abi"
)

// MaxLogged is how many calls a process remembers.
const MaxLogged = abi.LullMaxLogged

// A Part is what one process does for a request: the inbound call that it serves.
type Part struct {
	Request RequestID `json:"request"`
	Caller  Link      `json:"caller,omitzero"`
}

// A LoggedCall is one that a process has made for a Part.
type LoggedCall struct {
	Number uint64 `json:"number"` // rises with each call of its process
	Link   Link   `json:"link,omitzero"`
	For    Part   `json:"for"`
	// Offset is from when its part began, if that is known. Took is so far, unless it has finished.
	Offset   time.Duration `json:"offset"`
	Took     time.Duration `json:"took"`
	Finished bool          `json:"finished"`
	// FollowsLost says that earlier calls of its part may have been forgotten.
	FollowsLost bool `json:"follows_lost,omitempty"`

	Operation string `json:"operation"`
	Status    string `json:"status"`
	Request   string `json:"request,omitempty"`
	Reply     string `json:"reply,omitempty"`
}

// LoggedCalls returns the calls of each part that has a call which matches, oldest first. The test gets
// no texts. It also reports whether any call has been forgotten. The process may be running.
func (p *Process) LoggedCalls(now int64, matches func(*LoggedCall) bool) (calls []LoggedCall, hasForgotten bool, _ error) {
	if p.core.outdated {
		return nil, false, nil
	}
	log, err := readWord(p.mem, p.coreAddr+uint64(unsafe.Offsetof(abi.LullCore{}.CallLog)))
	if err != nil || log == 0 {
		return nil, false, err
	}
	entries, err := p.readCallLog(log)
	if err != nil || len(entries) == 0 {
		return nil, false, err
	}
	began, oldest := map[uint64]int64{}, entries[0] // of the parts that match, by their IDs
	for _, entry := range entries {
		if matches(new(p.loggedCall(entry, now))) {
			began[entry.Request] = max(began[entry.Request], entry.Since)
		}
	}
	for _, entry := range entries {
		since, isWanted := began[entry.Request]
		if !isWanted {
			continue
		}
		if since == 0 {
			began[entry.Request], since = entry.Start, entry.Start
		}
		call := p.loggedCall(entry, now)
		call.Offset, call.FollowsLost = time.Duration(entry.Start-since), oldest.Number > 1 && since <= oldest.Start
		isWhole, err := p.readTexts(log, &call)
		if err != nil {
			return nil, false, err
		}
		if isWhole {
			calls = append(calls, call)
		} else {
			oldest = abi.LullLoggedCall{Number: entry.Number + 1, Start: entry.Start}
		}
	}
	return calls, oldest.Number > 1, nil
}

// readCallLog returns the entries that did not change places while they were read, oldest first.
func (p *Process) readCallLog(log uint64) (entries []abi.LullLoggedCall, _ error) {
	count, err := readWord(p.mem, log)
	if err != nil {
		return nil, err
	}
	ring := make([]abi.LullLoggedCall, min(count+1, MaxLogged))
	err = readValue(p.mem, log+uint64(unsafe.Offsetof(abi.LullCallLog{}.Calls)), ring)
	for number := max(count, MaxLogged) - MaxLogged + 1; number <= count && err == nil; number++ {
		if entry := ring[number%MaxLogged]; entry.Number == number {
			entries = append(entries, entry)
		}
	}
	return entries, err
}

func (p *Process) loggedCall(entry abi.LullLoggedCall, now int64) LoggedCall {
	call := LoggedCall{Number: entry.Number, Link: p.link(entry.ID), For: p.part(entry.Request, linkOf(entry.Parent)), Finished: entry.End != 0}
	if call.Finished {
		now = entry.End
	}
	call.Took = time.Duration(max(0, now-entry.Start))
	return call
}

func (p *Process) part(id uint64, caller Link) Part {
	return Part{RequestID{p.core.incarnation, id &^ abi.LullFlags}, caller}
}

// readTexts reports whether the call still had its place afterwards.
func (p *Process) readTexts(log uint64, call *LoggedCall) (bool, error) {
	var layout *abi.LullCallLog
	index, excerpts := call.Number%MaxLogged, make([]abi.LullExcerpt, abi.LullTextKinds)
	err := readValue(p.mem, log+uint64(unsafe.Offsetof(layout.Texts))+index*uint64(unsafe.Sizeof(layout.Texts[0])), excerpts)
	if err != nil {
		return false, err
	}
	for kind, text := range map[abi.LullTextKind]*string{
		abi.LullOperation: &call.Operation, abi.LullStatus: &call.Status, abi.LullRequest: &call.Request, abi.LullReplied: &call.Reply,
	} {
		excerpt := &excerpts[kind]
		kept, rest := excerpt.Bytes[:min(excerpt.Size, abi.LullExcerptLen)], ""
		if excerpt.Size > abi.LullExcerptLen {
			kept, rest = textcut.Mend(kept), "…"
		}
		*text = strings.ToValidUTF8(string(kept), "\ufffd") + rest
	}
	number, err := readWord(p.mem, log+uint64(unsafe.Offsetof(layout.Calls))+index*uint64(unsafe.Sizeof(layout.Calls[0])))
	return number == call.Number, err
}
