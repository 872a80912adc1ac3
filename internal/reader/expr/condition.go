package expr

import (
	"errors"
	"fmt"
	"go/types"
)

// ErrNotInStub says that an expression is beyond the stub, but may be right.
var ErrNotInStub = errors.New("the stub cannot evaluate this")

func (e *Expr) checkCondition() error {
	if e.Type != nil && !has(e.Type, types.IsBoolean) {
		return fmt.Errorf("%s: it is not true or false: compare it with something", e.root.text)
	}
	if name := e.Unsure(); name != "" {
		return fmt.Errorf("%s is unsure, since the source of this build is not at hand, and hits could be missed or false: build with `lull build`", name)
	}
	return nil
}
