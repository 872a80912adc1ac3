package main

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const serviceName = "shapes.Shapes"

type message = wrapperspb.StringValue

var (
	watchDesc = &grpc.StreamDesc{StreamName: "Watch", ServerStreams: true, Handler: answerStream}
	chatDesc  = &grpc.StreamDesc{StreamName: "Chat", ServerStreams: true, ClientStreams: true, Handler: answerStream}

	// A handler must never be shown its own peer's token, except in the member named "plain",
	// which tests build without hooks.
	woven     bool
	errLeaked = errors.New("the token reached the handler")
)

func newGRPCServer(options ...grpc.ServerOption) *grpc.Server {
	s := grpc.NewServer(options...)
	s.RegisterService(&grpc.ServiceDesc{
		ServiceName: serviceName,
		Methods:     []grpc.MethodDesc{{MethodName: "Call", Handler: answerUnary}},
		Streams:     []grpc.StreamDesc{*watchDesc, *chatDesc},
	}, nil)
	return s
}

func serveGRPC() {
	serve("grpc", newGRPCServer().Serve)
	serve("grpctls", newGRPCServer(grpc.Creds(credentials.NewTLS(serverTLS())), grpc.NumStreamWorkers(4)).Serve)
}

func answerUnary(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	var in message
	if err := decode(&in); err != nil {
		return nil, err
	}
	err := receive(ctx, in.Value)
	if err == nil && woven && metadata.ValueFromIncomingContext(ctx, "lull") != nil {
		err = errLeaked
	}
	return &message{}, err
}

// answerStream reads on a goroutine of its own, as many streaming handlers do.
func answerStream(_ any, s grpc.ServerStream) error {
	result := make(chan error, 1)
	go func() {
		for {
			var in, out message
			if err := s.RecvMsg(&in); err != nil {
				result <- nil
				return
			}
			time.Sleep(settle)
			if err := receive(s.Context(), in.Value); err != nil {
				out.Value = err.Error()
			}
			if err := s.SendMsg(&out); err != nil {
				result <- err
				return
			}
		}
	}()
	return <-result
}

var conns sync.Map // by address

func dial(to card, kind string) *grpc.ClientConn {
	addr := to.Addrs[kind]
	connect, _ := conns.LoadOrStore(addr, sync.OnceValue(func() *grpc.ClientConn {
		creds := credentials.NewTLS(clientTLS())
		if kind == "grpc" {
			creds = insecure.NewCredentials()
		}
		// Members are killed and come back at once.
		eager := grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: settle, Multiplier: 1, MaxDelay: settle}, MinConnectTimeout: time.Minute}
		conn, err := grpc.Dial("passthrough:///"+addr, grpc.WithTransportCredentials(creds), grpc.WithConnectParams(eager)) //nolint:staticcheck // 1.56 has no NewClient
		must(err)
		return conn
	}))
	return connect.(func() *grpc.ClientConn)()
}

func unary(kind string) transport {
	return func(ctx context.Context, _ string, to card, text string) error {
		return dial(to, kind).Invoke(ctx, "/"+serviceName+"/Call", &message{Value: text}, &message{})
	}
}

func open(ctx context.Context, to card, desc *grpc.StreamDesc) (grpc.ClientStream, error) {
	return dial(to, "grpc").NewStream(ctx, desc, "/"+serviceName+"/"+desc.StreamName)
}

func exchange(s grpc.ClientStream, text string) error {
	if err := s.SendMsg(&message{Value: text}); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	return reply(s)
}

func reply(s grpc.ClientStream) error {
	var out message
	if err := s.RecvMsg(&out); err != nil || out.Value == "" {
		return err
	}
	return errors.New(out.Value)
}

func stream(desc *grpc.StreamDesc) transport {
	return func(ctx context.Context, _ string, to card, text string) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		s, err := open(ctx, to, desc)
		if err != nil {
			return err
		}
		return exchange(s, text)
	}
}

// unread reads its stream only after the peer has had time to go on with the route. If
// handed, a goroutine opens the stream and ends.
func unread(handed bool) transport {
	return func(ctx context.Context, _ string, to card, text string) (err error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var s grpc.ClientStream
		ask := func() {
			if s, err = open(ctx, to, watchDesc); err == nil {
				err = s.SendMsg(&message{Value: text})
			}
		}
		if handed {
			var opener sync.WaitGroup
			opener.Go(ask)
			opener.Wait()
		} else {
			ask()
		}
		if err != nil {
			return err
		}
		time.Sleep(5 * settle)
		return reply(s)
	}
}

var idleStreams sync.Map // by address: chan grpc.ClientStream

// sharedStream sends on a stream that some earlier request opened, if one is idle.
func sharedStream(ctx context.Context, _ string, to card, text string) (err error) {
	found, _ := idleStreams.LoadOrStore(to.Addrs["grpc"], make(chan grpc.ClientStream, 1024))
	idle := found.(chan grpc.ClientStream)
	var s grpc.ClientStream
	select {
	case s = <-idle:
	default:
		if s, err = open(ctx, to, chatDesc); err != nil {
			return err
		}
	}
	if err = exchange(s, text); err == nil {
		idle <- s
	}
	return err
}
