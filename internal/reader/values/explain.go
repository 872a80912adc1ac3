package values

import (
	"encoding/binary"
	"fmt"
	"go/types"
	"math/big"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"lull.example/lull/internal/logformat"
	"lull.example/lull/internal/reader/expr"
)

// A library's value is shown as a person would write it, and its fields stay as its
// children. If it cannot be read, or is not laid out as expected, the line has its fields too.

const protobuf = "google.golang.org/protobuf/types/known/"

// spellings give the text of a value, by the name of its type. They are not left to the
// types' own methods, which a binary has only if the program happens to use them.
var spellings = map[string]func(*reading, expr.Value) string{
	"time.Duration": func(r *reading, v expr.Value) string { return logformat.DurationText(int64(r.number(v))) },
	protobuf + "timestamppb.Timestamp": func(r *reading, v expr.Value) string {
		return time.Unix(int64(r.number(v, "Seconds")), int64(r.number(v, "Nanos"))).UTC().Format(time.RFC3339Nano)
	},
	"math/big.Int":                spellBig,
	"net/url.URL":                 spellURL,
	"net.IP":                      spellIP,
	"net.TCPAddr":                 spellSocket,
	"net.UDPAddr":                 spellSocket,
	"net/netip.Addr":              func(r *reading, v expr.Value) string { return readAddr(r, v).String() },
	"net/netip.AddrPort":          spellAddrPort,
	"github.com/google/uuid.UUID": spellUUID,
	"uuid.UUID":                   spellUUID,
	"sync/atomic.Bool":            func(r *reading, v expr.Value) string { return strconv.FormatBool(r.number(v, "v") != 0) },
	"sync.Mutex": func(r *reading, v expr.Value) string {
		return []string{"unlocked", "locked"}[r.number(v, "mu", "state")&1]
	},
}

// wrappers name the field that a value stands for.
var wrappers = map[string]string{
	"sync/atomic.Int32": "v", "sync/atomic.Int64": "v", "sync/atomic.Uint32": "v", "sync/atomic.Uint64": "v",
	"sync/atomic.Uintptr": "v", "sync/atomic.Value": "v", "sync/atomic.Pointer": "v", "strings.Builder": "buf",
}

// explain writes a value of a well-known type, or reports false.
func (l *line) explain(v expr.Value, nest int, typed bool) bool {
	name := definedName(v.Type)
	if name == "" || l.Verb != "" && !is[*types.Struct](v.Type) {
		return false
	}
	var r reading
	typed = typed && !is[*types.Basic](v.Type)
	spell := spellings[name]
	if name == "time.Time" {
		spell = l.spellTime
	}
	if spell != nil {
		text := spell(&r, v)
		if r.err == nil {
			l.label(v, typed)
		}
		return l.say(text, r.err) == nil
	}
	if field := wrappers[name]; field != "" && nest >= 0 {
		inner := r.member(v, field)
		if r.err != nil {
			return false
		}
		if first, ok := v.Field(0).Type.(*types.Array); ok && name == "sync/atomic.Pointer" { // it is declared as [0]*T
			inner = inner.As(first.Elem())
		}
		l.label(v, typed)
		l.value(inner, nest, false)
		return true
	}
	if containers[name] == nil || nest <= 0 {
		return false
	}
	c, ok := collectionOf(v)
	if ok {
		l.known++
		l.label(v, typed)
		l.items(c, nest)
	}
	return ok
}

// explainInterface writes what an error or a context says, or reports false.
func (l *line) explainInterface(outer, inner expr.Value, nest int) bool {
	if definedName(outer.Type) == contextType {
		return nest > 0 && l.context(outer, inner, nest)
	}
	text, err := l.message(outer, int64(max(l.Width, ShortText)))
	return l.say(text, err) == nil
}

// spellTime gives the offset that the time's own zone does. If that is not to be had, UTC is the same instant.
func (l *line) spellTime(r *reading, v expr.Value) string {
	t := logformat.Instant(r.number(v, "wall"), r.number(v, "ext"))
	seconds := t.Unix()
	var z reading
	zone := z.member(v, "loc")
	inZone := func(offset uint64) {
		if z.err == nil {
			t = t.In(time.FixedZone("", int(offset)))
		}
	}
	switch {
	case z.number(zone) == 0 || z.word(v.Image, z.member(zone, "zone").Addr) == 0: // UTC, or a local zone that is not loaded
	case int64(z.number(zone, "cacheStart")) <= seconds && seconds < int64(z.number(zone, "cacheEnd")): // which spares a call
		inZone(z.number(zone, "cacheZone", "offset"))
	default:
		_ = l.ask(zone, "lookup", func(results expr.Value) error {
			inZone(z.number(results, "~r1"))
			return nil
		}, v.Image.Words(types.Typ[types.Int64], uint64(seconds)))
	}
	return t.Format(time.RFC3339Nano)
}

// bytes reads all of a short array or slice, of any type of element.
func (r *reading) bytes(v expr.Value, path ...string) []byte {
	const longest = 512
	if v = r.member(v, path...); r.err != nil || !is[*types.Slice](v.Type) && !is[*types.Array](v.Type) {
		r.keep(errUnknownLayout)
		return nil
	}
	first, count, err := v.Elements()
	if r.keep(err); r.err != nil || uint64(count)*first.Size() > longest {
		r.keep(errUnknownLayout)
		return nil
	}
	data := make([]byte, uint64(count)*first.Size())
	r.keep(v.Image.Read(data, first.Addr))
	return data
}

func spellBig(r *reading, v expr.Value) string {
	digits := r.bytes(v, "abs")
	slices.Reverse(digits)
	n := new(big.Int).SetBytes(digits)
	if r.number(v, "neg") != 0 {
		n.Neg(n)
	}
	return n.String()
}

func spellURL(r *reading, v expr.Value) string {
	u := url.URL{
		Scheme: r.text(v, "Scheme"), Opaque: r.text(v, "Opaque"), Host: r.text(v, "Host"), Path: r.text(v, "Path"), RawPath: r.text(v, "RawPath"),
		OmitHost: r.number(v, "OmitHost") != 0, ForceQuery: r.number(v, "ForceQuery") != 0, RawQuery: r.text(v, "RawQuery"),
		Fragment: r.text(v, "Fragment"), RawFragment: r.text(v, "RawFragment"),
	}
	if r.number(v, "User") != 0 {
		if u.User = url.User(r.text(v, "User", "username")); r.number(v, "User", "passwordSet") != 0 {
			u.User = url.UserPassword(u.User.Username(), r.text(v, "User", "password"))
		}
	}
	return strconv.Quote(u.String())
}

func spellIP(r *reading, v expr.Value) string { return net.IP(r.bytes(v)).String() }

func spellSocket(r *reading, v expr.Value) string {
	return (&net.TCPAddr{IP: r.bytes(v, "IP"), Port: int(r.number(v, "Port")), Zone: r.text(v, "Zone")}).String()
}

func readAddr(r *reading, v expr.Value) netip.Addr {
	var data [16]byte
	binary.BigEndian.PutUint64(data[:], r.number(v, "addr", "hi"))
	binary.BigEndian.PutUint64(data[wordSize:], r.number(v, "addr", "lo"))
	switch detail := r.member(v, "z", "value"); {
	case r.number(detail) == 0:
		return netip.Addr{}
	case r.number(detail, "isV6") == 0:
		return netip.AddrFrom16(data).Unmap()
	default:
		return netip.AddrFrom16(data).WithZone(r.text(detail, "zoneV6"))
	}
}

func spellAddrPort(r *reading, v expr.Value) string {
	return netip.AddrPortFrom(readAddr(r, r.member(v, "ip")), uint16(r.number(v, "port"))).String()
}

func spellUUID(r *reading, v expr.Value) string {
	b := r.bytes(v)
	if len(b) != 16 {
		r.keep(errUnknownLayout)
		return ""
	}
	return fmt.Sprintf("%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:])
}

// pointeeName is the name of a defined type, or of the one that it points to.
func pointeeName(typ types.Type) string {
	if pointer, ok := typ.(*types.Pointer); ok {
		typ = pointer.Elem()
	}
	return strings.TrimPrefix(definedName(typ), "vendor/")
}
