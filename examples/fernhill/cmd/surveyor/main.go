// Surveyor measures how this machine's real time differs from one reference
// machine's, as NTP does, so that the checker can put all records on one time line.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"net"
	"time"

	"lull.example/fernhill/internal/catalog"
	"lull.example/fernhill/internal/member"
	"lull.example/fernhill/internal/record"
)

const (
	pingPeriod     = 100 * time.Millisecond
	pingsPerSurvey = 10 // the quickest of these is recorded
)

// A ping goes to the reference, which fills in the rest and sends it back.
type ping struct {
	Sent    int64
	Echoed  int64
	Machine string
}

var reference = flag.String("reference", "", "the reference surveyor's `host:port`; empty in that one")

func main() { member.Main(catalog.Surveyor, run) }

func run(ctx context.Context, m *member.Member) error {
	machine, err := record.Machine()
	if err != nil {
		return err
	}
	conn, err := net.ListenPacket("udp", member.Bind(m.Address))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if *reference != "" {
		to, err := net.ResolveUDPAddr("udp", *reference)
		if err != nil {
			return err
		}
		go func() {
			for member.Sleep(ctx, pingPeriod) {
				send(conn, to, ping{Sent: record.RealTime()})
			}
		}()
	}

	var best *record.Survey
	packet := make([]byte, 512)
	for replies := 0; ; {
		n, from, err := conn.ReadFrom(packet)
		now := record.RealTime()
		if err != nil {
			return err
		}
		var p ping
		if json.Unmarshal(packet[:n], &p) != nil {
			continue
		}
		if p.Machine == "" {
			send(conn, from, ping{Sent: p.Sent, Echoed: now, Machine: machine})
			continue
		}
		if roundTrip := now - p.Sent; best == nil || roundTrip < best.RoundTrip {
			best = &record.Survey{Machine: p.Machine, Offset: p.Echoed - (p.Sent + roundTrip/2), RoundTrip: roundTrip}
		}
		if replies++; replies%pingsPerSurvey == 0 {
			m.Record.Add(record.Entry{Survey: best})
			best = nil
		}
	}
}

// send may lose the ping, like the network.
func send(conn net.PacketConn, to net.Addr, p ping) {
	if packet, err := json.Marshal(p); err == nil {
		_, _ = conn.WriteTo(packet, to)
	}
}
