package horizon

import (
	"bytes"
	"math"
	"reflect"
	"testing"
)

func sampleMessages() []Message {
	grant := Grant{
		Plan:      Plan{Start: 5, Fleet: 18e17, Rate: 0.25, Ceiling: 18e17 + 7, Release: -9, Full: 6},
		Tolerance: 15, Period: 3, Members: 1000, Pause: 4, Paused: true, MayStop: true, AsksPromises: true,
	}
	reports := make([]Report, maxReports)
	for i := range reports {
		reports[i] = Report{Host: HostID(i), Echo: 1, Count: 2, State: Frozen, Busy: true, Pause: 3, Clock: 4, Gap: -5, HeldAt: -7, FrozenAt: 8, ReadAt: 9, Promise: 10}
	}
	return []Message{
		{Kind: KindGrant, Session: 1, Grant: grant, Children: []HostID{2, 999}},
		{Kind: KindGossip, From: 3, Session: 1, Grant: grant},
		{Kind: KindReports, From: 3, Session: math.MaxUint64, Reports: reports},
		{Kind: KindProbe, Probe: Probe{Life: 1, Sent: 2, Epoch: 3, Members: 4, Busy: true, Ramping: true, Ahead: -5, WallOff: 6}},
		{Kind: KindAnswer, Answer: Answer{Life: 1, Sent: 2, Epoch: 3, Real: 4, Wall: 5, WallScatter: 6}},
	}
}

func TestMessagesSurviveEncoding(t *testing.T) {
	for _, sent := range sampleMessages() {
		data := sent.Append(nil)
		var got Message
		if err := got.Decode(data); err != nil || !reflect.DeepEqual(got, sent) || len(data) > MaxMessageBytes {
			t.Errorf("%d bytes, %v:\nsent %+v\ngot  %+v", len(data), err, sent, got)
		}
		for n := range data {
			if got.Decode(data[:n]) == nil {
				t.Errorf("kind %d: accepted %d of %d bytes", sent.Kind, n, len(data))
			}
		}
	}
}

func TestUnsafeGrantsAreRefused(t *testing.T) {
	for name, spoil := range map[string]func(*Grant){
		"no rate":        func(g *Grant) { g.Rate = math.NaN() },
		"backward":       func(g *Grant) { g.Rate = -1 },
		"held too long":  func(g *Grant) { g.Release = g.Start + 60*second },
		"slow too long":  func(g *Grant) { g.Full = g.Release + 60*second },
		"ends too soon":  func(g *Grant) { g.Full = g.Release - 1 },
		"would overflow": func(g *Grant) { g.Ceiling = math.MaxInt64 },
	} {
		m := sampleMessages()[0]
		spoil(&m.Grant)
		if new(Message).Decode(m.Append(nil)) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range sampleMessages() {
		f.Add(m.Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var m Message
		if m.Decode(data) == nil && (!bytes.Equal(m.Append(nil), data) || len(data) > MaxMessageBytes) {
			t.Fatalf("%x decoded as %+v", data, m)
		}
	})
}
