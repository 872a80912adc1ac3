package coordinator

import (
	"regexp"
	"strconv"

	"lull.example/lull/internal/base/rpc"
)

var hitConditionSyntax = regexp.MustCompile(`^\s*(==|!=|<=|>=|<|>|%|=)?\s*([0-9]{1,18})\s*$`)

// parseHitCondition returns a test of a breakpoint's fleet-wide count, which starts at 1.
func parseHitCondition(text string) (func(count int) bool, error) {
	if text == "" {
		return func(int) bool { return true }, nil
	}
	match := hitConditionSyntax.FindStringSubmatch(text)
	if match == nil {
		return nil, rpc.Errorf(rpc.Invalid, "%q is not a hit count; write a number, perhaps after ==, !=, <, <=, >, >= or %%", text)
	}
	n, err := strconv.Atoi(match[2])
	if err != nil {
		return nil, err
	}
	switch match[1] {
	case "!=":
		return func(count int) bool { return count != n }, nil
	case "<":
		return func(count int) bool { return count < n }, nil
	case "<=":
		return func(count int) bool { return count <= n }, nil
	case ">":
		return func(count int) bool { return count > n }, nil
	case ">=":
		return func(count int) bool { return count >= n }, nil
	}
	if n == 0 {
		return nil, rpc.Errorf(rpc.Invalid, "the hit count %q is never met, since hits count from 1", text)
	}
	if match[1] == "%" {
		return func(count int) bool { return count%n == 0 }, nil
	}
	return func(count int) bool { return count == n }, nil
}
