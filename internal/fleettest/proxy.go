package fleettest

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	retransmission = 200 * time.Millisecond
	healPoll       = 10 * time.Millisecond
)

// A proxy passes traffic on to one node.
type proxy struct {
	network *Network
	direction
	target netip.AddrPort
}

func (p proxy) carryDatagrams(conn *net.UDPConn) {
	buffer := make([]byte, 64<<10)
	for {
		n, source, err := conn.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		way := p.direction
		if sender, ok := p.network.nameOf(source); ok {
			way.from = sender
		}
		datagram := bytes.Clone(buffer[:n])
		send := func() { _, _ = conn.WriteToUDPAddrPort(datagram, p.target) } // the node may be down
		switch delay, lost, cut := p.network.fate(way); {
		case lost || cut:
		case delay == 0:
			send()
		default:
			time.AfterFunc(delay, send)
		}
	}
}

func (p proxy) carryConnections(listener *net.TCPListener) {
	for {
		caller, err := listener.AcceptTCP()
		if err != nil {
			return
		}
		go func() {
			defer caller.Close()
			node, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(p.target))
			if err != nil {
				return
			}
			defer node.Close()
			defer context.AfterFunc(p.network.ctx, func() { caller.Close(); node.Close() })()
			var pumps sync.WaitGroup
			pumps.Go(func() { p.pump(caller, node, p.direction) })
			pumps.Go(func() { p.pump(node, caller, direction{p.to, p.from}) })
			pumps.Wait()
		}()
	}
}

// pump copies one way. A cut holds the bytes back, and the end of the stream too.
func (p proxy) pump(from, to *net.TCPConn, way direction) {
	type chunk struct {
		data []byte // empty at the end
		due  time.Time
	}
	inFlight := make(chan chunk, 1024)
	go func() {
		defer close(inFlight)
		buffer := make([]byte, 32<<10)
		for n := 1; n > 0; {
			n, _ = from.Read(buffer)
			delay, lost, _ := p.network.fate(way)
			if lost {
				delay += retransmission
			}
			inFlight <- chunk{bytes.Clone(buffer[:n]), time.Now().Add(delay)}
		}
	}()
	for c := range inFlight {
		time.Sleep(time.Until(c.due))
		for p.isCut(way) && Sleep(p.network.ctx, healPoll) == nil {
		}
		if _, err := to.Write(c.data); err != nil {
			from.Close()
		}
	}
	_ = to.CloseWrite() // it may be closed already
}

func (p proxy) isCut(way direction) bool {
	_, _, cut := p.network.fate(way)
	return cut || p.network.cutsCalls(way)
}
