package fleetfile

import (
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"

	"lull.example/lull/internal/base/suggest"
)

// maxValues bounds the work of a small file whose aliases repeat large parts.
const maxValues = 1_000_000

func resolve(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func isNull(node *yaml.Node) bool { return resolve(node).ShortTag() == "!!null" }

func (p *parser) count(node *yaml.Node) error {
	if p.values++; p.values > maxValues {
		return p.errorAt(node, "with its aliases filled in, the file has more than the limit of %d values", maxValues)
	}
	return nil
}

// text returns a value as it is written, so that 0755, 1.10 and no stay what they are.
func (p *parser) text(node *yaml.Node, what string) (string, error) {
	value := resolve(node)
	if value.Kind != yaml.ScalarNode {
		return "", p.errorAt(node, "%s must be plain text; put quotes around a value that has a colon or brackets", what)
	}
	if strings.ContainsRune(value.Value, 0) {
		return "", p.errorAt(node, "%s has a zero byte, which cannot be passed to a program", what)
	}
	if !strings.HasPrefix(value.ShortTag(), "!!") || value.Anchor != "" && value.Value == "" && isNull(value) { // YAML has dropped the first word
		return "", p.errorAt(node, "%s starts with ! or &; put quotes around it", what)
	}
	if unquoted := value.Style == 0; unquoted && strings.ContainsRune(value.Value, '\u00a0') {
		return "", p.errorAt(node, noBreakAdvice)
	} else if unquoted && strings.IndexAny(value.Value, "“‘") == 0 {
		return "", p.errorAt(node, `%s starts with a curly quote; use straight ones (")`, what)
	}
	return value.Value, p.count(node)
}

// afterComma returns the b of {K: a,b}, which YAML takes for a key with no value. It returns nil if the mapping has no such key.
func afterComma(mapping *yaml.Node) *yaml.Node {
	for i := 2; i < len(mapping.Content); i += 2 {
		before, key, value := mapping.Content[i-1], mapping.Content[i], mapping.Content[i+1]
		follows := key.Line == before.Line && key.Column == before.Column+utf8.RuneCountInString(before.Value)+len(",")
		if follows && value.Value == "" && isNull(value) {
			return key
		}
	}
	return nil
}

// An entry is one key of a mapping, and its value.
type entry struct{ key, value *yaml.Node }

// entries returns a mapping by its keys, as spelled by the given function. It follows merges (<<).
func (p *parser) entries(node *yaml.Node, what string, spell func(string) string) (map[string]entry, error) {
	all := map[string]entry{}
	merged := map[*yaml.Node]bool{}
	for queue := []*yaml.Node{node}; len(queue) > 0; queue = queue[1:] {
		mapping := resolve(queue[0])
		if mapping.Kind != yaml.MappingNode {
			return nil, p.errorAt(queue[0], "%s must be a set of `key: value` lines", what)
		}
		if merged[mapping] {
			continue
		}
		merged[mapping] = true
		lines := map[string]int{}
		var merges []*yaml.Node
		for pair := range slices.Chunk(mapping.Content, 2) {
			key, value := pair[0], pair[1]
			name, err := p.text(key, "a key")
			if err != nil {
				return nil, err
			}
			if name = spell(name); lines[name] != 0 {
				return nil, p.errorAt(key, "%q is already set on line %d", name, lines[name])
			}
			lines[name] = key.Line
			switch _, overridden := all[name]; {
			case key.ShortTag() == "!!merge" && value.Kind == yaml.SequenceNode:
				merges = value.Content
			case key.ShortTag() == "!!merge":
				merges = []*yaml.Node{value}
			case !overridden:
				all[name] = entry{key, value}
			}
		}
		queue = slices.Insert(queue, 1, merges...)
	}
	return all, nil
}

// fields returns the values of a mapping that may have only the known keys, in
// any letter case. It skips empty values, and keys that start with "x-".
func (p *parser) fields(node *yaml.Node, what string, known ...string) (map[string]*yaml.Node, error) {
	entries, err := p.entries(node, what, func(key string) string { return strings.ToLower(strings.TrimSpace(key)) })
	if err != nil {
		return nil, err
	}
	fields := map[string]*yaml.Node{}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		switch e := entries[name]; {
		case strings.HasPrefix(name, "x-"):
		case !slices.Contains(known, name):
			return nil, p.errorAt(e.key, "%s has no key %.40q%s (keys: %s)", what, e.key.Value, suggest.Hint(name[:min(len(name), 40)], known), strings.Join(known, ", "))
		case !isNull(e.value):
			fields[name] = e.value
		}
	}
	return fields, nil
}
