// Deliveries is each process of the route that crosses a queue: deliveries announces
// a parcel's arrival, queue is a NATS server, and notifier tells the customer.
package main

import (
	"context"
	"flag"
	"fmt"
	"net"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"

	"lull.example/fernhill/internal/catalog"
	"lull.example/fernhill/internal/member"
	"lull.example/fernhill/internal/mesh"
)

func main() {
	queue := flag.String("queue", "", "the NATS server's `host:port`")
	member.Main(catalog.Deliveries, func(ctx context.Context, m *member.Member) error {
		if m.Group == catalog.Queue {
			return serveQueue(ctx, *queue)
		}
		etcd, err := m.Etcd()
		if err != nil {
			return err
		}
		conn, err := nats.Connect(*queue, nats.RetryOnFailedConnect(true), nats.MaxReconnects(-1), nats.ReconnectWait(member.Drain))
		if err != nil {
			return fmt.Errorf("connect to the queue: %w", err)
		}
		route := arrivals{queue: conn, record: m.Record}
		methods := mesh.NewServer(m)
		if m.Group == catalog.Deliveries {
			mesh.Handle(methods, "Deliver", route.announce)
		} else if _, err := conn.QueueSubscribe(subject, m.Group, route.notify); err != nil {
			return fmt.Errorf("subscribe to %s: %w", subject, err)
		}
		return methods.Serve(ctx, etcd)
	})
}

func serveQueue(ctx context.Context, address string) error {
	bind, err := net.ResolveTCPAddr("tcp", member.Bind(address))
	if err != nil {
		return err
	}
	queue, err := server.NewServer(&server.Options{Host: bind.IP.String(), Port: bind.Port, NoSigs: true})
	if err != nil {
		return err
	}
	queue.Start()
	<-ctx.Done()
	queue.Shutdown()
	return nil
}
