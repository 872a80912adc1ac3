//go:build !linux

package pacer

import (
	"errors"
	"net"
	"net/netip"
	"time"
)

// A socket sends and receives datagrams.
type socket struct{ conn *net.UDPConn }

func newSocket(conn *net.UDPConn) (*socket, error) { return &socket{conn}, nil }

func (s *socket) send(datagram []byte, to netip.AddrPort) error {
	_, err := s.conn.WriteToUDPAddrPort(datagram, to)
	return err
}

// receive hands over the datagrams that have come, again and again, until the socket is closed.
func (s *socket) receive(handle func(datagrams [][]byte)) {
	buffer := make([]byte, maxDatagram)
	for {
		if n, err := s.conn.Read(buffer); err == nil {
			handle([][]byte{buffer[:n]})
		} else if errors.Is(err, net.ErrClosed) {
			return
		}
	}
}

// An alarm is a timer.
type alarm struct {
	timer  *time.Timer
	closed chan struct{}
}

func newAlarm() (*alarm, error) { return &alarm{time.NewTimer(0), make(chan struct{})}, nil }

func (a *alarm) set(after time.Duration) { a.timer.Reset(after) }

// each calls ring at once, and then whenever the alarm may have gone off, until it is closed.
func (a *alarm) each(ring func()) {
	for {
		select {
		case <-a.timer.C:
			ring()
		case <-a.closed:
			return
		}
	}
}

func (a *alarm) close() { close(a.closed) }
