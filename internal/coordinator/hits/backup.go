package hits

import (
	"encoding/json"
	"errors"
	"io"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
)

// Logs says how far the log has come for each host that matches, and of which it still has some hit.
func (s *Store) Logs(match func(host string) bool) (map[string]hitlog.Versions, error) {
	return store.Read(s.db, func(tx *store.Tx) map[string]hitlog.Versions { return hitlog.VersionsByHost(tx, match) })
}

// A savedMessage is a part of one host's hits.
type savedMessage struct {
	Host    string         `json:"host"`
	Message hitlog.Message `json:"message"`
}

// Save writes a host's hits as the exchange would give them to an agent with an empty disk.
func (s *Store) Save(host string, to io.Writer) error {
	encoder := json.NewEncoder(to)
	for sent := (hitlog.Message{Have: hitlog.Versions{}}); ; {
		message, err := store.Read(s.db, func(tx *store.Tx) hitlog.Message { return hitlog.Offer(tx, host, &sent) })
		if err != nil || len(message.Parts) == 0 {
			return err
		}
		if err := encoder.Encode(savedMessage{host, message}); err != nil {
			return err
		}
		for _, part := range message.Parts {
			sent.Have[part.Run] = part.Through
		}
	}
}

// Restore adds what Save wrote, as far as the log lacks it.
func (s *Store) Restore(from io.Reader) error {
	for decoder := json.NewDecoder(from); ; {
		var saved savedMessage
		if err := decoder.Decode(&saved); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := s.write(func(tx *store.Tx) []hitlog.Record { return s.log.Take(tx, saved.Host, saved.Message) }); err != nil {
			return err
		}
	}
}
