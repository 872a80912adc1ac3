package tcptimer

import (
	"errors"
	"io"
	"net/netip"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

// A queue is the connections that a listener has yet to accept. They have no descriptor to borrow. The one
// way to such a socket is a BPF iterator, which takes root and Linux 5.15, and can only set the buffer's size.
type queue struct {
	process    proc.ID
	address    netip.AddrPort
	family     uint8
	lockedSize int // the listener's, which its connections inherit
}

func queueOf(process proc.ID, listener socket) queue {
	family, _ := option(unix.SOL_SOCKET, unix.SO_DOMAIN)(listener)
	size, _ := lockedSize(listener)
	return queue{process, listener.Local(), uint8(family), size}
}

// fullConnections returns those whose peers may have more to send than fits, by their cookies.
func (q queue) fullConnections() (full map[uint64]listed, err error) {
	full = map[uint64]listed{}
	err = eachListed(q.process, q.family, 1<<unix.BPF_TCP_ESTABLISHED, q.address.Port(), func(s listed) {
		if s.isNameless && (q.address.Addr().IsUnspecified() || q.address.Addr() == s.local.Addr()) && s.used >= s.size/2 {
			full[s.cookie] = s
		}
	})
	return full, err
}

// grow sets the receive buffers of some connections as high as net.core.rmem_max allows.
func (q queue) grow(cookies []uint64) error {
	return inNetworkOf(q.process, func() error {
		program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.Tracing, AttachType: ebpf.AttachTraceIter, AttachTo: "tcp", Instructions: growingCode(cookies), License: "Apache-2.0"})
		if err != nil {
			return err
		}
		defer func() { _ = program.Close() }()
		iterator, err := link.AttachIter(link.IterOptions{Program: program})
		if err != nil {
			return err
		}
		defer func() { _ = iterator.Close() }()
		sockets, err := iterator.Open()
		if err != nil {
			return err
		}
		defer func() { _ = sockets.Close() }()
		for {
			if _, err := io.Copy(io.Discard, sockets); !errors.Is(err, unix.EAGAIN) { // which comes after each million sockets
				return err
			}
		}
	})
}

// growingCode is run for each TCP socket. Its argument is a struct bpf_iter__tcp, whose second word is the socket.
func growingCode(cookies []uint64) asm.Instructions {
	code := asm.Instructions{
		asm.LoadMem(asm.R6, asm.R1, 8, asm.DWord),
		asm.JEq.Imm(asm.R6, 0, "done"),
		asm.Mov.Reg(asm.R1, asm.R6),
		asm.FnGetSocketCookie.Call(),
	}
	for _, cookie := range cookies {
		code = append(code, asm.LoadImm(asm.R1, int64(cookie), asm.DWord), asm.JEq.Reg(asm.R0, asm.R1, "grow"))
	}
	return append(code,
		asm.Ja.Label("done"),
		asm.StoreImm(asm.RFP, -4, mostUnsent, asm.Word).WithSymbol("grow"),
		asm.Mov.Reg(asm.R1, asm.R6),
		asm.Mov.Imm(asm.R2, unix.SOL_SOCKET),
		asm.Mov.Imm(asm.R3, unix.SO_RCVBUF),
		asm.Mov.Reg(asm.R4, asm.RFP),
		asm.Add.Imm(asm.R4, -4),
		asm.Mov.Imm(asm.R5, 4),
		asm.FnSetsockopt.Call(),
		asm.Mov.Imm(asm.R0, 0).WithSymbol("done"),
		asm.Return(),
	)
}
