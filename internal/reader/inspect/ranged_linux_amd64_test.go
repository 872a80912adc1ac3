package inspect

import "testing"

func TestAPointerIsJudgedByTheCollectionsSinceItsOwnDeclaration(t *testing.T) {
	t.Parallel()
	for _, mark := range []string{"loop", "later"} {
		x := startWritten(t, "ranged", "default")
		x.expectShown(x.frames(x.stopAt(markIn("ranged", mark)))[0].Place, map[string]string{"a.err": `error(*errors.errorString) "a is down"`})
	}
}
