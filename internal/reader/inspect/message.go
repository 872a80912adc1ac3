package inspect

import (
	"errors"
	"fmt"
	"strings"
)

// A logPart is text, then an expression unless it is the last part.
type logPart struct {
	text string
	expr *expression
}

func parseLog(message string) (parts []logPart, err error) {
	if len(message) > MaxExpression {
		return nil, fmt.Errorf("the message has %d bytes, and the limit is %d", len(message), MaxExpression)
	}
	for {
		text, rest, found := strings.Cut(message, "{")
		part := logPart{text: text}
		if !found {
			return append(parts, part), nil
		}
		if after, escaped := strings.CutPrefix(rest, "{"); escaped {
			parts, message = append(parts, logPart{text: text + "{"}), after
			continue
		}
		source, after, closed := strings.Cut(rest, "}")
		if !closed {
			return nil, errors.New("the message has a { with no }: write {{ for a brace")
		}
		if part.expr, err = parseExpression(source); err != nil {
			return nil, err
		}
		parts, message = append(parts, part), after
	}
}

// CheckLog checks the syntax of a logpoint's message, in which each {expression}
// stands for its value, and {{ for a brace.
func CheckLog(message string) error {
	_, err := parseLog(message)
	return err
}
