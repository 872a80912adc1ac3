package inspect

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/inject/trap"
)

// passCounts has first the passes that the stub let by undecided.
type passCounts struct{ letBy, met, noValue int }

type conditionCase struct {
	statement, condition string
	want                 passCounts
}

func TestConditionsBesideADoubtedStoreKeepTheirHits(t *testing.T) {
	t.Parallel()
	const spill, drop, lookUp = "sum += len(text(i))", "p.x, p.tag = i, [4]byte{}", "use(1)"
	checkPasses(t, "default", []conditionCase{
		{spill, "i%4 == 0", passCounts{0, 3, 0}},
		{spill, "byName[name] == i", passCounts{6, 6, 0}},
		{spill, "byName[name] == 0", passCounts{1, 1, 0}},
		{spill, `byName[name] == i && name+"x" != "x"`, passCounts{6, 6, 0}},
		{drop, "i%4 == 0", passCounts{0, 3, 0}},
		{drop, "p.x == -1", passCounts{6, 0, 6}},
		{drop, "q.x == -1", passCounts{6, 4, 2}},
		{drop, "q.x != -1", passCounts{2, 0, 2}},
		{drop, "p.y == 3", passCounts{1, 1, 0}},
		{drop, `string(p.tag[:]) == "key-"`, passCounts{6, 0, 6}},
		{drop, "byName[string(p.tag[:])] == -1", passCounts{6, 0, 6}},
		{lookUp, "byBoxed[b] == b.zone", passCounts{6, 6, 0}},
		{lookUp, "byWide[w] == int(w.n)", passCounts{6, 6, 0}},
	})
}

func TestALookupBesideManyDoubtedStoresIsTestedInTheProcess(t *testing.T) {
	t.Parallel()
	const few, many = "p.b += 2", "p.a, p.b, p.c = i, 2, 3"
	checkPasses(t, "default", []conditionCase{
		{few, "byName[name]%3 == 1", passCounts{2, 2, 0}},
		{few, "byName[name]%3 == 1 && byName[name] > 2998", passCounts{1, 1, 0}},
		{many, "byName[name]%3 == 1", passCounts{2, 2, 0}},
		{many, "byName[name] == 0 || r.a == 7", passCounts{2, 1, 1}},
		{many, "byName[name]+r.a == 5995", passCounts{3, 1, 2}},
		{many, "byName[name]+r.spaced[1] == 2998", passCounts{1, 1, 0}},
	})
}

func TestAConditionDoesNotReadAGlobalWhoseStoreWasDropped(t *testing.T) {
	t.Parallel()
	r := compileDoubted(t, "plain")
	for _, c := range []conditionCase{
		{"state = 2", "state == 1", passCounts{6, 0, 6}},
		{"state = 2", "main.state != 1", passCounts{6, 0, 6}},
		{"i *= 7", "corner.y == 2", passCounts{6, 0, 6}},
		{"state = 2", "level == 3", passCounts{0, 1, 0}},
		{"level = local.x + 1", "level == 3", passCounts{0, 1, 0}},
	} {
		equal(t, "the passes of "+c.statement+" if "+c.condition, r.countPasses(c.statement, c.condition), c.want)
	}
}

func TestAConditionDoesNotReadThroughAGlobalWhereAStoreWasDropped(t *testing.T) {
	t.Parallel()
	checkPasses(t, "plain", []conditionCase{
		{"p.x = 2", "current.x == 1", passCounts{6, 0, 6}},
		{"p.x = 2", "*current == point{x: 1, y: 7}", passCounts{6, 0, 6}},
		{"p.x = 2", "current.y == 7", passCounts{6, 6, 0}},
	})
}

func TestAConditionFindsASumOfStringsInALargeMap(t *testing.T) {
	t.Parallel()
	const spill = "sum += len(text(i))"
	checkPasses(t, "default", []conditionCase{
		{spill, `byName["key" + name[3:]] == i`, passCounts{6, 6, 0}},
		{spill, `byName[name[:2] + "y-" + name[4:]] == i`, passCounts{6, 6, 0}},
		{spill, `byName[name + "/" + name] == 0`, passCounts{6, 6, 0}},
	})
}

// The host cannot hash this key, so its passes are undecided.
func TestAHugeKeyInALargeMapIsWarnedOfAndNeverTakenForAMiss(t *testing.T) {
	t.Parallel()
	r := compileDoubted(t, "default")
	got := r.countPasses("use(1)", "byHuge[*h] == h.n")
	equal(t, "passes that are hits or have no value", got.met+got.noValue, 6)

	x := r.start(t)
	at := fmt.Sprint("main.go:", 1+slices.IndexFunc(strings.Split(written("doubted").Files["main.go"], "\n"), func(line string) bool { return strings.TrimSpace(line) == "use(1)" }))
	for condition, warns := range map[string]bool{"byHuge[*h] == h.n": true, `byName[fmt.Sprint(h.n)] == 1`: true, `byName["k"+"ey"] == 1`: false, `fmt.Sprint(byName["key"]) == "1"`: false} {
		equal(t, "a warning for "+condition, strings.Contains(must.Get(x.Resolve(at, condition)).Warning, "works out a key"), warns)
	}
}

func checkPasses(t *testing.T, build string, cases []conditionCase) {
	r := compileDoubted(t, build)
	for _, c := range cases {
		equal(t, "the passes of "+c.statement+" if "+c.condition, r.countPasses(c.statement, c.condition), c.want)
	}
}

func compileDoubted(t *testing.T, build string) *trial {
	r := &trial{T: t, build: build, dir: t.TempDir()}
	must.Succeed(t, written("doubted").Write(r.dir))
	r.compile()
	return r
}

// countPasses runs the program of compileDoubted.
func (r *trial) countPasses(statement, condition string) (got passCounts) {
	x, lines := r.start(r.T), strings.Split(written("doubted").Files["main.go"], "\n")
	line := 1 + slices.IndexFunc(lines, func(line string) bool { return strings.TrimSpace(line) == statement })
	_, found := x.arm(trap.Stop, fmt.Sprint("main.go:", line), condition)
	r.run(x, func(_ int, hit trap.Hit) {
		if found.Tests[hit.PC] != "" {
			got.letBy++
		}
		if met, err := x.copyHit(hit, copier.Options{Needs: found.Needs[hit.PC]}).process.Test(found, trap.Hit{}); err != nil {
			got.noValue++
		} else if met {
			got.met++
		}
	})
	return got
}
