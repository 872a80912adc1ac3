package private

import (
	"errors"
	"fmt"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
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
	var showed error
	if early.Basis == api.Happened {
		showed = fmt.Errorf("before the set, %s was said to have happened", early.Value)
	}
	knownbug.Expect(t, "later-set-belies-happened", showed)
}

func TestOddCodeIsSteppedAsAnyOther(t *testing.T) {
	t.Parallel()
	f := startTill(t)
	expect := func(isWrong bool, what string) error {
		if isWrong {
			return errors.New(what)
		}
		return nil
	}
	start, _ := f.snapshot("back", "try", "back", "/try?real=1&name=alias")
	end := f.step(start, "until", "back", at("tried")).Hit
	knownbug.Expect(t, "alias-hides-made-up-address", expect(end.Basis == api.Happened, "a number from a made-up address has happened"))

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
	knownbug.Expect(t, "library-step-runs-away", err)
}
