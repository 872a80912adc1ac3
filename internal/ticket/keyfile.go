package ticket

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"hash/crc32"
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
	checksumHeader   = "CRC-32"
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
	issuer := &Issuer{path: path}
	key := issuer.decode(data)
	if key == nil {
		return nil, fmt.Errorf("%s is damaged; restore it from a backup, or remove it and invite everyone again", path)
	}
	issuer.Identity, err = rpc.NewIdentity(key)
	return issuer, err
}

// decode returns nil unless the whole file is sound. A changed key would still be a key, of a fleet
// that nobody has a ticket for, and lost revocations would let their tickets in again.
func (i *Issuer) decode(data []byte) *ecdsa.PrivateKey {
	block, rest := pem.Decode(data)
	if block == nil || block.Type != keyBlock {
		return nil
	}
	key, err := x509.ParseECPrivateKey(block.Bytes)
	if err != nil {
		return nil
	}
	// The block has the public key too, which parsing works out anew.
	if i.root, err = x509.MarshalECPrivateKey(key); err != nil || !bytes.Equal(i.root, block.Bytes) {
		return nil
	}
	if block, rest = pem.Decode(rest); block != nil {
		sum, summed := block.Headers[checksumHeader] // formats 1 and 2 have none
		if block.Type != revocationsBlock || len(block.Headers) > 0 && (!summed || sum != checksum(block.Bytes)) || json.Unmarshal(block.Bytes, &i.revocations) != nil {
			return nil
		}
	}
	if len(bytes.TrimSpace(rest)) > 0 {
		return nil
	}
	return key
}

func checksum(data []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(data)) }

func createKey(path string) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	der, err := x509.MarshalECPrivateKey(key)
	if err != nil {
		return nil, err
	}
	data := encodeKey(der)
	return data, statefile.Write(path, data)
}

func encodeKey(der []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: keyBlock, Bytes: der}) }

// KeyFile returns the contents of a file that has the key alone.
func (i *Issuer) KeyFile() []byte { return encodeKey(i.root) }

// Revocations returns the counts that are stored with the key.
func (i *Issuer) Revocations() map[string]int {
	i.mu.Lock()
	defer i.mu.Unlock()
	return maps.Clone(i.revocations)
}

// AddRevocations raises the stored counts to these, and lowers none.
func (i *Issuer) AddRevocations(counts map[string]int) error {
	i.mu.Lock()
	defer i.mu.Unlock()
	all := maps.Collect(maps.All(i.revocations))
	for name, count := range counts {
		all[name] = max(all[name], count)
	}
	return i.store(all)
}

// StoreRevocations replaces them.
func (i *Issuer) StoreRevocations(counts map[string]int) error {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.store(counts)
}

func (i *Issuer) store(counts map[string]int) error {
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
	revocations := &pem.Block{Type: revocationsBlock, Headers: map[string]string{checksumHeader: checksum(text)}, Bytes: text}
	if err := statefile.Write(path, append(encodeKey(i.root), pem.EncodeToMemory(revocations)...)); err != nil {
		return err
	}
	i.revocations = maps.Clone(counts)
	return nil
}
