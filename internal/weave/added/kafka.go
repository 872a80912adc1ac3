//go:build ignore

package anykafka

// Added to every client of Kafka. A record gets its token only as its batch is written to the broker, in a
// copy. So the token counts towards none of the client's own limits, and the program never sees it.

import (
	"strconv"
	"time"
)

const (
	lullMaxBatchSetting, lullRetentionSetting = "max.message.bytes", "retention.bytes"
	// lullRecordRoom is more than a token and the framing of a record and of its batch.
	lullRecordRoom = 140
	// lullTopicTimeout delays only the client's own goroutine, which is about to wait for the broker anyway.
	lullTopicTimeout = 500 * time.Millisecond
)

// lullSettings are those of a topic, by name.
type lullSettings map[string]string

func (all *lullQuestions) settingsOf(topic string, ask func(names []string) lullSettings) lullSettings {
	settings, _ := all.answer(topic, lullTopicTimeout, func() interface{} {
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
