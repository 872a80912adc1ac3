package main

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sendingSome returns a call that may be short. It gives the difference between its count and what the peer got.
func sendingSome(number int, pair [2]int, _ int, send func() (int, error)) call {
	arrived := make(chan int, 1)
	return call{number, 0, func() (int, error) {
		count, err := send()
		_ = unix.Shutdown(pair[0], unix.SHUT_WR)
		return count - <-arrived, err
	}, func() { arrived <- drain(pair[1]) }}
}

// receivingSome returns a call that may be short. The peer sends one byte at once, and one on release.
// The call gives its count plus what it left unread.
func receivingSome(number int, pair [2]int, receive func() (int, error)) call {
	_, _ = unix.Write(pair[1], []byte{1})
	return call{number, 2, func() (int, error) {
		count, err := receive()
		if err != nil {
			return count, err
		}
		return count + drain(pair[0]), nil
	}, func() {
		_, _ = unix.Write(pair[1], []byte{1})
		_ = unix.Shutdown(pair[1], unix.SHUT_WR)
	}}
}

// sendingAll returns a call that must send so many bytes.
func sendingAll(number int, pair [2]int, size int, send func() (int, error)) call {
	return call{number, size, send, func() { drain(pair[1]) }}
}

// receivingAll returns a call that must receive both of the peer's bytes.
func receivingAll(number int, pair [2]int, receive func() (int, error)) call {
	c := receivingSome(number, pair, receive)
	c.make = receive
	return c
}

func drain(socket int) int {
	count, _ := io.Copy(io.Discard, os.NewFile(uintptr(socket), ""))
	return int(count)
}

// sendingParts returns a call that must send one large buffer and 1,000 small ones, each byte once and in order.
// Its peer reads slowly, so that many pauses can meet the one call.
func sendingParts(number int, pair [2]int, send func([][]byte) (int, error)) call {
	data, arrived := make([]byte, 2000*4099), make(chan []byte, 1)
	_, _ = rand.Read(data)
	return call{number, len(data), func() (int, error) {
		go func() {
			var got bytes.Buffer
			for peer := os.NewFile(uintptr(pair[1]), ""); ; {
				_ = unix.Nanosleep(&unix.Timespec{Nsec: 1e6}, nil) // in real time, since the clock is slow after each pause
				if _, err := io.CopyN(&got, peer, int64(len(data)/1000)); err != nil {
					break
				}
			}
			arrived <- got.Bytes()
		}()
		count, err := send(slices.AppendSeq([][]byte{data[:len(data)/2]}, slices.Chunk(data[len(data)/2:], 4099)))
		if _ = unix.Shutdown(pair[0], unix.SHUT_WR); !bytes.Equal(<-arrived, data[:max(count, 0)]) {
			return 0, errors.New("other bytes arrived")
		}
		return count, err
	}, func() {}}
}

// receivingMessages returns a recvmmsg with a timeout, which must receive two. The second comes on release.
func receivingMessages() call {
	pair, _ := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM, 0)
	send := func() { _, _ = unix.Write(pair[1], []byte{1}) }
	send()
	return call{unix.SYS_RECVMMSG, 2, func() (int, error) {
		count, _, errno := unix.Syscall6(unix.SYS_RECVMMSG, uintptr(pair[0]), uintptr(unsafe.Pointer(new([2][8]uint64))), 2, 0, uintptr(unsafe.Pointer(&unix.Timespec{Sec: 3600})), 0)
		return int(count), errno
	}, send}
}

// underTimeout returns a call under SO_RCVTIMEO or SO_SNDTIMEO. One that expires gives its errno.
func underTimeout(name string, socket int, sendByte func()) call {
	number, option, transfer, buffer := unix.SYS_READ, unix.SO_RCVTIMEO, unix.Read, make([]byte, part)
	switch name {
	case "read-in-time":
		_ = unix.SetsockoptTimeval(socket, unix.SOL_SOCKET, option, &unix.Timeval{Sec: 3600})
		return call{number, 1, func() (int, error) { return transfer(socket, buffer) }, sendByte}
	case "write-expires":
		number, option, transfer = unix.SYS_WRITE, unix.SO_SNDTIMEO, unix.Write
		for isFull := false; !isFull; {
			isFull = unix.Send(socket, buffer, unix.MSG_DONTWAIT) != nil
		}
	}
	_ = unix.SetsockoptTimeval(socket, unix.SOL_SOCKET, option, &unix.Timeval{Sec: 1})
	return call{number, int(unix.EAGAIN), func() (int, error) {
		_, err := transfer(socket, buffer)
		errno, _ := errors.AsType[unix.Errno](err)
		return int(errno), err
	}, func() {}}
}

func tcpPair() (pair [2]int) {
	listener, _ := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	_ = unix.Bind(listener, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}})
	_ = unix.Listen(listener, 1)
	address, _ := unix.Getsockname(listener)
	pair[0], _ = unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	_ = unix.Connect(pair[0], address)
	pair[1], _, _ = unix.Accept(listener)
	return pair
}
