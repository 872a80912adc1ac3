package tally

import (
	"context"
	"encoding/json"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	"lull.example/lull/verify/layout"
)

// A handler serves the one gRPC method that routers and the store have. It is safe for concurrent use.
type handler interface {
	handle(ctx context.Context, ticket uint64, r request) (reply, error)
}

type jsonCodec struct{}

func (jsonCodec) Marshal(v any) ([]byte, error)      { return json.Marshal(v) }
func (jsonCodec) Unmarshal(data []byte, v any) error { return json.Unmarshal(data, v) }
func (jsonCodec) Name() string                       { return "json" }

func serveGRPC(address string, h handler) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	server := grpc.NewServer(grpc.ForceServerCodec(jsonCodec{}))
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "Tally",
		HandlerType: (*handler)(nil),
		Methods:     []grpc.MethodDesc{{MethodName: "Do", Handler: decodeAndHandle}},
	}, h)
	return server.Serve(listener)
}

func decodeAndHandle(h any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	var r request
	if err := decode(&r); err != nil {
		return nil, err
	}
	return h.(handler).handle(ctx, r.Ticket, r)
}

// peers are the connections to a group's members.
type peers []*grpc.ClientConn

func dial(hosts []string, port int) (peers, error) {
	var all peers
	for _, host := range hosts {
		conn, err := grpc.NewClient("passthrough:///"+layout.Address(host, port),
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
			grpc.WithDefaultCallOptions(grpc.ForceCodec(jsonCodec{})),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1, MaxDelay: 100 * time.Millisecond},
				MinConnectTimeout: time.Second,
			}))
		if err != nil {
			return nil, err
		}
		conn.Connect()
		all = append(all, conn)
	}
	return all, nil
}

// call asks the member that a number picks.
func (p peers) call(ctx context.Context, number uint64, r request) (answer reply, err error) {
	err = p[number%uint64(len(p))].Invoke(ctx, "/Tally/Do", r, &answer)
	return answer, err
}

// scatter turns a ticket into a number that differs at each hop.
func scatter(r request) uint64 {
	return (r.Ticket*31 + uint64(len(r.Trail))) * 0x9e3779b97f4a7c15 >> 33
}
