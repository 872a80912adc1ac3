package ticket

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
)

// The file has the key, and then the counts of revocations if there are any.
// So whatever copy of it can admit a ticket also knows which ones had ended.
const (
	keyBlock         = "EC PRIVATE KEY"
	revocationsBlock = "LULL REVOCATIONS"
)

// OpenIssuer reads the key at path, and creates it if there is none.
func OpenIssuer(path string) (*Issuer, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		data, err = createKey(path)
	}
	if err != nil {
		return nil, err
	}
	block, rest := pem.Decode(data)
	if block == nil {
		return nil, fmt.Errorf("%s holds no key; restore it, or remove it and invite everyone again", path)
	}
	key, err := x509.ParseECPrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	issuer := &Issuer{root: block.Bytes, path: path}
	if block, _ := pem.Decode(rest); block != nil && block.Type == revocationsBlock {
		if err := json.Unmarshal(block.Bytes, &issuer.revocations); err != nil {
			return nil, fmt.Errorf("%s: revocations: %w", path, err)
		}
	}
	issuer.Identity, err = rpc.NewIdentity(key)
	return issuer, err
}

func createKey(path string) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	der, err := x509.MarshalECPrivateKey(key)
	if err != nil {
		return nil, err
	}
	data := encodeBlock(keyBlock, der)
	return data, statefile.Write(path, data)
}

func encodeBlock(kind string, content []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: content})
}

// Revocations returns the counts that are stored with the key.
func (i *Issuer) Revocations() map[string]int { return maps.Clone(i.revocations) }

// StoreRevocations replaces them. It must not overlap itself or Revocations.
func (i *Issuer) StoreRevocations(counts map[string]int) error {
	if maps.Equal(counts, i.revocations) {
		return nil
	}
	text, err := json.Marshal(counts)
	if err != nil {
		return err
	}
	path, err := filepath.EvalSymlinks(i.path) // a key that is kept elsewhere stays there
	if err != nil {
		return err
	}
	if err := statefile.Write(path, append(encodeBlock(keyBlock, i.root), encodeBlock(revocationsBlock, text)...)); err != nil {
		return err
	}
	i.revocations = maps.Clone(counts)
	return nil
}
