package main

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"

	"github.com/IBM/sarama"
	"github.com/segmentio/kafka-go"
)

const topic = "roomy"

func useKafka(ctx context.Context, address string) {
	records := must(must(sarama.NewConsumer([]string{address}, nil)).ConsumePartition(topic, 0, sarama.OffsetOldest)).Messages()
	receive := func() any {
		select {
		case record := <-records:
			return record
		case <-ctx.Done():
			panic(ctx.Err())
		}
	}
	useSarama(ctx, address, receive)
	useKafkaGo(ctx, address, receive)
}

func useSarama(ctx context.Context, address string, receive func() any) {
	config := sarama.NewConfig()
	config.Producer.Return.Successes = true
	producer := must(sarama.NewSyncProducer([]string{address}, config))
	awaitLimits(ctx, func() error {
		_, _, err := producer.SendMessage(&sarama.ProducerMessage{Topic: topic})
		return err
	}, receive)
	fmt.Println("sarama-has-metrics", config.MetricRegistry.Get("request-rate") != nil)
	check(producer.SendMessages([]*sarama.ProducerMessage{{Topic: topic}}))
	show("sarama-list", receive())
}

var unlucky = []byte("unlucky")

// A flakyConn fails the first try to send an unlucky record.
type flakyConn struct {
	net.Conn
	tries *atomic.Int64
}

func (c flakyConn) Write(request []byte) (int, error) {
	if bytes.Contains(request, unlucky) && c.tries.Add(1) == 1 {
		return 0, syscall.ECONNRESET
	}
	return c.Conn.Write(request)
}

func useKafkaGo(ctx context.Context, address string, receive func() any) {
	var tries atomic.Int64
	writer := &kafka.Writer{Addr: kafka.TCP(address), Topic: topic, BatchSize: 1, RequiredAcks: kafka.RequireOne, Transport: &kafka.Transport{
		Dial: func(_ context.Context, network, address string) (net.Conn, error) {
			return flakyConn{must(net.Dial(network, address)), &tries}, nil
		},
	}}
	awaitLimits(ctx, func() error { return writer.WriteMessages(ctx, kafka.Message{}) }, receive)
	check(writer.WriteMessages(ctx, kafka.Message{Value: unlucky}))
	show(fmt.Sprint("kafkago-try-", tries.Load()), receive())
}
