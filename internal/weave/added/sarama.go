//go:build ignore

package sarama

import "sync"

// LullMessage returns what the message came with.
func (m *ConsumerMessage) LullMessage() *sync.LullMessage {
	if m == nil {
		return nil
	}
	return m.lull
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
	if m.lullToken = nil; sync.Lull.MayMark() {
		ctx, _ := context.(sync.LullContext)
		if call := sync.Lull.Send(ctx); call.ID != 0 {
			m.lullToken = call.Text()
			call.Log("produce", m.Topic, lullBytesOf(m.Value))
		}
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

// lullMark adds the token if it fits. The message is the producer's until lullUnmark.
func (m *ProducerMessage) lullMark(config *Config) {
	if m.retries > 0 {
		return
	}
	m.lullUnmark()
	token := m.lullToken
	if m.lullToken = nil; token == nil || !config.Version.IsAtLeast(V0_11_0_0) || config.Producer.RequiredAcks == NoResponse {
		return
	}
	const recordVersion = 2
	if m.ByteSize(recordVersion)+sync.LullKafkaRoom <= config.Producer.MaxMessageBytes {
		m.Headers = append(m.Headers[:len(m.Headers):len(m.Headers)], RecordHeader{Key: []byte(sync.LullField), Value: token})
		m.lullMarked = true
	}
}

func (m *ProducerMessage) lullUnmark() {
	last := len(m.Headers) - 1
	if m.lullMarked && last >= 0 && string(m.Headers[last].Key) == sync.LullField {
		if m.Headers = m.Headers[:last]; last == 0 {
			m.Headers = nil
		}
	}
	m.lullMarked = false
}

// lullRepeat sends each batch that was too large again, with no tokens, and puts the new answer in place of the refusal.
func (bp *brokerProducer) lullRepeat(sent *produceSet, response *ProduceResponse) {
	if response == nil || !sync.Lull.HasSent() {
		return
	}
	sent.eachPartition(func(topic string, partition int32, set *partitionSet) {
		block := response.GetBlock(topic, partition)
		if block == nil || !sync.LullIsTooLarge(int(block.Err)) || !set.lullUnmark() {
			return
		}
		alone := *sent
		alone.msgs = map[string]map[int32]*partitionSet{topic: {partition: set}}
		answer, err := bp.broker.Produce(alone.buildRequest())
		if block.Err = ErrRequestTimedOut; err == nil && answer.GetBlock(topic, partition) != nil { // the producer retries after that error
			*block = *answer.GetBlock(topic, partition)
		}
	})
}

func (set *partitionSet) lullUnmark() (hadTokens bool) {
	batch := set.recordsToSend.RecordBatch
	for i, m := range set.msgs {
		if m.lullMarked {
			m.lullUnmark()
			batch.Records[i].Headers, batch.compressedRecords, hadTokens = batch.Records[i].Headers[:len(m.Headers)], nil, true
		}
	}
	return hadTokens
}

func (m *ConsumerMessage) lullReceive() {
	var receipt sync.LullReceipt
	kept := m.Headers[:0]
	for _, h := range m.Headers {
		if h == nil || !receipt.Read(string(h.Key), h.Value) {
			kept = append(kept, h)
		}
	}
	m.Headers, m.lull = kept, receipt.Message(false)
}
