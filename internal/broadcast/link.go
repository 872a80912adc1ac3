// Package broadcast stops the fleet by telling every host at once.
//
// That is safe only if every host hears in time: a late one runs on, and the
// others' silence is what it sees. It has the same API as package pacer, and
// is the measure against which that one is judged.
package broadcast

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"errors"
	"net"
	"net/netip"
	"time"

	"lull.example/lull/internal/pacer"
)

const (
	// repeatPeriod is how often the state is sent again, which makes up for lost datagrams.
	repeatPeriod = 50 * time.Millisecond
	silentAfter  = 2 * time.Second
	// holdLease is how long a host stays stopped after it last heard from the coordinator.
	holdLease = 9 * time.Second
)

// A message is the coordinator's state, or a host's answer to it.
type message struct {
	Epoch  uint64
	Serial uint64 // of the coordinator's message
	Pause  uint32
	Paused bool
	Fleet  int64 // the sender's clock

	Host     pacer.HostID
	WantStop bool
	HeldAt   time.Time
}

type link struct {
	conn *net.UDPConn
	aead cipher.AEAD
}

func newLink(conn *net.UDPConn, key pacer.Key) (link, error) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return link{}, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return link{conn, aead}, err
}

// send treats any failure as a lost datagram.
func (l link) send(to netip.AddrPort, m message) {
	if plain, err := json.Marshal(m); err == nil {
		_, _ = l.conn.WriteToUDPAddrPort(l.aead.Seal(nil, nil, plain, nil), to)
	}
}

// receive handles each authentic message, and calls tick in every period, until the socket is closed.
func (l link) receive(handle func(message), tick func()) {
	buffer := make([]byte, 1200)
	for due := time.Now(); ; {
		if !time.Now().Before(due) {
			tick()
			due = time.Now().Add(repeatPeriod)
		}
		_ = l.conn.SetReadDeadline(due)
		n, err := l.conn.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var m message
		if plain, err := l.aead.Open(nil, nil, buffer[:max(0, n)], nil); err == nil && json.Unmarshal(plain, &m) == nil {
			handle(m)
		}
	}
}
