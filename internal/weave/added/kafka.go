//go:build ignore

package anykafka

// Added to every client of Kafka. A record gets its token only as its batch is written to the broker, in a
// copy. So the token counts towards none of the client's own limits, and the program never sees it.

import (
	"strconv"
	"sync"
	"time"
)

const (
	lullMaxBatchSetting, lullRetentionSetting = "max.message.bytes", "retention.bytes"
	// lullRecordRoom is more than a token and the framing of a record and of its batch.
	lullRecordRoom = 160
	// lullTopicTimeout delays only the client's own goroutine, which is about to wait for the broker anyway.
	lullTopicTimeout = 500 * time.Millisecond
)

// lullSettings are those of a topic, by name.
type lullSettings map[string]string

func (all *lullQuestions) settingsOf(topic string, ask func(names []string) lullSettings) lullSettings {
	settings, _ := all.answer(topic, lullAnswerLife, lullTopicTimeout, func() interface{} {
		if settings := ask([]string{lullMaxBatchSetting, lullRetentionSetting}); settings != nil {
			return settings
		}
		return nil
	}).(lullSettings)
	return settings
}

// takeTokens reports whether a batch of this many records and bytes, before compression, is sure to be
// accepted with tokens, and to evict no other record. Half of the limit is left for what compression may add.
func (s lullSettings) takeTokens(records int, bytes int64) bool {
	limit, err := strconv.ParseInt(s[lullMaxBatchSetting], 10, 64)
	return err == nil && s[lullRetentionSetting] == "-1" && bytes+int64(records)*lullRecordRoom <= limit/2
}

// lullTokenFor returns the value of a record's header.
func lullTokenFor(sending sync.LullSending, topic string, value []byte) []byte {
	return append(sending.Text(), lullSum(topic, value)...)
}

// A lullReceipt gathers the headers of a record that has come in.
type lullReceipt struct {
	sync.LullReceipt
	topic string
	value []byte
}

// read reports whether a header is a token. A processor without hooks may have copied that from another record.
func (r *lullReceipt) read(name string, text []byte) bool {
	if name != sync.LullField || len(text) != sync.LullShortLen+lullSumLen {
		return r.Read(name, text)
	}
	isToken := r.Read(name, text[:sync.LullShortLen])
	if isToken && string(text[sync.LullShortLen:]) != lullSum(r.topic, r.value) {
		r.Forwarded()
	}
	return isToken
}
