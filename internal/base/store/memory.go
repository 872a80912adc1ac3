package store

import (
	"iter"
	"maps"
	"slices"
)

// Memory stands for a file in simulations. Its changes take effect at once.
type Memory map[string]map[string][]byte

// Tx returns a transaction that never ends.
func (m Memory) Tx() *Tx { return &Tx{m} }

// Clone returns a backup.
func (m Memory) Clone() Memory {
	backup := Memory{}
	for name, table := range m {
		backup[name] = maps.Clone(table)
	}
	return backup
}

func (m Memory) get(table, key string) []byte { return m[table][key] }

func (m Memory) put(table, key string, value []byte) {
	if m[table] == nil {
		m[table] = map[string][]byte{}
	}
	m[table][key] = append([]byte{}, value...)
}

func (m Memory) remove(table, key string) { delete(m[table], key) }

func (m Memory) drop(table string) { delete(m, table) }

func (m Memory) scan(table, from string, backward bool) iter.Seq2[string, []byte] {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(m[table])), func(key string) bool { return (key < from) != backward })
	if backward {
		slices.Reverse(keys)
	}
	return func(yield func(string, []byte) bool) {
		for _, key := range keys {
			if !yield(key, m[table][key]) {
				return
			}
		}
	}
}
