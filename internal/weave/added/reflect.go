//go:build ignore

package reflect

// The linker drops the methods that a program never calls or always inlines, unless it may look
// one up by a name that is not constant. Then it keeps the exported methods of every type
// that is ever put in an interface, and a debugger can call them. This never runs.

var (
	lullNever interface{ MethodByName(string) Value }
	lullName  string
)

func init() {
	if lullNever != nil {
		lullNever.MethodByName(lullName)
	}
}
