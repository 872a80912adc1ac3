package agent

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/stitch"
	"lull.example/lull/internal/token"
)

const (
	// hostCapturesPerSecond limits each breakpoint on each host, in bursts of hostCaptureBurst.
	hostCapturesPerSecond = 50
	hostCaptureBurst      = 200
	// maxStackBytes limits one recording. A larger one loses the variables of its outer frames.
	maxStackBytes   = 1 << 20
	capturePatience = 5 * time.Second
)

// capture records a hit's stack across services and lets its request go on.
// The thread is parked only while its own process is read; the callers stay
// where they are because the reply is delayed.
func (a *agent) capture(p *parkedHit, record *hostapi.HitRecord) {
	defer p.release()
	if !a.limits.allow(record.Breakpoint) {
		skip(record, "it came too soon after others of its breakpoint")
		return
	}
	first, releaseReply, err := p.member.reader.Capture(p.Hit)
	p.release()
	if err != nil {
		skip(record, err.Error())
		return
	}
	defer releaseReply()
	a.label(p.member, first.Frames)
	locate(record, first)
	if record.Stack, err = a.completeStack(*record, first); err == nil {
		record.Stack, err = shorten(record.Stack)
	}
	if err != nil {
		skip(record, err.Error())
	}
}

// completeStack adds the callers in other processes, or a gap if the coordinator cannot be asked for them.
func (a *agent) completeStack(record hostapi.HitRecord, first api.Segment) (json.RawMessage, error) {
	ctx, cancel := context.WithTimeout(a.ctx, capturePatience)
	defer cancel()
	if !first.Caller.IsZero() {
		if recording, err := call(ctx, &a.uplink, hostapi.Record, hostapi.RecordRequest{Hit: record, First: &first}); err == nil {
			return recording.Stack, nil
		}
	}
	return json.Marshal(stitch.Stack(a.ctx, first, func(context.Context, token.Link) (api.Segment, error) {
		return stitch.Missing(api.GapUnreachable, ""), nil
	}))
}

func shorten(stack json.RawMessage) (json.RawMessage, error) {
	if len(stack) <= maxStackBytes {
		return stack, nil
	}
	var frames []api.Frame
	if err := json.Unmarshal(stack, &frames); err != nil {
		return nil, err
	}
	room := maxStackBytes
	for i := range frames {
		locals, err := json.Marshal(frames[i].Locals)
		if err != nil {
			return nil, err
		}
		if room -= len(locals); room >= 0 {
			continue
		}
		for j, local := range frames[i].Locals {
			frames[i].Locals[j] = api.Variable{Name: local.Name, Type: local.Type, Unavailable: true, Value: "not recorded: the stack is too large"}
		}
	}
	return json.Marshal(frames)
}

// captureLimits rations captures, and counts the hits that could not even be recorded.
type captureLimits struct {
	mu       sync.Mutex
	limiters map[int]*rate.Limiter // by breakpoint
	lost     map[int]int
}

func (l *captureLimits) allow(breakpoint int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.limiters == nil {
		l.limiters = map[int]*rate.Limiter{}
	}
	if l.limiters[breakpoint] == nil {
		l.limiters[breakpoint] = rate.NewLimiter(hostCapturesPerSecond, hostCaptureBurst)
	}
	return l.limiters[breakpoint].Allow()
}

func (l *captureLimits) lostAt(breakpoint int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lost[breakpoint]
}

func (a *agent) loseHits(breakpoint, count int) {
	a.limits.mu.Lock()
	defer a.limits.mu.Unlock()
	if a.limits.lost == nil {
		a.limits.lost = map[int]int{}
	}
	a.limits.lost[breakpoint] += count
	a.uplink.inventoryChanged()
}
