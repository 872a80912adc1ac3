// Command stream is both ends of a gRPC stream whose TCP buffers are always full.
//
//	stream serve TIMEOUT   prints its address; TIMEOUT becomes its TCP_USER_TIMEOUT
//	stream read ADDRESS    prints "received N" for each MiB, and exits on any fault
package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"log"
	"net"
	"os"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const (
	messageSize = 1 << 16
	window      = 1 << 30 // so that TCP, and not HTTP/2, holds the sender back
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal("failed: ", err)
	}
	return v
}

func main() {
	if os.Args[1] == "serve" {
		serve(must(time.ParseDuration(os.Args[2])))
	} else {
		read(os.Args[2])
	}
}

func serve(timeout time.Duration) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	fmt.Println("listening", listener.Addr())
	send := func(_ any, stream grpc.ServerStream) error {
		for n := uint64(0); ; n++ {
			message := make([]byte, messageSize)
			binary.BigEndian.PutUint64(message, n)
			if err := stream.SendMsg(wrapperspb.Bytes(message)); err != nil {
				return err
			}
		}
	}
	server := grpc.NewServer(grpc.UnknownServiceHandler(send), grpc.KeepaliveParams(keepalive.ServerParameters{Timeout: timeout}))
	must(0, server.Serve(listener))
}

type slowConn struct{ net.Conn }

func (c slowConn) Read(p []byte) (int, error) {
	time.Sleep(time.Millisecond)
	return c.Conn.Read(p)
}

func read(address string) {
	dial := func(context.Context, string) (net.Conn, error) {
		conn, err := net.Dial("tcp", address)
		return slowConn{conn}, err
	}
	client := must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
		grpc.WithContextDialer(dial), grpc.WithInitialWindowSize(window), grpc.WithInitialConnWindowSize(window)))
	stream := must(client.NewStream(context.Background(), &grpc.StreamDesc{ServerStreams: true}, "/stream/Numbers"))
	for n := uint64(0); ; n++ {
		var message wrapperspb.BytesValue
		must(0, stream.RecvMsg(&message))
		if got := binary.BigEndian.Uint64(message.Value); got != n {
			log.Fatalf("failed: message %d came in place of %d", got, n)
		}
		if size := (n + 1) * messageSize; size%(1<<20) == 0 {
			fmt.Println("received", size>>20)
		}
	}
}
