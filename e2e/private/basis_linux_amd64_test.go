package private

import (
	"strings"
	"testing"

	"lull.example/lull/internal/api"
)

func TestCertaintyEndsAtTheFirstEdge(t *testing.T) {
	t.Parallel()
	eachBuild(t, func(f till) {
		for name, does := range map[string]string{
			"lock": "takes a lock", "load": "uses an atomic", "add": "uses an atomic", "method": "uses an atomic", "length": "uses a channel",
			"select": "uses a channel", "clock": "reads the clock", "random": "takes a random number", "secret": "takes a random number",
			"order": "iterates over a map", "print": "makes a system call", "count": "", "punned": "may use an address", "hashed": "may use an address", "library": "may use an address", "where": "may use an address as a number", "go": "",
		} {
			start, _ := f.snapshot("back", "try", "back", "/try?real=1&name="+name)
			end := f.expect(start, "tried", api.Predicted, "until", "back", at("tried")).Hit
			if !strings.HasPrefix(end.Edge, does) || !strings.Contains(end.Edge, " at "+at(name)) {
				f.T.Errorf("%s has the edge %q, want %q at %s", name, end.Edge, does, at(name))
			}
		}
	})
}

func TestPredictionsAreRightWhereNothingElseRuns(t *testing.T) {
	t.Parallel()
	eachBuild(t, func(f till) {
		for _, name := range []string{"deadline", "go", "secret", "print", "seal"} { // the first has yet to load its time zone
			start, answer := f.snapshot("back", "try", "back", "/try?real=1&name="+name)
			end := f.expect(start, "tried", api.Predicted, "until", "back", at("tried")).Hit
			f.shows(end.ID, "result", answer, api.Predicted)
			equal(f.T, "whether "+name+" notes the zone", strings.Contains(end.Note, "local time is UTC"), name == "deadline")
			equal(f.T, "whether "+name+" notes a timer", strings.Contains(end.Note, "a timer fired"), name == "deadline" || name == "go")
		}
		start, _ := f.snapshot("back", "try", "back", "/try?real=1&name=hash")
		_, _, output := f.toEnd(start, "stepout")
		has(f.T, output, "INFO hashing sum=ba7816bf8f01cfea")
	})
}

func TestOnlyWhatTheGoroutineTouchedHappened(t *testing.T) {
	t.Parallel()
	eachBuild(t, func(f till) {
		start, answer := f.snapshot("back", "try", "back", "/try?real=1&name=pure")
		end := f.expect(start, "tried", api.Happened, "until", "back", at("tried")).Hit.ID
		f.shows(end, "result", answer, api.Happened)
		f.shows(end, "name", `"pure"`, api.Happened)
		f.shows(end, "main.shared[0]", "10", api.Happened)
		f.shows(end, "main.shared[1]", "20", api.Earlier)
		f.shows(end, "main.counter", "0", api.Earlier)
		f.shows(end, "main.pair.A", "5", api.Happened)
		f.shows(end, "main.pair.B", "2", api.Earlier)
		f.shows(end, "uintptr(unsafe.Pointer(main.pair))%8", "0", api.Predicted)
		f.shows(end, "main.pair.A + main.pair.B", "7", api.Predicted) // which is of two moments

		start, _ = f.snapshot("back", "try", "back", "/try?real=1&name=digest")
		inside := f.step(start, "until", "back", "crypto/sha1.blockGeneric").Hit
		equal(f.T, "in code that the processor chooses, the edge", inside.Edge, "asks which instructions the processor has")
		f.shows(f.step(start, "until", "back", at("tried")).Hit.ID, `"crypto/sha1".useSHANI`, "false", api.Predicted)
	})
}
