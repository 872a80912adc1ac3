package main

// These ways send messages that just fit a limit which no client is told. They then make the next hop themselves.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/IBM/sarama"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/segmentio/kafka-go"
	"github.com/twmb/franz-go/pkg/kgo"
)

// tightValue fills a batch for the topic "tight", whose limit is 777 bytes.
var tightValue = make([]byte, 777-70)

func startTightTopic(broker string) {
	franz := must(kgo.NewClient(kgo.SeedBrokers(broker), kgo.ProducerLinger(0), kgo.ProducerBatchCompression(kgo.NoCompression())))
	viaSarama := func(isIdempotent bool) func(context.Context) error {
		config := sarama.NewConfig()
		config.Producer.Return.Successes, config.Producer.RequiredAcks = true, sarama.WaitForAll
		config.Producer.Idempotent, config.Net.MaxOpenRequests = isIdempotent, 1
		producer := must(sarama.NewSyncProducer([]string{broker}, config))
		return func(context.Context) error {
			_, _, err := producer.SendMessage(&sarama.ProducerMessage{Topic: "tight", Value: sarama.ByteEncoder(tightValue)})
			return err
		}
	}
	viaKafkaGo := func(acks kafka.RequiredAcks) func(context.Context) error {
		writer := &kafka.Writer{Addr: kafka.TCP(broker), BatchSize: 1, RequiredAcks: acks}
		return func(ctx context.Context) error {
			return writer.WriteMessages(ctx, kafka.Message{Topic: "tight", Value: tightValue})
		}
	}
	nextOffset := func(ctx context.Context) int64 {
		return must(franz.ProduceSync(ctx, &kgo.Record{Topic: "tight"}).First()).Offset
	}
	for library, send := range map[string]func(context.Context) error{
		"franz": func(ctx context.Context) error {
			return franz.ProduceSync(ctx, &kgo.Record{Topic: "tight", Value: tightValue}).FirstErr()
		},
		"kafkago": viaKafkaGo(kafka.RequireOne), "kafkago-unacknowledged": viaKafkaGo(kafka.RequireNone),
		"sarama": viaSarama(false), "sarama-idempotent": viaSarama(true),
	} {
		ways["tight-"+library] = func(ctx context.Context, _, job string) error {
			before := nextOffset(ctx)
			if err := errors.Join(send(ctx), send(ctx)); err != nil {
				return err
			}
			if err := awaitOffset(ctx, broker, before+3); err != nil { // a producer that wants no answer does not wait for that
				return err
			}
			if stored := nextOffset(ctx) - before - 1; stored != 2 {
				return fmt.Errorf("the topic has %d of 2 records", stored)
			}
			check(franz.Flush(ctx))
			if left := franz.BufferedProduceBytes(); left != 0 {
				return fmt.Errorf("the producer counts %d bytes in its empty buffer", left)
			}
			return forward(ctx, job)
		}
	}
}

// awaitOffset waits until the next record of the topic "tight" would have at least an offset.
func awaitOffset(ctx context.Context, broker string, offset int64) error {
	conn := must(kafka.DialLeader(ctx, "tcp", broker, "tight", 0))
	defer conn.Close()
	for end := time.Now().Add(20 * time.Second); must(conn.ReadLastOffset()) < offset; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			return errors.New("the topic lacks a record")
		}
	}
	return nil
}

// startArchive makes a stream that keeps requests, and leaves the answers to their subscriber.
func startArchive(conn *nats.Conn, js jetstream.JetStream) {
	subject := name + ".archived"
	config := jetstream.StreamConfig{Name: name + "-archive", Subjects: []string{subject}, Storage: jetstream.MemoryStorage, MaxMsgSize: tightLimit, NoAck: true}
	stream := must(js.CreateOrUpdateStream(context.Background(), config))
	archive := must(stream.CreateOrUpdateConsumer(context.Background(), jetstream.ConsumerConfig{Durable: "all", AckPolicy: jetstream.AckNonePolicy}))
	must(conn.Subscribe(subject, func(m *nats.Msg) { _ = m.Respond(nil) })) // the last message wants no answer
	ways["tight-archived"] = func(ctx context.Context, _, job string) error {
		must(conn.Request(subject, padded(job, tightLimit), time.Minute))
		check(conn.Publish(subject, nil))
		if len(must(archive.Next()).Data()) == 0 { // a stream takes messages in order
			return errors.New("the stream dropped the request")
		}
		must(archive.Next())
		return forward(ctx, job)
	}
}
