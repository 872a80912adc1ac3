package interp

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// outside stands for the kernel. A write is noted and not made, a read gets only what Deliver has brought, a close does nothing,
// and nearly any other system call leaves its goroutine Stuck.
type outside struct {
	// Output has every write, in order.
	Output      []Write
	outputBytes int
	// Closed has the remote end of each socket that the copy has closed.
	Closed []netip.AddrPort
	// ended, if it is not nil, is the descriptor whose peer has closed it.
	ended *int
	files map[int]uint64 // the address of the poll.FD that a descriptor was last used through
	inbox map[int][]byte // by descriptor
	// PID is what the process is told that its id is.
	PID int
	// LacksZone says that the process had yet to load its time zone, so the copy has taken that to be UTC.
	LacksZone bool
	// spellsHeaders says that the copy has encoded a header of HTTP/2.
	spellsHeaders bool
}

// A Write is one that the process would make.
type Write struct {
	FD int
	// File is its name, if it is one. Local and Remote are the ends of a TCP or UDP socket.
	File          string
	Local, Remote netip.AddrPort
	// IsEncrypted says that Data is what would go into TLS, and HasFrames that it may be of HTTP/2.
	IsSocket, IsEncrypted, HasFrames bool
	Data                             []byte
}

const maxOutput = 16 << 20

const pollFD, netFD = "internal/poll.FD", "net.netFD"

var outsideHooks = map[string]copyHook{
	"internal/poll.(*FD).Read": noteFile, "internal/poll.(*FD).RawRead": noteFile,
	"internal/poll.(*FD).Write": noteFile, "internal/poll.(*FD).Writev": noteFile, "internal/poll.(*FD).RawWrite": noteFile,
	"internal/poll.(*FD).Close": func(c *Copy) bool {
		if noteFile(c); c.isSocket(c.r[ax]) {
			c.Closed = append(slices.Clip(c.Closed), c.addressOf(c.r[ax], "raddr"))
		}
		return false
	},
	"crypto/tls.(*Conn).Write": writeEncrypted,
	"runtime.gwrite": func(c *Copy) bool { // print and println
		if c.peekField(c.peek(c.r[tls]), "runtime.g", "writebuf") != 0 { // it is for runtime.Stack
			return false
		}
		c.output(Write{FD: 2}, c.r[ax], c.r[bx])
		return c.ret()
	},
	"time.initLocal": func(c *Copy) bool { // which would read the zone from a file
		c.LacksZone = true
		return c.ret()
	},

	// A goroutine is left where its call begins, so it takes no connection and no timeout of a library's fires for it.
	"net/http.(*Transport).roundTrip": func(c *Copy) bool {
		request := c.r[bx]
		url := c.peekField(request, "net/http.Request", "URL")
		method, host, path := c.peekText(request, "net/http.Request", "Method"), c.peekText(url, "net/url.URL", "Host"), c.peekText(url, "net/url.URL", "Path")
		return c.leaveAtCall("calls "+strings.TrimSpace(method+" "+host+path), true)
	},
	"google.golang.org/grpc.newClientStream": func(c *Copy) bool { return c.leaveAtCall("calls "+c.text(c.r[si], c.r[r8]), true) },

	// A caller is copied at another moment than its callee, so their tables of headers may differ. Headers that are spelt out need none.
	"golang.org/x/net/http2/hpack.(*Encoder).searchTable":        spellHeader,
	"vendor/golang.org/x/net/http2/hpack.(*Encoder).searchTable": spellHeader,
}

func spellHeader(c *Copy) bool {
	c.spellsHeaders = true
	return c.ret(0, 0)
}

func noteFile(c *Copy) bool {
	c.files[c.descriptorOf(c.r[ax])] = c.r[ax]
	return false
}

func (c *Copy) descriptorOf(file uint64) int { return int(c.peekField(file, pollFD, "Sysfd")) }

// isSocket takes the address of a poll.FD, which is the first field of a net.netFD and of an os.file.
func (c *Copy) isSocket(file uint64) bool {
	_, known := c.program.layout(pollFD, "isFile")
	return known && file != 0 && uint8(c.peekField(file, pollFD, "isFile")) == 0
}

// writeTo describes the destination of a write.
func (c *Copy) writeTo(fd int) Write {
	w, file := Write{FD: fd, HasFrames: c.spellsHeaders}, c.files[fd]
	if w.IsSocket = c.isSocket(file); w.IsSocket {
		w.Local, w.Remote = c.addressOf(file, "laddr"), c.addressOf(file, "raddr")
	} else {
		w.File = c.peekText(file, "os.file", "name")
	}
	return w
}

// addressOf is zero for a socket that is not of IP. A net.UDPAddr has the fields of a net.TCPAddr.
func (c *Copy) addressOf(socket uint64, end string) netip.AddrPort {
	const inet, inet6 = 2, 10
	offset, ok := c.program.layout(netFD, end)
	if family := c.peekField(socket, netFD, "family"); !ok || family != inet && family != inet6 {
		return netip.AddrPort{}
	}
	addr := c.peek(socket + offset + wordSize)
	ip, _ := netip.AddrFromSlice([]byte(c.peekText(addr, "net.TCPAddr", "IP")))
	return netip.AddrPortFrom(ip.Unmap(), uint16(c.peekField(addr, "net.TCPAddr", "Port")))
}

func (c *Copy) output(w Write, addr, size uint64) {
	const entryBytes = 128
	if size > maxOutput || c.outputBytes+entryBytes+int(size) > maxOutput {
		refuse(ErrLimit, "it writes over %d MiB", maxOutput>>20)
	}
	w.Data = make([]byte, size)
	c.willScan(addr, size)
	c.read(w.Data, addr)
	c.Output, c.outputBytes = append(c.Output, w), c.outputBytes+entryBytes+int(size)
}

func writeEncrypted(c *Copy) bool {
	size, w := c.r[cx], Write{FD: -1, HasFrames: c.spellsHeaders}
	if offset, ok := c.program.layout("crypto/tls.Conn", "conn"); ok {
		// A net.TCPConn has only the address of its socket. Anything else gives no addresses that make sense, and the write then has none.
		socket := c.peek(c.peek(c.r[ax] + offset + wordSize))
		w.Local, w.Remote = c.addressOf(socket, "laddr"), c.addressOf(socket, "raddr")
	}
	w.IsSocket, w.IsEncrypted = true, true
	c.output(w, c.r[bx], size)
	return c.ret(size, 0, 0)
}

// The numbers on amd64.
const (
	sysRead, sysWrite, sysWritev, sysGetpid, sysGetrandom = 0, 1, 20, 39, 318
	tryAgain                                              = 1<<64 - 11
)

// answerless are calls that tell a program only that they worked: close, shutdown, setsockopt, fsync, fdatasync and epoll_ctl.
var answerless = []uint64{3, 48, 54, 74, 75, 233}

// commonCalls say what some other system calls do.
var commonCalls = map[uint64]string{
	5: "looks at a file", 8: "seeks in a file", 17: "reads a file", 18: "writes to a file at an offset", 41: "opens a socket",
	42: "opens a connection", 44: "sends a datagram", 46: "sends a datagram", 56: "starts a process", 62: "sends a signal",
	231: "ends the process", 257: "opens a file", 258: "makes a folder", 262: "looks at a file", 263: "removes a file", 264: "renames a file", 293: "makes a pipe",
}

func (c *Copy) systemCall() {
	number, fd, addr, size := c.r[ax], int(c.r[di]), c.r[si], c.r[dx]
	switch {
	case number == sysWrite:
		c.output(c.writeTo(fd), addr, size)
		c.r[ax] = size
	case number == sysWritev:
		c.r[ax] = 0
		for i := range size {
			part := addr + i*2*wordSize
			c.output(c.writeTo(fd), c.word(part), c.word(part+wordSize))
			c.r[ax] += c.word(part + wordSize)
		}
	case number == sysRead && c.isSocket(c.files[fd]):
		n := min(size, uint64(len(c.inbox[fd])))
		c.write(c.inbox[fd][:n], addr)
		if c.inbox[fd], c.r[ax] = c.inbox[fd][n:], n; n == 0 && (c.ended == nil || *c.ended != fd) {
			c.r[ax] = tryAgain
		}
	case slices.Contains(answerless, number):
		c.r[ax] = 0
	case number == sysGetpid:
		c.r[ax] = uint64(c.PID)
	case number == sysGetrandom:
		c.writeRandom(c.r[di], c.r[si])
		c.r[ax] = c.r[si]
	default:
		does, isCommon := commonCalls[number]
		if number == sysRead {
			does = "reads a file"
		} else if !isCommon {
			does = fmt.Sprint("makes system call ", number)
		}
		c.leave(does+", which a copy cannot do", false)
		c.switched = true
	}
}
