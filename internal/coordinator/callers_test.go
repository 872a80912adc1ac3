package coordinator

import (
	"sync/atomic"
	"testing"
	"time"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

func TestWalkReadsEachCallerOnceAndGoesOnPastARefusal(t *testing.T) {
	const depth, refusing = 6, 3
	link := func(hop int) token.Link {
		if hop > depth {
			return token.Link{}
		}
		return token.Link{Incarnation: token.Incarnation(hop)}
	}
	originOf := func(hop int) hostapi.Origin { return hostapi.Origin{Caller: link(hop + 1), Above: link(hop + 2)} }
	var reads atomic.Int32
	w := &walk{read: func(at token.Link) hostapi.Part {
		reads.Add(1)
		if at == link(refusing) {
			return hostapi.Part{Origin: hostapi.Origin{Missing: true}, Strain: hostapi.Strain{Wait: time.Second, Refused: true}}
		}
		return hostapi.Part{Origin: originOf(int(at.Incarnation)), Strain: hostapi.Strain{Wait: time.Millisecond}}
	}}
	list := w.callers(t.Context(), originOf(0))
	if len(list.Callers) != depth || reads.Load() != depth || list.Strain != (hostapi.Strain{Wait: time.Second, Refused: true}) {
		t.Errorf("%d reads gave %+v", reads.Load(), list)
	}
}
