// Command widetally is tally with Kafka, for a wide layout. It is a program of its own, so that the short runs need not build Kafka.
package main

import (
	"context"
	"net"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"lull.example/lull/verify/tally"
)

func main() { tally.Main(kafka{}) }

type kafka struct{}

func (kafka) Serve(address string, topics []string) error {
	listen := func(network, _ string) (net.Listener, error) { return net.Listen(network, address) }
	if _, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.ListenFn(listen), kfake.SeedTopics(1, topics...)); err != nil {
		return err
	}
	select {}
}

func (kafka) Sender(broker string) (tally.Sender, error) {
	client, err := kgo.NewClient(kgo.SeedBrokers(broker))
	return func(ctx context.Context, topic string, body []byte) error {
		return client.ProduceSync(ctx, &kgo.Record{Topic: topic, Value: body}).FirstErr()
	}, err
}

func (kafka) Consume(broker, topic string, deliver func(body []byte)) error {
	client, err := kgo.NewClient(kgo.SeedBrokers(broker), kgo.ConsumeTopics(topic), kgo.ConsumeResetOffset(kgo.NewOffset().AtEnd()))
	if err != nil {
		return err
	}
	for {
		for _, message := range client.PollFetches(context.Background()).Records() {
			deliver(message.Value)
		}
	}
}
