package inspect

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// A recording is an image, as a reader sees it.
type recording struct {
	process *Process
	api.Segment
	t     testing.TB
	image *image.Image
}

func (x *subject) copier() *copier.Process {
	p := must.Get(copier.Open(x.cmd.Process.Pid, x.file))
	if !p.HasRoots() {
		p.SetRoots(must.Get(x.build.Roots()))
	}
	return p
}

// parkAt runs a command up to a location, where only that thread waits.
func (x *subject) parkAt(location string, command ...any) trap.Hit {
	x.t.Helper()
	x.arm(trap.Capture, location, "")
	x.send(command...)
	hit, ok := x.next()
	if !ok {
		x.t.Fatalf("%v did not reach %s", command, location)
	}
	return hit
}

func (x *subject) copyHit(hit trap.Hit, options copier.Options) recording {
	x.t.Helper()
	m, err := x.copier().Hit(hit, options)
	must.Succeed(x.t, err)
	return x.open(m)
}

func (x *subject) copyLink(link token.Link) recording {
	x.t.Helper()
	m, err := x.copier().Link(link, copier.Options{})
	must.Succeed(x.t, err)
	return x.open(m)
}

func (x *subject) open(m *image.Image) recording {
	x.t.Helper()
	m = must.Get(m.Pack().Unpack())
	p := x.build.Open(&target.Copy{Image: m, FindSource: x.file.Source})
	segment, err := p.AtCopy(m, api.Detail{Locals: true})
	must.Succeed(x.t, err)
	return recording{p, segment, x.t, m}
}

// print returns an expression's value in a function's frame, or why there is none.
func (r recording) print(function, expr string) string {
	r.t.Helper()
	v, err := r.process.Eval(frameOf(r.t, r.Frames, function).Place, expr, api.Page{})
	if err != nil {
		return "(unavailable: " + err.Error() + ")"
	}
	return v.Value
}

func (r recording) lacks(function, expr, why string) {
	r.t.Helper()
	if got := r.print(function, expr); !strings.HasPrefix(got, "(unavailable") || !strings.Contains(got, why) {
		r.t.Errorf("%s: got %.200s, want it unavailable, with %q", expr, got, why)
	}
}

const shopHandler, shopCheckOut = "main.(*storefront).ServeHTTP", "main.(*storefront).checkOut"

// shopValues are what explains the request, beside megabytes that do not.
var shopValues = [][3]string{
	{shopCheckOut, `err.(*fmt.wrapError).msg`, `"charge: CARD DECLINED"`},
	{shopCheckOut, `err.(*fmt.wrapError).err.(*main.refusal).Cause.(*errors.errorString).s`, `"CARD DECLINED"`},
	{shopCheckOut, `b.Next.Next.Next.Customer.Zip`, `10`},
	{shopCheckOut, `b.Lines[11].Name`, `"line 11"`},
	{shopCheckOut, `*b.Next.Lines[3].Price`, `3`},
	{shopCheckOut, `b.Notes["note 3"]`, `"nnnnn"`},
	{shopCheckOut, `ctx.(*context.cancelCtx).Context.(*context.valueCtx).val.(string)`, `"ada"`},
	{shopCheckOut, `s.name`, `"CORNER"`},
	{shopHandler, `r.URL.Path`, `"/baskets/7"`},
	{shopHandler, `r.Header["Extra-9"][0]`, `"value 9"`},
}

func TestCopyExplainsItsRequestAfterTheProcessHasEnded(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		var copies []recording
		x.arm(trap.Capture, mark("declined"), "")
		for collect := range 2 {
			x.send("shop", collect)
			hit, _ := x.next()
			copies = append(copies, x.copyHit(hit, copier.Options{}))
			x.traps.Release(hit)
			x.answer()
		}
		x.kill()
		for _, r := range copies {
			t.Logf("%d bytes in %d ranges, %d packed", len(r.image.Memory.Bytes), len(r.image.Memory.Ranges), len(r.image.Pack()))
			for _, value := range shopValues {
				equal(t, value[1], r.print(value[0], value[1]), value[2])
			}
			if size := len(r.image.Memory.Bytes); size > image.DefaultSize+16<<10 {
				t.Errorf("the image has %d bytes", size)
			}
			r.lacks(shopCheckOut, "started", "not captured")
			r.lacks(shopCheckOut, "started == 0", "not captured")
			for _, key := range []string{"3", "250", "499"} { // true, or missing, but never absent from the map
				if got := r.print(shopCheckOut, "s.sessions["+key+"].Customer.Zip"); got != key {
					r.lacks(shopCheckOut, "s.sessions["+key+"].Customer.Zip", "not captured")
				}
			}
		}
	}, optimised, unoptimised, pie, woven)
}

func TestCopyGrowsWithItsSize(t *testing.T) {
	t.Parallel()
	x := start(t, optimised)
	hit := x.parkAt(mark("long"), "long", 1<<20)
	small, large := x.copyHit(hit, copier.Options{}), x.copyHit(hit, copier.Options{Size: 2 << 20})
	equal(t, "length", small.print("main.long", "len(text)"), "1048576")
	equal(t, "start", small.print("main.long", "text[:3]"), `"xxx"`)
	small.lacks("main.long", "text[500000:500003]", "not captured")
	equal(t, "middle", large.print("main.long", "text[500000:500003]"), `"xxx"`)
	equal(t, "end", large.print("main.long", "text[1048573:]"), `"end"`)
}

func TestCopyDoesNotFollowDeadPointers(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		x.arm(trap.Capture, mark("below"), "")
		hit := x.parkAt(mark("reused"), "reuse")
		at := x.copyHit(hit, copier.Options{})
		at.lacks("main.reuse", "gone.Owner", "")
		equal(t, "a pointer that is dead after its line", at.print("main.reuse", "fresh.Owner"), "3")
		equal(t, "a live one", at.print("main.reuse", "others[99].Owner"), "2")
		x.traps.Release(hit)
		hit, _ = x.next()
		below := x.copyHit(hit, copier.Options{})
		below.lacks("main.reuse", "gone.Owner", "")
		equal(t, "a caller's live one", below.print("main.reuse", "others[0].Owner"), "2")
	}, optimised, unoptimised)
}

// A short string on the stack shares its word with the rest of an old pointer.
func TestCopyKeepsEveryByteOfTheStack(t *testing.T) {
	t.Parallel()
	x := start(t, unoptimised)
	hit := x.parkAt(mark("reused"), "reuse")
	m := x.copyHit(hit, copier.Options{}).image
	copied, real := make([]byte, 256), make([]byte, 256)
	sp := int64(m.Thread.General[cond.SP])
	must.Get(m.Memory.ReadAt(copied, sp))
	must.Get(x.file.ReadAt(real, sp))
	equal(t, "the stack", string(copied), string(real))
}

func TestCopySaysWhatChangedMeanwhile(t *testing.T) {
	t.Parallel()
	x := start(t, optimised)
	hit := x.parkAt(mark("torn"), "tear")
	r := x.copyHit(hit, copier.Options{})
	for deadline := time.Now().Add(patience); !strings.HasPrefix(r.print("main.tear", "busy.a.v"), "(") && time.Now().Before(deadline); {
		r = x.copyHit(hit, copier.Options{}) // on a busy machine the writer may have had no core
	}
	r.lacks("main.tear", "busy.a.v", "changed")
	equal(t, "another object", r.print("main.tear", "calm.Zip"), "5")
	equal(t, "manner", r.image.Manner, image.WhileParked)
	x.freeze()
	equal(t, "frozen", strings.HasPrefix(x.copyHit(hit, copier.Options{Frozen: true}).print("main.tear", "busy.a.v"), "("), false)
}

func TestCopiesHaveTheStacksOfTheFrozenProcess(t *testing.T) {
	t.Parallel()
	x := start(t, woven)
	x.arm(trap.Capture, mark("work"), "")
	for _, command := range []string{"request 2", "fanout", "poller", "loops", "pool"} {
		x.send(command)
		hit, _ := x.next()
		x.awaitWaitingCallers()
		r := x.copyHit(hit, copier.Options{})
		frames := r.Frames
		for link := r.Caller; !link.IsZero(); link = r.Caller {
			r = x.copyLink(link)
			frames = append(frames, r.Frames...)
		}
		x.freeze()
		equal(t, command, outline(frames), outline(x.callers(must.Get(x.AtHit(hit, api.Detail{})))))
		x.thaw()
		link := x.copyHit(hit, copier.Options{}).Caller
		x.traps.Release(hit)
		x.answer()
		if _, err := x.copier().Link(link, copier.Options{}); !errors.Is(err, token.ErrReturned) {
			t.Errorf("%s: a call that has ended: %v", command, err)
		}
	}
}

func TestCopiesOfUnusualStacks(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ location, command string }{
		{"panic", "panic 3"}, {"panic", "fault"}, {"fatal", "fatal"}, {mark("deep"), "deep 900"}, {"main.deep", "deep 0"},
	} {
		x := start(t, optimised)
		hit := x.parkAt(c.location, c.command)
		r := x.copyHit(hit, copier.Options{})
		x.freeze()
		equal(t, c.command, outline(r.Frames), outline(x.frames(hit)))
	}
}

// BenchmarkCopy copies a request beside a large shared heap, and counts the values that it holds.
func BenchmarkCopy(b *testing.B) {
	for collect, age := range []string{"young", "collected"} {
		x := start(b, woven)
		hit := x.parkAt(mark("declined"), "shop", collect)
		p, link := x.copier(), x.copyHit(hit, copier.Options{}).Caller
		for _, method := range []string{"spans", "types"} {
			if p.SetRoots(image.Roots{}); method == "types" {
				p.SetRoots(must.Get(x.build.Roots()))
			}
			for _, size := range []int{16 << 10, 32 << 10, 64 << 10} {
				b.Run(fmt.Sprintf("%s/%s/%dK", age, method, size>>10), func(b *testing.B) {
					var m *image.Image
					for b.Loop() {
						m = must.Get(p.Hit(hit, copier.Options{Size: size}))
						m.Pack()
					}
					r, found := x.open(m), 0
					for _, value := range shopValues {
						if r.print(value[0], value[1]) == value[2] {
							found++
						}
					}
					b.ReportMetric(float64(found), "of-10-values")
					b.ReportMetric(float64(len(m.Pack())), "packed-bytes")
				})
			}
			b.Run(age+"/"+method+"/caller", func(b *testing.B) {
				for b.Loop() {
					must.Get(p.Link(link, copier.Options{})).Pack()
				}
			})
		}
	}
}
