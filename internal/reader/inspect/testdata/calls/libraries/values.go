package main

import (
	"bufio"
	"bytes"
	"container/list"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"go/token"
	"hash/crc32"
	"hash/fnv"
	"html"
	"image"
	"image/color"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"math/big"
	"math/bits"
	"math/cmplx"
	"math/rand/v2"
	"mime"
	"net"
	"net/mail"
	"net/netip"
	"net/textproto"
	"net/url"
	"path"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	_ "time/tzdata"
	"unicode"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/timestamppb"
	"gopkg.in/yaml.v3"
)

var functions = []any{
	strings.ToTitle, strings.Fields, strings.Split, strings.Index, strings.LastIndex, strings.Count, strings.ReplaceAll, strings.Join, strings.Trim,
	strings.Compare, strings.Cut, strings.Repeat, strings.ToValidUTF8, strings.LastIndexByte, strings.IndexAny, bytes.Compare, bytes.Fields, bytes.Count,
	strings.HasPrefix, strings.Contains, strings.EqualFold, strings.ToLower, strings.TrimSpace, bytes.Equal,
	strconv.Quote, strconv.Unquote, strconv.Atoi, strconv.ParseFloat, strconv.ParseInt, strconv.FormatFloat, strconv.FormatInt, strconv.ParseComplex,
	math.Exp, math.Log, math.Pow, math.Sin, math.Atan2, math.Gamma, math.Round, math.Mod, math.FMA, math.Frexp, math.Cbrt, math.Nextafter32, math.Erf,
	cmplx.Sqrt, cmplx.Pow, bits.Div64, bits.Mul64, bits.Reverse32, bits.OnesCount64, bits.TrailingZeros16, bits.RotateLeft8,
	format, errors.Is, errors.Unwrap, errors.Join, unicode.IsLetter, unicode.ToUpper,
	path.Join, path.Match, path.Clean, html.EscapeString, html.UnescapeString, hex.Dump, hex.DecodeString, mime.ParseMediaType, mail.ParseAddress,
	url.Parse, url.ParseQuery, url.QueryEscape, net.ParseCIDR, net.SplitHostPort, netip.ParseAddrPort, textproto.CanonicalMIMEHeaderKey,
	time.ParseDuration, time.Date, regexp.MatchString, regexp.QuoteMeta, crc32.ChecksumIEEE, sha256.Sum256, md5.Sum,
	json.Marshal, json.Valid, yaml.Marshal, proto.Size, proto.Equal, protojson.Format, status.Code, status.FromError, context.Cause, metadata.ValueFromIncomingContext,
}

//go:noinline
func format(verb int8, s string, n int64, f float64, c complex64, t time.Time, err error, rest ...string) string {
	return fmt.Sprintf(strings.ReplaceAll("%? %8.3? %+? %#? %? %v %?", "?", "vqxdsge"[verb&7%7:][:1]), s, n, f, c, t.Round(0).Month(), err, rest)
}

// unfit are methods whose results differ from one call to the next, or that would not end.
const unfit = " Local Exp Binomial MulRange ModSqrt Rand Lock Done Pointer UnsafePointer ProtoReflect Descriptor EnumDescriptor Type WithDetails "

var texts = []string{
	"", "a", "hat-17", "héllo, wörld", " padded\t", "\xff\x00", "12", "-7.25e3", "0x1f", "1h30m", `"quoted\n"`, `{"a":[1,2.5,null]}`, "a,b,,c", "*.go", "x/../y//z",
	"10.1.2.3:80", "10.0.0.0/8", "https://kim@shop.test:8/a%2Fb?q=1&r=é#top", "text/html; charset=utf-8", "Kim <kim@shop.test>", "2006-01-02T15:04:05Z07:00",
	"Mon Jan _2 3:04PM MST", "x-request-id", "<a href='x'>&amp;", "(a|é)+[0-9]*", strings.Repeat("long ", 300),
}

func text(r *rand.Rand) string { return strings.Clone(texts[r.IntN(len(texts))]) }

func float(r *rand.Rand) float64 {
	return []float64{0, 1, -2.5, 1e-310, math.Inf(1), math.NaN(), r.NormFloat64(), r.NormFloat64() * 1e9, r.Float64()}[r.IntN(9)]
}

func one[T any](r *rand.Rand, list ...T) T { return list[r.IntN(len(list))] }

func must[T any](v T, _ error) T { return v }

var zones = []*time.Location{time.UTC, time.FixedZone("odd", 5400), must(time.LoadLocation("America/New_York")), must(time.LoadLocation("Asia/Kathmandu"))}

func moment(r *rand.Rand) time.Time {
	return time.Unix(r.Int64N(5e9), r.Int64N(1e9)).In(one(r, zones...))
}

func address(r *rand.Rand) netip.Addr {
	return netip.MustParseAddr(one(r, "10.1.2.3", "::1", "fe80::1", "::ffff:1.2.3.4", "224.0.0.1"))
}

func large(r *rand.Rand) *big.Int {
	n := big.NewInt(r.Int64() - r.Int64())
	return n.Lsh(n, r.UintN(300))
}

func failure(r *rand.Rand) error {
	_, errNumber := strconv.ParseInt(text(r), 10, 4)
	inner := one(r, io.EOF, errNumber, error(syscall.Errno(r.IntN(130))), context.DeadlineExceeded, status.Error(codes.Code(1+r.IntN(16)), text(r)),
		json.Unmarshal([]byte(`{"N":"x"}`), new(struct{ N int })))
	if inner == nil {
		inner = fs.ErrNotExist
	}
	return one(r, inner, fmt.Errorf("%s: %w", text(r), inner), errors.Join(inner, io.EOF), error(&fs.PathError{Op: "open", Path: text(r), Err: inner}),
		error(&url.Error{Op: "Get", URL: text(r), Err: &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(address(r), 80)), Err: inner}}))
}

func request(r *rand.Rand) context.Context {
	ctx, cancel := context.WithCancelCause(metadata.NewIncomingContext(context.Background(), metadata.Pairs("x-request-id", text(r))))
	if why := failure(r); r.IntN(2) == 0 {
		cancel(why)
	}
	_ = cancel
	return context.WithValue(ctx, codes.Code(r.IntN(3)), text(r))
}

var makers = []func(*rand.Rand) any{
	func(r *rand.Rand) any { return moment(r) },
	func(r *rand.Rand) any { return moment(r) },
	func(r *rand.Rand) any { return time.Duration(r.Int64() >> r.IntN(60)) },
	func(r *rand.Rand) any { return one(r, zones...) },
	func(r *rand.Rand) any { return time.Month(r.IntN(14)) },
	func(r *rand.Rand) any { return large(r) },
	func(r *rand.Rand) any { return new(big.Rat).SetFrac(large(r), big.NewInt(1+r.Int64N(999))) },
	func(r *rand.Rand) any { return big.NewFloat(r.NormFloat64()) },
	func(r *rand.Rand) any { return must(url.Parse(one(r, texts[17], "mailto:a@b", "/a/b?x=1", "//h"))) },
	func(r *rand.Rand) any { return url.Values{"a": {text(r), text(r)}, "hat-17": {"1"}} },
	func(r *rand.Rand) any { return textproto.MIMEHeader{"X-Request-Id": {text(r)}} },
	func(r *rand.Rand) any { return address(r) },
	func(r *rand.Rand) any { return netip.AddrPortFrom(address(r), uint16(r.Uint32())) },
	func(r *rand.Rand) any { return net.TCPAddrFromAddrPort(netip.AddrPortFrom(address(r), 80)) },
	func(r *rand.Rand) any { return netip.PrefixFrom(address(r), r.IntN(33)) },
	func(r *rand.Rand) any { return net.IP(address(r).AsSlice()) },
	func(r *rand.Rand) any {
		return regexp.MustCompile(one(r, `(\w+)-(\d+)`, `[éa]+`, `^.*?,`, `(?i)LONG\s`))
	},
	func(r *rand.Rand) any { return bytes.NewBufferString(text(r)) },
	func(r *rand.Rand) any { return strings.NewReader(text(r)) },
	func(r *rand.Rand) any { return strings.NewReplacer("a", text(r), "long", "") },
	func(r *rand.Rand) any { return bufio.NewReaderSize(strings.NewReader(text(r)), 16) },
	func(r *rand.Rand) any { return one(r, base64.StdEncoding, base64.RawURLEncoding) },
	func(r *rand.Rand) any { return json.NewDecoder(strings.NewReader(text(r))) },
	func(r *rand.Rand) any { return json.Number(text(r)) },
	func(r *rand.Rand) any {
		return one(r, any(fnv.New64a()), any(crc32.New(crc32.MakeTable(crc32.Castagnoli))), any(sha256.New()))
	},
	func(r *rand.Rand) any { return rand.New(rand.NewPCG(r.Uint64(), 1)) },
	func(r *rand.Rand) any { return image.Rect(r.IntN(9), r.IntN(9), r.IntN(99), r.IntN(99)) },
	func(r *rand.Rand) any { return color.YCbCr{Y: uint8(r.Uint32()), Cb: 7, Cr: uint8(r.Uint32())} },
	func(r *rand.Rand) any { return fs.FileMode(r.Uint32()) },
	func(r *rand.Rand) any { return token.Token(r.IntN(90)) },
	func(r *rand.Rand) any { return slog.Level(r.IntN(20) - 8) },
	func(r *rand.Rand) any { return reflect.TypeOf(one[any](r, 1, "", time.Second, []error{}, url.URL{})) },
	func(r *rand.Rand) any { l := list.New(); l.PushBack(text(r)); return l },
	func(r *rand.Rand) any { m := new(sync.Map); m.Store(time.Month(r.IntN(3)), text(r)); return m },
	func(r *rand.Rand) any { n := new(atomic.Int64); n.Store(r.Int64N(3)); return n },
	func(r *rand.Rand) any { return failure(r) },
	func(r *rand.Rand) any { return failure(r) },
	func(r *rand.Rand) any { return request(r) },
	func(r *rand.Rand) any { return status.New(codes.Code(r.IntN(18)), text(r)) },
	func(r *rand.Rand) any { return metadata.Pairs("a", text(r), "x-request-id", text(r)) },
	func(r *rand.Rand) any { return timestamppb.New(moment(r)) },
	func(r *rand.Rand) any { return durationpb.New(time.Duration(r.Int64())) },
	func(r *rand.Rand) any {
		return must(structpb.NewValue(map[string]any{"sku": "hat", "parts": []any{r.Float64(), true, nil}}))
	},
	func(r *rand.Rand) any {
		return &descriptorpb.FieldDescriptorProto{Name: proto.String(text(r)), Number: proto.Int32(r.Int32()), Label: descriptorpb.FieldDescriptorProto_LABEL_REPEATED.Enum()}
	},
	func(r *rand.Rand) any { return &yaml.Node{Kind: yaml.ScalarNode, Value: text(r)} },
}

// madeTypes has the type of one value from each maker.
var madeTypes = func() (list []reflect.Type) {
	for _, maker := range makers {
		list = append(list, reflect.TypeOf(maker(rand.New(rand.NewPCG(1, 1)))))
	}
	return list
}()

// samples are for measuring.
var samples = struct {
	err     error
	ctx     context.Context
	at      time.Time
	message *structpb.Value
}{
	&url.Error{Op: "Get", URL: texts[17], Err: syscall.ECONNREFUSED}, request(rand.New(rand.NewPCG(1, 1))), time.Unix(1e9, 5).In(zones[2]),
	must(structpb.NewValue(map[string]any{"sku": "hat", "parts": []any{2.5, true, nil}})),
}
