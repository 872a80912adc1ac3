package values

import (
	"errors"
	"fmt"
	"go/types"
	"os"
	"strconv"
	"strings"
	"syscall"

	"lull.example/lull/internal/reader/expr"
)

// messages are what the Error methods of well-known types return. ${a.b} is a field
// that holds a string or another error, and ${q:a} is one in quotes.
var messages = map[string]string{
	"errors.errorString":                  "${s}",
	"fmt.wrapError":                       "${msg}",
	"fmt.wrapErrors":                      "${msg}",
	"io/fs.PathError":                     "${Op} ${Path}: ${Err}",
	"os.LinkError":                        "${Op} ${Old} ${New}: ${Err}",
	"os.SyscallError":                     "${Syscall}: ${Err}",
	"os/exec.Error":                       "exec: ${q:Name}: ${Err}",
	"net/url.Error":                       "${Op} ${q:URL}: ${Err}",
	"strconv.NumError":                    "strconv.${Func}: parsing ${q:Num}: ${Err}",
	"encoding/json.SyntaxError":           "${msg}",
	"context.deadlineExceededError":       "context deadline exceeded",
	"internal/poll.DeadlineExceededError": "i/o timeout",
	"internal/poll.errNetClosing":         "use of closed network connection",
	"net.timeoutError":                    "i/o timeout",
	"net/http.timeoutError":               "${err}",
	"runtime.errorAddressString":          "runtime error: ${msg}",
	"github.com/pkg/errors.fundamental":   "${msg}",
	"github.com/pkg/errors.withMessage":   "${msg}: ${cause}",
	"github.com/pkg/errors.withStack":     "${error}",
}

var errNoMessage = errors.New("only the error's own code can give its message")

var grpcCodes = strings.Fields(`OK Canceled Unknown InvalidArgument DeadlineExceeded NotFound AlreadyExists PermissionDenied
	ResourceExhausted FailedPrecondition Aborted OutOfRange Unimplemented Internal Unavailable DataLoss Unauthenticated`)

// messageOf takes the value that an error holds.
func messageOf(r *reading, v expr.Value, depth int) string {
	const maxDepth, maxJoined = 4, 8
	if r.err != nil || v.Type == nil || depth > maxDepth {
		r.keep(errNoMessage)
		return ""
	}
	field := func(name string) string {
		name, quote := strings.CutPrefix(name, "q:")
		switch inner := r.member(v, name); {
		case r.err == nil && types.IsInterface(inner.Type):
			return messageOf(r, r.dynamic(inner), depth+1)
		case quote:
			return strconv.Quote(r.text(inner))
		default:
			return r.text(inner)
		}
	}
	switch name := pointeeName(v.Type); name {
	case "syscall.Errno":
		return syscall.Errno(r.number(v)).Error()
	case "google.golang.org/grpc/internal/status.Error":
		if code := r.number(v, "s", "s", "Code"); code < uint64(len(grpcCodes)) {
			return fmt.Sprintf("rpc error: code = %s desc = %s", grpcCodes[code], r.text(v, "s", "s", "Message"))
		}
	case "runtime.errorString":
		return "runtime error: " + r.text(v)
	case "runtime.plainError":
		return r.text(v)
	case "runtime.boundsError":
		if code := r.number(v, "code"); code < uint64(len(boundsMessages)) {
			return "runtime error: " + boundsMessage(r, v, boundsMessages[code])
		}
	case "net.OpError":
		return opMessage(r, v) + ": " + field("Err")
	case "errors.joinError":
		var lines []string
		list := r.member(v, "errs")
		if r.err != nil {
			return ""
		}
		c, _ := collectionOf(list)
		if c.count > 0 && c.count <= maxJoined {
			r.keep(c.each(0, func(_, elem expr.Value) bool {
				lines = append(lines, messageOf(r, r.dynamic(elem), depth+1))
				return r.err == nil
			}))
			return strings.Join(lines, "\n")
		}
	default:
		if message := messages[name]; message != "" {
			return os.Expand(message, field)
		}
	}
	r.keep(errNoMessage)
	return ""
}

// boundsMessages are by runtime.boundsError's code. The part after the first bar is left out if x is negative.
var boundsMessages = []string{
	"index out of range [$x]| with length $y",
	"slice bounds out of range [:$x]| with length $y",
	"slice bounds out of range [:$x]| with capacity $y",
	"slice bounds out of range [$x:|$y|]",
	"slice bounds out of range [::$x]| with length $y",
	"slice bounds out of range [::$x]| with capacity $y",
	"slice bounds out of range [:$x:|$y|]",
	"slice bounds out of range [$x:|$y|:]",
	"cannot convert slice with length $y to array or pointer to array with length $x|",
}

func boundsMessage(r *reading, v expr.Value, form string) string {
	x, parts := r.number(v, "x"), strings.Split(form, "|")
	numbers := map[string]string{"x": strconv.FormatUint(x, 10), "y": strconv.FormatUint(r.number(v, "y"), 10)}
	if r.number(v, "signed") != 0 && int64(x) < 0 {
		numbers["x"], parts[1] = strconv.FormatInt(int64(x), 10), ""
	}
	return os.Expand(strings.Join(parts, ""), func(name string) string { return numbers[name] })
}

func opMessage(r *reading, v expr.Value) string {
	text, before := strings.TrimSpace(r.text(v, "Op")+" "+r.text(v, "Net")), " "
	for _, end := range []string{"Source", "Addr"} {
		addr := r.dynamic(v, end)
		if addr.Type == nil {
			continue
		}
		spell := spellings[pointeeName(addr.Type)]
		if spell == nil {
			r.keep(errNoMessage)
			return ""
		}
		text, before = text+before+spell(r, addr), "->"
	}
	return text
}
