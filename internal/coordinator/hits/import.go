package hits

import (
	"encoding/json"
	"errors"
	"io"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
)

// A savedMessage is a part of one host's hits.
type savedMessage struct {
	Host    string         `json:"host"`
	Message hitlog.Message `json:"message"`
}

// Import adds the hits in a backup of the fourth release, as far as the log lacks them.
func (s *Store) Import(from io.Reader) error {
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
