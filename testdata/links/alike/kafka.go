package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"sync/atomic"

	"github.com/IBM/sarama"
	"github.com/segmentio/kafka-go"
	"github.com/twmb/franz-go/pkg/kgo"
)

// tightValue about fills a batch of the topic "tight".
const tightValue = 777 - 70

// eachValue sends small values to a topic with room, and values at the limit to one without.
func eachValue(send func(topic string, value []byte) error) {
	for range 10 {
		fmt.Println(send("roomy", small()), send("tight", near(tightValue)))
	}
}

// showTopics ends each topic with an empty record, and lists all before that.
func showTopics(ctx context.Context, send func(topic string, value []byte) error) {
	for _, topic := range []string{"roomy", "tight"} {
		check(send(topic, nil))
		client := must(kgo.NewClient(kgo.SeedBrokers(kafkaAddress), kgo.ConsumeTopics(topic)))
		for hasEnded := false; !hasEnded; check(ctx.Err()) {
			for _, r := range client.PollFetches(ctx).Records() {
				fmt.Println(r.Topic, r.Offset, len(r.Value), r.Headers)
				hasEnded = len(r.Value) == 0
			}
		}
		client.Close()
	}
}

func useFranz(ctx context.Context) {
	partitioner := kgo.BasicConsistentPartitioner(func(string) func(*kgo.Record, int) int {
		return func(r *kgo.Record, _ int) int { return len(r.Headers) } // there is only a partition 0
	})
	client := must(kgo.NewClient(kgo.SeedBrokers(kafkaAddress), kgo.ManualFlushing(), kgo.MaxBufferedBytes(2000),
		kgo.RecordPartitioner(partitioner), kgo.ProducerBatchCompression(kgo.NoCompression())))
	var refused atomic.Int64
	for range 200 {
		client.Produce(ctx, &kgo.Record{Topic: "roomy", Value: small()}, func(_ *kgo.Record, err error) {
			if err != nil {
				refused.Add(1)
			}
		})
	}
	fmt.Println("buffered", client.BufferedProduceBytes())
	check(client.Flush(ctx))
	send := func(topic string, value []byte) error {
		result := make(chan error, 1)
		client.Produce(ctx, &kgo.Record{Topic: topic, Value: value}, func(_ *kgo.Record, err error) { result <- err })
		check(client.Flush(ctx))
		return <-result
	}
	eachValue(send)
	showTopics(ctx, send)
	fmt.Println("refused", refused.Load())
}

// A countingConn counts the requests to produce.
type countingConn struct {
	net.Conn
	produced *atomic.Int64
}

func (c countingConn) Write(request []byte) (int, error) {
	const kindAt, produce = 4, 0
	if binary.BigEndian.Uint16(request[kindAt:]) == produce {
		c.produced.Add(1)
	}
	return c.Conn.Write(request)
}

func useKafkaGo(ctx context.Context) {
	var produced atomic.Int64
	sender := func(acks kafka.RequiredAcks) func(string, []byte) error {
		writer := &kafka.Writer{Addr: kafka.TCP(kafkaAddress), BatchSize: 1, RequiredAcks: acks, Transport: &kafka.Transport{
			Dial: func(_ context.Context, network, address string) (net.Conn, error) {
				return countingConn{must(net.Dial(network, address)), &produced}, nil
			},
		}}
		writer.Completion = func(sent []kafka.Message, _ error) { fmt.Println(sent[0].Headers, writer.Stats().Bytes) }
		return func(topic string, value []byte) error {
			return writer.WriteMessages(ctx, kafka.Message{Topic: topic, Value: value})
		}
	}
	send := sender(kafka.RequireOne)
	eachValue(send)
	showTopics(ctx, send)
	// A writer that wants no answer sends each message at most once, whatever becomes of it.
	fmt.Println(sender(kafka.RequireNone)("tight", make([]byte, tightValue)), "after", produced.Load(), "requests")
}

func useSarama(ctx context.Context) {
	config := sarama.NewConfig()
	config.Producer.Return.Successes, config.Producer.TopicMaxMessageBytes = true, map[string]int{"roomy": 1000}
	producer := must(sarama.NewSyncProducer([]string{kafkaAddress}, config))
	send := func(topic string, value []byte) error {
		_, _, err := producer.SendMessage(&sarama.ProducerMessage{Topic: topic, Value: sarama.ByteEncoder(value)})
		return err
	}
	eachValue(send)
	for range 10 {
		fmt.Println(send("roomy", near(1000-36)))
	}
	hasty, message := must(sarama.NewAsyncProducer([]string{kafkaAddress}, nil)), &sarama.ProducerMessage{Topic: "roomy", Value: sarama.ByteEncoder(small())}
	hasty.Input() <- message
	fmt.Println(hasty.Close(), "left the headers", message.Headers)
	showTopics(ctx, send)
}
