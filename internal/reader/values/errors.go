package values

import (
	"errors"
	"go/types"
	"strconv"

	"lull.example/lull/internal/reader/expr"
)

// How many instructions the methods that explain values may run: one of them, and all in one answer.
const stepsPerMethod, stepsPerAnswer = 200_000, 2_000_000

var errNoMessage = errors.New("it is not an error")

// ask runs a method of a value on a copy. Nothing that the method makes lasts beyond use.
func (r *Renderer) ask(v expr.Value, method string, use func(expr.Value) error, arguments ...expr.Value) error {
	allowed := min(stepsPerMethod, stepsPerAnswer-r.steps)
	left := allowed
	err := v.Ask(method, &left, use, arguments...)
	r.steps += allowed - left
	return err
}

// message returns, in quotes, what the Error method of an interface's value says.
func (r *Renderer) message(v expr.Value, limit int64) (quoted string, err error) {
	inner, err := v.Dynamic()
	if err != nil || inner.Type == nil {
		return "", errors.Join(err, errNoMessage)
	}
	if !r.Types.errors.Get(inner.Type, func() bool { return v.HasMethod("Error") }) {
		return "", errNoMessage
	}
	err = r.ask(v, "Error", func(result expr.Value) error {
		if !has(result.Type, types.IsString) {
			return errNoMessage
		}
		text, rest, err := start(result, limit)
		quoted = strconv.Quote(string(text) + rest)
		return err
	})
	return quoted, err
}
