package main

import (
	"io"
	"os"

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
