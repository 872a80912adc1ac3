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
		}
	}
}

// lullMark adds the token if it fits. The message is the producer's until lullUnmark.
func (m *ProducerMessage) lullMark(config *Config) {
	if m.retries > 0 {
		return
	}
	m.lullUnmark()
	token := m.lullToken
	if m.lullToken = nil; token == nil || !config.Version.IsAtLeast(V0_11_0_0) {
		return
	}
	// This size has the most framing that a record can have, and a broker's limit counts what it does have.
	const recordVersion = 2
	size := m.ByteSize(recordVersion)
	if sync.Lull.Fits(size-maximumRecordOverhead, sync.LullKafkaRoom+maximumRecordOverhead, config.Producer.MaxMessageBytes) {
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
