package main

import (
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/front/cli"
)

// pages returns the text of each Markdown file that matches a pattern.
func pages(patterns ...string) map[string]string {
	texts := map[string]string{}
	for _, pattern := range patterns {
		for _, file := range must.Get(fs.Glob(repository, pattern)) {
			texts[file] = string(must.Get(fs.ReadFile(repository, file)))
		}
	}
	return texts
}

var manual = []string{"*.md", "docs/*.md", "examples/*/*.md", "verify/*.md"}

func matches(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, strings.Join(match[1:], ""))
	}
	return found
}

// anchorOf names a heading as GitHub does.
func anchorOf(heading string) string {
	return strings.ReplaceAll(regexp.MustCompile(`[^\w -]`).ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
}

func TestLinksResolve(t *testing.T) {
	texts := pages(append(manual, "journal/*.md", "journal/bugs/*.md")...)
	for page, text := range texts {
		for _, link := range matches(`\]\(([\w./#-]+)\)`, text) {
			file, anchor, _ := strings.Cut(link, "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s: %v", page, link, err)
			} else if anchor != "" && !slices.ContainsFunc(matches(`(?m)^#+ (.*)`, texts[target]), func(h string) bool { return anchorOf(h) == anchor }) {
				t.Errorf("%s links to %s, which has no such heading", page, link)
			}
		}
	}
}

func TestCommandsInTheManualExist(t *testing.T) {
	for page, text := range pages(manual...) {
		// A command is in backticks or in a block, and ends at a comment or at its program's arguments.
		lines := matches("(?m)(?:`|^    |^ *\\$ )lull ([a-z][^`#\n]*)", text)
		for _, block := range matches("(?ms)^```sh\n(.*?)^```", text) {
			lines = append(lines, matches("(?m)^lull ([a-z][^#\n]*)", block)...)
		}
		if page == "docs/commands.md" {
			tables, _, _ := strings.Cut(text, "## The prompt")
			lines = append(lines, matches("(?m)^\\| `([a-z][^`]*)`", tables)...)
		}
		for _, line := range lines {
			line, _, _ = strings.Cut(line, " -- ")
			var help strings.Builder
			if code := cli.Main([]string{strings.Fields(line)[0], "--help"}, nil, &help, &help); code != 0 || !strings.Contains(help.String(), "lull "+strings.Fields(line)[0]) {
				t.Errorf("%s: there is no `lull %s`", page, line)
				continue
			}
			for _, flag := range matches(`[ \[](--[a-z-]+)`, line) {
				if !slices.Contains(matches(`(--[a-z-]+)`, help.String()), flag) {
					t.Errorf("%s: `lull %s` has no %s", page, line, flag)
				}
			}
		}
	}
}

func TestFilesInTheArchitectureExist(t *testing.T) {
	for _, pattern := range matches("`([\\w/]+/[\\w*]+\\.go)`", pages("docs/architecture.md")["docs/architecture.md"]) {
		if len(must.Get(fs.Glob(repository, "internal/"+pattern))) == 0 {
			t.Errorf("docs/architecture.md names %s, which is gone", pattern)
		}
	}
}

// Past runs belong in the journal.
func TestTheManualNamesFewCommits(t *testing.T) {
	const most = 4
	namedIn := map[string]string{}
	for page, text := range pages(manual...) {
		for _, word := range matches(`\b([0-9a-f]{7,8})\b`, text) {
			if page != "CHANGELOG.md" && strings.ContainsAny(word, "abcdef") && strings.ContainsAny(word, "0123456789") {
				namedIn[word] = page
			}
		}
	}
	if len(namedIn) > most {
		t.Errorf("the manual names over %d commits: %v", most, namedIn)
	}
}
