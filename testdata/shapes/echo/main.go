// Echo makes empty calls to itself over loopback, as fast as it can, and prints
// how many it made for each second of CPU. Nothing is worse for the hooks' share
// of the cost.
//
//	echo grpc|http DURATION
package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"
)

const (
	callers = 64
	warmUp  = 300 * time.Millisecond
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: echo grpc|http DURATION")
	}
	length, err := time.ParseDuration(os.Args[2])
	must(err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	start := startHTTP
	if os.Args[1] == "grpc" {
		start = startGRPC
	}
	call := start(l)

	var calls atomic.Int64
	for range callers {
		go func() {
			for {
				must(call())
				calls.Add(1)
			}
		}()
	}
	time.Sleep(warmUp)
	before, began := calls.Load(), cpuTime()
	time.Sleep(length)
	fmt.Println(float64(calls.Load()-before) / (cpuTime() - began).Seconds())
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func startHTTP(l net.Listener) func() error {
	go func() { must(http.Serve(l, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))) }()
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: callers}}
	url := "http://" + l.Addr().String()
	return func() error {
		resp, err := client.Get(url)
		if err != nil {
			return err
		}
		return resp.Body.Close()
	}
}

func startGRPC(l net.Listener) func() error {
	s := grpc.NewServer()
	s.RegisterService(&grpc.ServiceDesc{ServiceName: "echo.Echo", Methods: []grpc.MethodDesc{{
		MethodName: "Echo",
		Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			in := new(emptypb.Empty)
			return in, decode(in)
		},
	}}}, nil)
	go func() { must(s.Serve(l)) }()
	conn, err := grpc.NewClient("passthrough:///"+l.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(err)
	return func() error {
		return conn.Invoke(context.Background(), "/echo.Echo/Echo", new(emptypb.Empty), new(emptypb.Empty))
	}
}
