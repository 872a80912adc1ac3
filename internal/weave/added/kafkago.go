//go:build ignore

package kafka

import (
	"context"
	"sync"
)

// LullMessage returns what the message came with.
func (m *Message) LullMessage() *sync.LullMessage {
	if m == nil {
		return nil
	}
	return sync.Lull.InTopic(m.Topic, m.Offset)
}

// lullFollowed has the messages of a batch that lull follows, by index.
type lullFollowed map[int]sync.LullSending

// lullNote comes after a message has been added to the batch.
func (b *writeBatch) lullNote() {
	call, last := sync.Lull.Carried(), len(b.msgs)-1
	if call == nil {
		return
	}
	if b.lull == nil {
		b.lull = lullFollowed{}
	}
	b.lull[last] = call.Log("produce", b.lullTopic, b.msgs[last].Value)
}

// lullProduce sends a batch, with tokens if they are wanted and harmless.
func (w *Writer) lullProduce(key topicPartition, batch *writeBatch) (*ProduceResponse, error) {
	sent := batch
	if len(batch.lull) > 0 && w.lullSettingsOf(key.topic).takeTokens(len(batch.msgs), batch.bytes) {
		sent = &writeBatch{msgs: append([]Message(nil), batch.msgs...)}
		for i, sending := range batch.lull {
			m := &sent.msgs[i]
			m.Headers = append(m.Headers[:len(m.Headers):len(m.Headers)], Header{Key: sync.LullField, Value: lullTokenFor(sending, key.topic, m.Value)})
		}
	}
	for _, sending := range batch.lull {
		sending.Finish(nil)
	}
	return w.produce(key, sent)
}

func (b *writeBatch) lullFinish(err error) {
	for _, sending := range b.lull {
		sending.Finish(err)
	}
}

func (w *Writer) lullSettingsOf(topic string) lullSettings {
	if _, isStock := w.Transport.(*Transport); !isStock && w.Transport != nil { // the program's own would see the question
		return nil
	}
	client := w.client(lullQuestionLife)
	return w.lull.settingsOf(topic, func(names []string) lullSettings {
		resource := DescribeConfigRequestResource{ResourceType: ResourceTypeTopic, ResourceName: topic, ConfigNames: names}
		response, err := client.DescribeConfigs(context.Background(), &DescribeConfigsRequest{Resources: []DescribeConfigRequestResource{resource}})
		if err != nil || len(response.Resources) != 1 {
			return nil
		}
		settings := lullSettings{}
		for _, entry := range response.Resources[0].ConfigEntries {
			settings[entry.ConfigName] = entry.ConfigValue
		}
		return settings
	})
}

func (m *Message) lullReceive(topics *lullTopics) {
	receipt := lullReceipt{topic: m.Topic, value: m.Value}
	kept := m.Headers[:0]
	for _, h := range m.Headers {
		if !receipt.read(h.Key, h.Value) {
			kept = append(kept, h)
		}
	}
	if len(kept) == 0 && len(m.Headers) > 0 {
		kept = nil
	}
	m.Headers, m.Topic = kept[:len(kept):len(kept)], topics.With(m.Topic, m.Offset, receipt.Message(false))
}
