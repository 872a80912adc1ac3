//go:build ignore

package sarama

import (
	"sync"

	"github.com/rcrowley/go-metrics"
)

// LullMessage returns what the message came with.
func (m *ConsumerMessage) LullMessage() *sync.LullMessage {
	if m == nil {
		return nil
	}
	return sync.Lull.InTopic(m.Topic, m.Offset)
}

// LullSent is for a message that this goroutine is about to give to a producer.
func (m *ProducerMessage) LullSent() *ProducerMessage {
	if m != nil {
		m.lullSentWith(nil)
	}
	return m
}

// lullSentWith takes a context, or anything else for none.
func (m *ProducerMessage) lullSentWith(context interface{}) {
	if m.lullOffer = nil; sync.Lull.MayMark() {
		ctx, _ := context.(sync.LullContext)
		if call := sync.Lull.Send(ctx); call.ID != 0 {
			followed := call
			m.lullOffer = &followed
		}
	}
}

// lullAccept notes that a producer has taken the message. A select statement may have only offered it.
func (m *ProducerMessage) lullAccept() {
	if m.lullOffer != nil {
		sending := m.lullOffer.Log("produce", m.Topic, lullBytesOf(m.Value))
		m.lullOffer, m.lull = nil, &sending
	}
}

// lullBytesOf runs no encoder of the program's own.
func lullBytesOf(value Encoder) []byte {
	if text, ok := value.(StringEncoder); ok {
		return []byte(text)
	}
	bytes, _ := value.(ByteEncoder)
	return bytes
}

// lullFinish comes before messages are given back to the program.
func lullFinish(messages []*ProducerMessage, err error) {
	for _, m := range messages {
		if m.lullAccept(); m.lull != nil {
			m.lull.Finish(err)
			m.lull = nil
		}
	}
}

// lullMark adds tokens to the producer's own records, if they are wanted and harmless.
func (ps *produceSet) lullMark() {
	if !sync.Lull.HasSent() {
		return
	}
	ps.eachPartition(func(topic string, partition int32, set *partitionSet) {
		batch := set.recordsToSend.RecordBatch // nil if the producer's format has no headers
		mayMark := batch != nil && !set.lullWasSent && ps.bufferBytes+ps.bufferCount*lullRecordRoom <= int(MaxRequestSize)/2
		for i, m := range set.msgs {
			if m.lull == nil {
				continue
			}
			if mayMark && ps.parent.lullSettingsOf(topic, partition).takeTokens(len(set.msgs), int64(set.bufferBytes)) {
				r := batch.Records[i]
				r.Headers = append(r.Headers, &RecordHeader{Key: []byte(sync.LullField), Value: lullTokenFor(*m.lull, topic, r.Value)})
			}
			m.lull.Finish(nil)
		}
		set.lullWasSent = true
	})
}

// lullSettingsOf asks on a connection of its own, since an error closes a connection.
func (p *asyncProducer) lullSettingsOf(topic string, partition int32) lullSettings {
	return p.lull.settingsOf(topic, func(names []string) lullSettings {
		leader, err := p.client.Leader(topic, partition)
		if err != nil {
			return nil
		}
		broker, config := NewBroker(leader.Addr()), *p.conf
		config.MetricRegistry = metrics.NewRegistry() // closing a broker removes the metrics that all brokers share
		if broker.Open(&config) != nil {
			return nil
		}
		defer broker.Close()
		request := &DescribeConfigsRequest{Resources: []*ConfigResource{{Type: TopicResource, Name: topic, ConfigNames: names}}}
		if p.conf.Version.IsAtLeast(V1_1_0_0) {
			request.Version = 1
		}
		response, err := broker.DescribeConfigs(request)
		if err != nil || len(response.Resources) != 1 {
			return nil
		}
		settings := lullSettings{}
		for _, entry := range response.Resources[0].Configs {
			settings[entry.Name] = entry.Value
		}
		return settings
	})
}

func (m *ConsumerMessage) lullReceive(topics *lullTopics) {
	receipt := lullReceipt{topic: m.Topic, value: m.Value}
	kept := m.Headers[:0]
	for _, h := range m.Headers {
		if h == nil || !receipt.read(string(h.Key), h.Value) {
			kept = append(kept, h)
		}
	}
	m.Headers, m.Topic = kept[:len(kept):len(kept)], topics.With(m.Topic, m.Offset, receipt.Message(false))
}
