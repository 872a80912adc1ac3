package proc

import (
	"encoding/binary"
	"io"

	"golang.org/x/sys/unix"
)

// Peek fills data, which binary.Decode must take, from a process's memory. It opens nothing.
func Peek(pid int, addr uint64, data any) error {
	buf := make([]byte, binary.Size(data))
	if err := transfer(unix.ProcessVMReadv, pid, addr, buf); err != nil {
		return err
	}
	_, err := binary.Decode(buf, binary.LittleEndian, data)
	return err
}

// Poke is the reverse of Peek. It writes only where the process itself could.
func Poke(pid int, addr uint64, data any) error {
	buf, err := binary.Append(nil, binary.LittleEndian, data)
	if err != nil {
		return err
	}
	return transfer(unix.ProcessVMWritev, pid, addr, buf)
}

func transfer(call func(int, []unix.Iovec, []unix.RemoteIovec, uint) (int, error), pid int, addr uint64, buf []byte) error {
	if len(buf) == 0 {
		return nil
	}
	local := unix.Iovec{Base: &buf[0]}
	local.SetLen(len(buf))
	n, err := call(pid, []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(addr), Len: len(buf)}}, 0)
	if err == nil && n < len(buf) {
		return io.ErrUnexpectedEOF
	}
	return goneOr(err)
}
