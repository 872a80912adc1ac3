package private

import (
	"path/filepath"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestAColleaguesSetEndsWhatHappened(t *testing.T) {
	t.Parallel()
	f := startTill(t, "--debug-main", "-buildmode=pie")
	admin, answer := f.fleet.Admin, make(chan string, 1)
	admin.Do("break", "back", at("weigh"), "--times", "1")
	admin.Do("break", "back", at("label"), "--times", "1")
	go func() { answer <- f.get("back", "/price?grams=20") }()
	admin.Wait()
	start := rig.Ask[api.FleetState](admin, "continue", "--keep").Kept.ID
	admin.Wait()
	labelled := f.step(start, "until", "back", at("log")).Hit.ID
	early := rig.Ask[api.Variable](f.User, "print", "o.Label", "--hit", labelled)
	admin.Do("set", "o.Grams = 7")
	admin.Do("continue")
	has(t, <-answer, "parcel of 7")
	for _, id := range []string{labelled, f.step(start, "until", "back", at("log")).Hit.ID} {
		if label := rig.Ask[api.Variable](f.User, "print", "o.Label", "--hit", id); label.Basis != api.Predicted {
			t.Errorf("after the set, %s has the basis %q", label.Value, label.Basis)
		}
	}
	equal(t, "before the set, the basis of "+early.Value, early.Basis, api.Predicted)
	file := filepath.Join(t.TempDir(), "set.lull")
	admin.Do("save", "--hit", start, file)
	has(t, admin.Do("open", file, "print", "o.Label", "--hit", labelled, "--json"), `"predicted"`)
}

func TestOddCodeIsSteppedAsAnyOther(t *testing.T) {
	t.Parallel()
	f := startTill(t)
	start, _ := f.snapshot("back", "try", "back", "/try?real=1&name=alias")
	has(t, f.expect(start, "tried", api.Predicted, "until", "back", at("tried")).Hit.Edge, "may use an address as a number")

	start, _ = f.snapshot("back", "try", "back", "/try?real=1&name=issue")
	returned := f.step(f.step(start, "until", "back", at("issue")).Hit.ID, "stepout").Hit.Returned
	has(t, returned[0].Value, "masked")

	start, _ = f.snapshot("back", "try", "back", "/try?real=1&name=digest")
	from, c := f.step(start, "until", "back", "crypto/sha1.(*digest).Write").Hit, f.API()
	var err error
	for i := 0; i < 20 && err == nil; i++ { // which pass the call of sig.StandardCrypto
		var step api.CopyStep
		step, err = api.StepCopy.Call(t.Context(), c, api.CopyStepRequest{Scope: api.Scope{Hit: from.ID}, Kind: api.StepLibraries})
		from = step.Hit
	}
	rig.Check(t, err)
}
