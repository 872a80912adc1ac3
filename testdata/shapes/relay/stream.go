package main

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// All of front's requests share one stream to one member of middle.
var (
	socket = filepath.Join(dir, "stream")
	method = grpc.StreamDesc{StreamName: "Jobs", ClientStreams: true, ServerStreams: true}

	sending sync.Mutex
	shared  grpc.ClientStream
)

func send(id int) {
	sending.Lock()
	defer sending.Unlock()
	if shared == nil {
		conn, _ := grpc.NewClient("unix://"+socket, grpc.WithTransportCredentials(insecure.NewCredentials()))
		shared, _ = conn.NewStream(context.Background(), &method, "/relay/Jobs", grpc.WaitForReady(true))
	}
	_ = shared.SendMsg(wrapperspb.Int64(int64(id)))
	_ = shared.RecvMsg(new(wrapperspb.Int64Value))
}

func serveStream() {
	if os.Args[2] != "middle" {
		return
	}
	l, err := net.Listen("unix", socket)
	if err != nil { // the other member has it
		return
	}
	server, served := grpc.NewServer(), method
	served.Handler = func(_ any, stream grpc.ServerStream) error {
		for job := new(wrapperspb.Int64Value); stream.RecvMsg(job) == nil; {
			onMessage(stream.Context(), int(job.Value))
			_ = stream.SendMsg(job)
		}
		return nil
	}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "relay", Streams: []grpc.StreamDesc{served}}, nil)
	_ = server.Serve(l)
}
