package pacer

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/horizon"
)

const (
	maxDatagram = 1200
	nonceSize   = 12
	// socketBuffer takes a burst from every host at once, if the kernel allows that much.
	socketBuffer = 4 << 20
)

// A link seals and sends messages, and opens those that arrive. Send and the
// addresses need the owner's lock.
type link struct {
	*socket
	aead      atomic.Pointer[cipher.AEAD]
	log       *slog.Logger
	addresses Roster

	// The nonce counts from a random 96-bit start, so senders never meet.
	nonce  [nonceSize]byte
	buffer []byte
	warned time.Time
}

func newLink(conn *net.UDPConn, key Key, log *slog.Logger) (*link, error) {
	if conn == nil || key == (Key{}) {
		return nil, errors.New("the clock's link needs a socket and the fleet's key")
	}
	if log == nil {
		log = slog.New(slog.DiscardHandler)
	}
	_ = conn.SetReadBuffer(socketBuffer) // a smaller one only loses more datagrams
	s, err := newSocket(conn)
	if err != nil {
		return nil, err
	}
	l := &link{socket: s, log: log, addresses: Roster{}, buffer: make([]byte, 0, maxDatagram)}
	rand.Read(l.nonce[:])
	l.setKey(key)
	return l, nil
}

func (l *link) setKey(key Key) {
	block, _ := aes.NewCipher(key[:]) // only a wrong size is an error, here and below
	aead, _ := cipher.NewGCM(block)
	l.aead.Store(&aead)
}

func (l *link) setAddress(id HostID, address netip.AddrPort) {
	l.addresses[id] = netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

// Send implements horizon.Network. A datagram that cannot be sent counts as lost.
func (l *link) Send(to HostID, m *horizon.Message) {
	address, known := l.addresses[to]
	if !known {
		return
	}
	err := l.send(l.seal(m), address)
	if err != nil && !errors.Is(err, net.ErrClosed) && time.Since(l.warned) > time.Minute {
		l.warned = time.Now()
		l.log.Warn("cannot send clock datagrams", "to", address, "error", err)
	}
}

// seal returns a datagram that is valid until the next call.
func (l *link) seal(m *horizon.Message) []byte {
	binary.LittleEndian.PutUint64(l.nonce[:], binary.LittleEndian.Uint64(l.nonce[:])+1)
	plain := m.Append(append(l.buffer[:0], l.nonce[:]...))
	return (*l.aead.Load()).Seal(plain[:nonceSize], l.nonce[:], plain[nonceSize:], nil)
}

// open overwrites the datagram.
func (l *link) open(datagram []byte, m *horizon.Message) bool {
	if len(datagram) < nonceSize {
		return false
	}
	nonce, sealed := datagram[:nonceSize], datagram[nonceSize:]
	plain, err := (*l.aead.Load()).Open(sealed[:0], nonce, sealed, nil)
	return err == nil && m.Decode(plain) == nil
}
