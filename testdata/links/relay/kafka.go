package main

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/IBM/sarama"
	"github.com/segmentio/kafka-go"
	"github.com/twmb/franz-go/pkg/kgo"
)

// batchLimit is what the producers of this program put in one batch.
const batchLimit = 3333

// Each library sends to the next one's consumer, as they must all agree on the token.
func startKafka(broker string) {
	franz := must(kgo.NewClient(kgo.SeedBrokers(broker), kgo.ConsumeTopics(name+"-franz"), kgo.ProducerLinger(0),
		kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()), kgo.ProducerBatchMaxBytes(batchLimit)))
	go eachRecord(franz)
	produce := func(ctx context.Context, to string, value []byte) error {
		record := &kgo.Record{Topic: to + "-kafkago", Value: value}
		err := franz.ProduceSync(ctx, record).FirstErr()
		seeNoToken(record.Headers)
		return err
	}
	ways["franz"] = func(ctx context.Context, to, job string) error { return produce(ctx, to, []byte(job)) }
	ways["processed"] = func(ctx context.Context, to, job string) error {
		return franz.ProduceSync(ctx, &kgo.Record{Topic: "processed", Key: []byte(to + "-franz"), Value: []byte(job)}).FirstErr()
	}
	ways["franz-largest"] = func(ctx context.Context, to, job string) error { return produce(ctx, to, padded(job, batchLimit-80)) }

	go eachMessage(kafka.NewReader(kafka.ReaderConfig{Brokers: []string{broker}, Topic: name + "-kafkago", MaxWait: time.Second}))
	writer := &kafka.Writer{Addr: kafka.TCP(broker), BatchSize: 1, RequiredAcks: kafka.RequireOne}
	ways["kafkago"] = func(ctx context.Context, to, job string) error {
		return writer.WriteMessages(ctx, kafka.Message{Topic: to + "-sarama", Value: []byte(job)})
	}

	config := sarama.NewConfig()
	config.Producer.Return.Successes = true
	go eachConsumed(must(must(sarama.NewConsumer([]string{broker}, config)).ConsumePartition(name+"-sarama", 0, sarama.OffsetOldest)))
	waiting, hasty := must(sarama.NewSyncProducer([]string{broker}, config)), must(sarama.NewAsyncProducer([]string{broker}, nil))
	ways["sarama"] = func(_ context.Context, to, job string) error {
		message := &sarama.ProducerMessage{Topic: to + "-franz", Value: sarama.StringEncoder(job)}
		_, _, err := waiting.SendMessage(message)
		seeNoToken(message.Headers)
		return err
	}
	ways["sarama-async"] = func(_ context.Context, to, job string) error {
		hasty.Input() <- &sarama.ProducerMessage{Topic: to + "-franz", Value: sarama.StringEncoder(job)}
		return nil
	}
}

func eachRecord(client *kgo.Client) {
	for {
		for records := client.PollFetches(context.Background()).RecordIter(); !records.Done(); {
			record := records.Next()
			seeNoToken(record.Headers)
			work(record.Value)
		}
	}
}

func eachMessage(reader *kafka.Reader) {
	for {
		message, err := reader.ReadMessage(context.Background())
		if err != nil {
			continue
		}
		seeNoToken(message.Headers)
		work(bytes.TrimSpace(message.Value))
	}
}

// eachConsumed also has work of its own, which is for no message.
func eachConsumed(consumer sarama.PartitionConsumer) {
	for ticks := time.Tick(20 * time.Millisecond); ; {
		select {
		case message := <-consumer.Messages():
			for _, header := range message.Headers {
				seeNoToken(header.Key)
			}
			if work(message.Value); message.Offset%2 == 0 {
				continue
			}
		case <-ticks:
			chore()
		}
	}
}

var chores atomic.Int64

//go:noinline
func chore() {
	chores.Add(1)
}
