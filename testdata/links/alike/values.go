package main

// The values here are guarded by their owners, and are as a reader with no lock could find them in the middle of a write.

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"time"
	"unsafe"

	"github.com/IBM/sarama"
	"github.com/hashicorp/raft"
	"github.com/segmentio/kafka-go"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// listFields takes the structs that have no unexported field of their own.
func listFields(context.Context) {
	for _, value := range []any{kafka.Message{}, sarama.ConsumerMessage{}, raft.Log{}} {
		fmt.Println(reflect.TypeOf(value), reflect.TypeOf(value).NumField())
	}
}

// tornString has its new length, and still its old address.
func tornString() (s string) {
	(*[2]uintptr)(unsafe.Pointer(&s))[1] = 5
	return s
}

// A fixedCodec stands for one that would take a message's lock.
type fixedCodec struct{}

func (fixedCodec) Name() string                { return "fixed" }
func (fixedCodec) Marshal(any) ([]byte, error) { return nil, nil }
func (fixedCodec) Unmarshal([]byte, any) error { return nil }

func sendGuardedMessage(ctx context.Context) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	server := grpc.NewServer(grpc.ForceServerCodec(fixedCodec{}), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		check(stream.RecvMsg(nil))
		return stream.SendMsg("")
	}))
	go func() { check(server.Serve(listener)) }()
	conn := must(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	guarded := wrapperspb.String(tornString())
	fmt.Println(conn.Invoke(ctx, "/Stock/Report", guarded, guarded, grpc.ForceCodec(fixedCodec{})))
	wrapped := &struct {
		*wrapperspb.StringValue
		Guarded string
	}{wrapperspb.String("box"), tornString()}
	fmt.Println(conn.Invoke(ctx, "/Stock/Report", wrapped, wrapped))
}

// A session's methods stand for ones that would wait for the lock under which its parent is being replaced.
type session struct{ context.Context }

func (*session) Deadline() (time.Time, bool) { return time.Time{}, false }
func (*session) Done() <-chan struct{}       { return nil }
func (*session) Err() error                  { return nil }
func (*session) Value(any) any               { return nil }

func callWithChangingContext(context.Context) {
	server := httptest.NewServer(http.NotFoundHandler())
	torn := &session{new(session)}
	(*[2]unsafe.Pointer)(unsafe.Pointer(&torn.Context))[1] = unsafe.Pointer(&[2]int{7, 8}) // the old parent's value, beside the new one's type
	fmt.Println(do(must(http.NewRequestWithContext(torn, http.MethodGet, server.URL, nil))))
}
