package fleetfile

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/google/shlex"
	"go.yaml.in/yaml/v3"

	"lull.example/lull/internal/agent/probe"
	"lull.example/lull/internal/base/lazy"
)

const maxName = 56 // leaves room for a replica's number

// fleet reads the services, and makes a process of each replica.
func (p *parser) fleet(root *yaml.Node) ([]Process, error) {
	fields, err := p.fields(root, "a fleet file", "services")
	if err != nil {
		return nil, err
	}
	list := fields["services"]
	if list == nil || resolve(list).Kind != yaml.SequenceNode {
		return nil, p.errorAt(cmp.Or(list, root), "`services` must be a list whose items start like `- group: pricing`")
	}
	var processes []Process
	named := map[string]int{} // the line that gave each name
	for _, node := range resolve(list).Content {
		service, replicas, err := p.service(node)
		if err != nil {
			return nil, err
		}
		if replicas > MaxProcesses-len(processes) {
			return nil, p.errorAt(node, "the file has more than the limit of %d processes", MaxProcesses)
		}
		for n := range replicas {
			process := service
			if service.Name != "" {
				if replicas > 1 {
					process.Name = fmt.Sprintf("%s-%d", service.Name, n+1)
				}
				if line, taken := named[process.Name]; taken {
					return nil, p.errorAt(node, "the name %q is already used on line %d", process.Name, line)
				}
				named[process.Name] = node.Line
			}
			processes = append(processes, process)
		}
	}
	nameTheRest(processes, named)
	return processes, nil
}

// nameTheRest numbers unnamed processes within their group.
func nameTheRest(processes []Process, taken map[string]int) {
	numbers := map[string]int{}
	for i := range processes {
		for process := &processes[i]; process.Name == ""; {
			numbers[process.Group]++
			if name := fmt.Sprintf("%s-%d", process.Group, numbers[process.Group]); taken[name] == 0 {
				process.Name = name
			}
		}
	}
}

func (p *parser) service(node *yaml.Node) (service Process, replicas int, err error) {
	fields, err := p.fields(node, "a service", "group", "command", "name", "replicas", "env", "dir", "host", "probes")
	if err != nil {
		return service, 0, err
	}
	service, replicas = Process{Dir: p.dir, Source: fmt.Sprintf("%s:%d", p.path, node.Line)}, 1
	for _, key := range slices.Sorted(maps.Keys(fields)) {
		switch value := fields[key]; key {
		case "group":
			service.Group, err = p.name(value, key)
		case "name":
			service.Name, err = p.name(value, key)
		case "host":
			service.Host, err = p.name(value, key)
		case "command":
			service.Command, err = p.command(value)
		case "env":
			service.Env, err = p.env(value)
		case "probes":
			service.Probes, err = p.probes(value)
		case "dir":
			service.Dir, err = p.text(value, "`dir`")
			service.Dir = p.absolute(service.Dir)
		case "replicas":
			if replicas, err = strconv.Atoi(strings.TrimSpace(resolve(value).Value)); err != nil || replicas < 0 {
				err = p.errorAt(value, "`replicas` must be a whole number, 0 or more, not %.40q", resolve(value).Value)
			}
		}
		if err != nil {
			return service, 0, err
		}
	}
	switch {
	case service.Group == "":
		err = p.errorAt(node, "this service has no `group`; add a line like `group: pricing`")
	case service.Command == nil:
		err = p.errorAt(node, "this service has no `command`; add a line like `command: [bin/pricing, --port, 8080]`")
	}
	return service, replicas, err
}

func (p *parser) absolute(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return join(p.dir, path)
}

func (p *parser) name(node *yaml.Node, key string) (string, error) {
	name, err := p.text(node, "`"+key+"`")
	if err != nil {
		return "", err
	}
	const letters = "abcdefghijklmnopqrstuvwxyz0123456789"
	name = strings.TrimSpace(name)
	lower := strings.ToLower(name)
	if name == "" || len(name) > maxName || len(lower) != len(name) || strings.Trim(lower, letters+"._-") != "" || !strings.Contains(letters, lower[:1]) {
		return "", p.errorAt(node, "%.80q cannot be a %s; use up to %d letters, digits, dots, dashes and underscores, starting with a letter or digit", name, key, maxName)
	}
	return name, nil
}

func (p *parser) command(node *yaml.Node) (words []string, err error) {
	if resolve(node).Kind == yaml.ScalarNode {
		words, err = p.commandLine(node)
	} else {
		words, err = p.list(node, "`command`")
	}
	if err != nil {
		return nil, err
	}
	if len(words) == 0 || words[0] == "" {
		return nil, p.errorAt(node, "`command` names no program")
	}
	if strings.Contains(words[0], "/") {
		words[0] = p.absolute(words[0])
	}
	return words, nil
}

// commandLine splits a command that is written as one line.
func (p *parser) commandLine(node *yaml.Node) ([]string, error) {
	line, err := p.text(node, "`command`")
	if err != nil {
		return nil, err
	}
	if line = strings.TrimSpace(line); strings.ContainsAny(line, "|&;<>$`#\n") {
		return nil, p.errorAt(node, "`command` is not run by a shell; write it as a list, or as [sh, -c, \"...\"] if it needs one")
	}
	words, err := shlex.Split(keepBackslashes(line))
	if err != nil {
		return nil, p.errorAt(node, "`command` has an unclosed quote; close it, or write the command as a list")
	}
	return words, nil
}

// keepBackslashes doubles those that a shell would keep and shlex would drop: in double quotes, before an ordinary character.
func keepBackslashes(line string) string {
	return quoting().ReplaceAllStringFunc(line, func(part string) string {
		if part[0] != '"' {
			return part
		}
		return escape().ReplaceAllStringFunc(part, func(pair string) string {
			if pair == `\"` || pair == `\\` {
				return pair
			}
			return `\` + pair
		})
	})
}

var (
	escape  = lazy.Regexp(`\\.`)
	quoting = lazy.Regexp(`\\.|'[^']*'|"(?:\\.|[^"\\])*"`)
)

func (p *parser) probes(node *yaml.Node) ([]string, error) {
	probes, err := p.list(node, "`probes`")
	for i, text := range probes {
		if _, err := probe.Parse(text); err != nil {
			return nil, p.errorAt(resolve(node).Content[i], "%v", err)
		}
	}
	return probes, err
}

func (p *parser) list(node *yaml.Node, what string) ([]string, error) {
	if resolve(node).Kind != yaml.SequenceNode {
		return nil, p.errorAt(node, "%s must be a list", what)
	}
	var items []string
	for _, item := range resolve(node).Content {
		text, err := p.text(item, "each item of "+what)
		if err != nil {
			return nil, err
		}
		items = append(items, text)
	}
	return items, nil
}

// env reads a mapping, or a list of KEY=value.
func (p *parser) env(node *yaml.Node) ([]string, error) {
	if resolve(node).Kind == yaml.SequenceNode {
		env, err := p.list(node, "`env`")
		for i, item := range env {
			if strings.IndexByte(item, '=') < 1 {
				return nil, p.errorAt(resolve(node).Content[i], "%.40q in `env` is not of the form KEY=value", item)
			}
		}
		return env, err
	}
	entries, err := p.entries(node, "`env`", strings.TrimSpace)
	if err != nil {
		return nil, err
	}
	if rest := afterComma(resolve(node)); rest != nil {
		return nil, p.errorAt(rest, "the comma before %.40q ends a value; put quotes around a value that has commas", rest.Value)
	}
	var env []string
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if name == "" || strings.ContainsAny(name, "=:") {
			return nil, p.errorAt(entries[name].key, "%.40q cannot name a variable; write `KEY: value`, with a space after the colon", name)
		}
		value, err := p.text(entries[name].value, "the value of "+name)
		if err != nil {
			return nil, err
		}
		env = append(env, name+"="+value)
	}
	return env, nil
}
