// Command generated calls and serves a gRPC service through protoc's code, for
// tests of stepping. They find lines by their comments.
//
//	generated DIR client|server|stock
package main

import (
	"context"
	"log"
	"net"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	pb "google.golang.org/grpc/health/grpc_health_v1"
)

type server struct{ pb.UnimplementedHealthServer }

func (s *server) Check(_ context.Context, req *pb.HealthCheckRequest) (*pb.HealthCheckResponse, error) { // at unary
	return &pb.HealthCheckResponse{Status: pb.HealthCheckResponse_ServingStatus(len(req.Service))}, nil // at unary-1
}

func (s *server) Watch(_ *pb.HealthCheckRequest, stream pb.Health_WatchServer) error { // at stream
	return stream.Send(&pb.HealthCheckResponse{}) // at stream-1
}

func intercept(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	return handler(ctx, req)
}

func call(client pb.HealthClient) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	reply, err := client.Check(context.Background(), &pb.HealthCheckRequest{Service: "x"}) // at check
	if err != nil || reply.Status != 1 {                                                   // at checked
		log.Print(reply, err)
	}
	watch(ctx, client)
}

// watch opens a stream and waits on it in one line, and so in one step.
//
//go:noinline
func watch(ctx context.Context, c pb.HealthClient) { s, _ := c.Watch(ctx, nil); _, _ = s.Recv() } // at watch

func main() {
	socket := filepath.Join(os.Args[1], "grpc.sock")
	if os.Args[2] != "client" {
		l, err := net.Listen("unix", socket)
		if err != nil {
			log.Fatal(err)
		}
		s := grpc.NewServer(grpc.UnaryInterceptor(intercept))
		var service pb.HealthServer = &server{}
		if os.Args[2] == "stock" {
			stock := health.NewServer()
			stock.SetServingStatus("x", pb.HealthCheckResponse_SERVING)
			service = stock
		}
		pb.RegisterHealthServer(s, service)
		log.Fatal(s.Serve(l))
	}
	conn, err := grpc.NewClient("unix://"+socket,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	if err != nil {
		log.Fatal(err)
	}
	for range time.Tick(10 * time.Millisecond) {
		call(pb.NewHealthClient(conn))
	}
}
