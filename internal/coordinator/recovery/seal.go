package recovery

import (
	"crypto/cipher"
	"errors"
	"fmt"
	"io"

	"lull.example/lull/internal/hostapi"
)

var errDamaged = errors.New("the backup is damaged")

// An opener reads a backup. Each part is sealed with the backup's name and its own offset, and only the last is short.
type opener struct {
	seal   cipher.AEAD
	name   string
	get    func(offset int64) ([]byte, error)
	offset int64
	plain  []byte
	err    error // follows plain
}

func (o *opener) Read(into []byte) (int, error) {
	for len(o.plain) == 0 {
		if o.err != nil {
			return 0, o.err
		}
		o.plain, o.err = o.fetch()
	}
	n := copy(into, o.plain)
	o.plain = o.plain[n:]
	return n, nil
}

func (o *opener) fetch() ([]byte, error) {
	sealed, err := o.get(o.offset)
	if err != nil {
		return nil, err
	}
	plain, err := o.seal.Open(nil, nil, sealed, fmt.Appendf(nil, "%s %d", o.name, o.offset))
	if err != nil {
		return nil, errDamaged
	}
	o.offset += hostapi.BackupPartBytes
	if len(sealed) < hostapi.BackupPartBytes {
		err = io.EOF
	}
	return plain, err
}
