package api

import (
	"fmt"
	"slices"
	"strings"

	"lull.example/lull/internal/base/rpc"
)

// Groups names the groups that a ticket is for, with commas between them. The empty value is the whole fleet.
// It is a string so that users and specs can be compared.
type Groups string

// maxGroupsBytes keeps a ticket small enough for a request's header.
const maxGroupsBytes = 16 << 10

// ParseGroups checks a user's list, and sorts it. An empty list is an error, and never the whole fleet.
func ParseGroups(list string) (Groups, error) {
	if len(list) > maxGroupsBytes {
		return "", fmt.Errorf("a ticket's list of groups has at most %d bytes", maxGroupsBytes)
	}
	names := strings.Split(list, ",")
	for i, name := range names {
		name = strings.TrimSpace(name)
		if names[i] = name; name == "" || strings.ContainsFunc(name, func(r rune) bool { return r < ' ' || r > '~' || r == '*' }) {
			return "", fmt.Errorf("%.80q cannot be one of a ticket's groups: list whole names in ASCII, with commas between them and no *", name)
		}
	}
	slices.Sort(names)
	return Groups(strings.Join(slices.Compact(names), ",")), nil
}

// Allow reports whether a group is among them. Only the whole fleet has AnyGroup, or a group whose name is not known.
func (g Groups) Allow(group string) bool {
	for name := range strings.SplitSeq(string(g), ",") {
		if g == "" || name == group {
			return true
		}
	}
	return false
}

// Include reports whether g allows all that other does.
func (g Groups) Include(other Groups) bool {
	return !slices.ContainsFunc(strings.Split(string(other), ","), func(name string) bool { return !g.Allow(name) })
}

// Refuse returns the error for something that lies outside them.
func (g Groups) Refuse(what string) error {
	return rpc.Errorf(rpc.Denied, "%s is not allowed: your ticket is only for the groups %s", what, g)
}

// NotAllowed stands for a text that belongs to a group outside the caller's.
const NotAllowed = "(not allowed)"
