//go:build ignore

package kgo

import (
	"context"
	"sync"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// LullMessage returns what the record came with.
func (r *Record) LullMessage() *sync.LullMessage {
	if r == nil {
		return nil
	}
	return r.lull
}

// lullFollowed is the context that the client keeps beside a record which lull follows. The record itself has the program's.
type lullFollowed struct {
	context.Context
	sending sync.LullSending
}

func (r *Record) lullNote(ctx context.Context) context.Context {
	if !sync.Lull.MayMark() {
		return ctx
	}
	if call := sync.Lull.Send(ctx); call.ID != 0 {
		return &lullFollowed{ctx, call.Log("produce", r.Topic, r.Value)}
	}
	return ctx
}

func (pr promisedRec) lullFinish(err error) {
	if followed, ok := pr.ctx.(*lullFollowed); ok {
		followed.sending.Finish(err)
	}
}

// lullAsk gives a request the settings of each topic for which it has a followed record.
func (s *sink) lullAsk(request *produceRequest) {
	if !sync.Lull.HasSent() {
		return
	}
	for topic, batches := range request.batches.bs {
		for _, batch := range batches {
			if !batch.lullHasFollowed() {
				continue
			}
			if request.lull == nil {
				request.lull = map[string]lullSettings{}
			}
			request.lull[topic] = s.lullSettingsOf(topic)
		}
	}
}

func (b *recBatch) lullHasFollowed() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, pr := range b.records {
		if _, ok := pr.ctx.(*lullFollowed); ok {
			return true
		}
	}
	return false
}

func (s *sink) lullSettingsOf(topic string) lullSettings {
	return s.lull.settingsOf(topic, func(names []string) lullSettings {
		ctx, cancel := context.WithTimeout(s.cl.ctx, lullQuestionLife)
		defer cancel()
		request := kmsg.NewPtrDescribeConfigsRequest()
		request.Resources = []kmsg.DescribeConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topic, ConfigNames: names}}
		response, err := request.RequestWith(ctx, s.cl.Broker(int(s.nodeID)))
		if err != nil || len(response.Resources) != 1 {
			return nil
		}
		settings := lullSettings{}
		for _, entry := range response.Resources[0].Configs {
			if entry.Value != nil {
				settings[entry.Name] = *entry.Value
			}
		}
		return settings
	})
}

// A lullBatch is one that is being written as part of a request. It is locked.
type lullBatch struct {
	seqRecBatch
	request *produceRequest
}

func (b lullBatch) appendTo(to []byte, version int16, id int64, epoch int16, transactional bool, compressor Compressor) ([]byte, ProduceBatchMetrics) {
	written := b.seqRecBatch
	if settings, isFollowed := b.request.lull[b.owner.topic]; isFollowed {
		isCompressed := b.stream != nil
		if !isCompressed && b.request.wireLength <= b.request.wireLengthLimit/2 && settings.takeTokens(len(b.records), int64(b.wireLength)) {
			written.recBatch = b.withTokens()
			b.request.wireLength += written.wireLength - b.wireLength
		}
		for _, pr := range b.records {
			pr.lullFinish(nil)
		}
	}
	to, metrics := written.appendTo(to, version, id, epoch, transactional, compressor)
	b.attrs = written.attrs
	return to, metrics
}

func (b lullBatch) withTokens() *recBatch {
	marked := &recBatch{owner: b.owner, wireLength: recordBatchOverhead}
	for _, pr := range b.records {
		r := &Record{Key: pr.Key, Value: pr.Value, Headers: pr.Headers, Timestamp: pr.Timestamp}
		if followed, ok := pr.ctx.(*lullFollowed); ok {
			r.Headers = append(r.Headers[:len(r.Headers):len(r.Headers)], RecordHeader{Key: sync.LullField, Value: lullTokenFor(followed.sending, b.owner.topic, r.Value)})
		}
		marked.appendRecord(promisedRec{Record: r}, marked.calculateRecordNumbers(r))
	}
	return marked
}

func (r *Record) lullReceive() {
	receipt := lullReceipt{topic: r.Topic, value: r.Value}
	kept := r.Headers[:0]
	for _, h := range r.Headers {
		if !receipt.read(h.Key, h.Value) {
			kept = append(kept, h)
		}
	}
	if len(kept) == 0 && len(r.Headers) > 0 {
		kept = nil
	}
	r.Headers, r.lull = kept[:len(kept):len(kept)], receipt.Message(false)
}
