package backup

import (
	"bytes"
	"crypto/cipher"
	"errors"
	"fmt"
	"io"

	"lull.example/lull/internal/hostapi"
)

// Each part is sealed with its name and place, and only the last is short. So a host can neither read a backup, nor cut or mix any.

var errDamaged = errors.New("the backup is damaged")

func placeOf(part hostapi.BackupPart) []byte {
	return fmt.Appendf(nil, "%s %d", part.Name, part.Offset)
}

// A sealer passes on what is written to it, in parts. It must be closed.
type sealer struct {
	seal  cipher.AEAD
	put   func(hostapi.BackupPart) error
	next  hostapi.BackupPart
	plain bytes.Buffer
}

func (s *sealer) Write(data []byte) (int, error) {
	s.plain.Write(data)
	for size := hostapi.BackupPartBytes - s.seal.Overhead(); s.plain.Len() >= size; {
		if err := s.send(s.plain.Next(size)); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (s *sealer) Close() error { return s.send(s.plain.Bytes()) }

func (s *sealer) send(plain []byte) error {
	part := s.next
	part.Data = s.seal.Seal(nil, nil, plain, placeOf(part))
	s.next.Offset += hostapi.BackupPartBytes
	return s.put(part)
}

// An opener reads what a sealer has passed on.
type opener struct {
	seal  cipher.AEAD
	get   func(hostapi.BackupPart) ([]byte, error)
	next  hostapi.BackupPart
	plain []byte
	err   error // follows plain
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
	sealed, err := o.get(o.next)
	if err != nil {
		return nil, err
	}
	plain, err := o.seal.Open(nil, nil, sealed, placeOf(o.next))
	if err != nil {
		return nil, errDamaged
	}
	if o.next.Offset += hostapi.BackupPartBytes; len(sealed) < hostapi.BackupPartBytes {
		err = io.EOF
	}
	return plain, err
}
