package frontend

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"lull.example/lull/e2e/rig"
)

var screenshots = flag.String("screenshots", "", "a folder for pictures of the page")

// A browser is one tab of headless Chromium.
type browser struct {
	t   testing.TB
	ctx context.Context
}

func openBrowser(t testing.TB) browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		if path, err = exec.LookPath("google-chrome"); err != nil {
			t.Skip("this needs chromium or google-chrome on the PATH")
		}
	}
	// The certificate is self-signed.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.IgnoreCertErrors, chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, cancel := context.WithTimeout(context.Background(), 3*rig.Patience)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	b := browser{t, ctx}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the page says:\n", b.text("body"))
		}
	})
	b.do(chromedp.EmulateViewport(1400, 900))
	return b
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	rig.Check(b.t, chromedp.Do(b.ctx, steps...))
}

func (b browser) text(selector string) string {
	text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector(%q)?.innerText ?? ''", selector))) // none during a load
	return text
}

func (b browser) count(selector string) int {
	return rig.Must(chromedp.Run(b.ctx, chromedp.Evaluate[int](fmt.Sprintf("document.querySelectorAll(%q).length", selector))))
}

func (b browser) shows(selector string, parts ...string) {
	b.t.Helper()
	for _, part := range parts {
		rig.Until(b.t, fmt.Sprintf("%s shows %q", selector, part), func() bool { return strings.Contains(b.text(selector), part) })
	}
}

// click clicks the first element that matches a selector and has some text.
func (b browser) click(selector, text string) {
	b.t.Helper()
	script := fmt.Sprintf("(e => (e?.click(), Boolean(e)))([...document.querySelectorAll(%q)].find(e => e.innerText.includes(%q)))", selector, text)
	rig.Until(b.t, fmt.Sprintf("%s %q can be clicked", selector, text), func() bool { return rig.Must(chromedp.Run(b.ctx, chromedp.Evaluate[bool](script))) })
}

func (b browser) enter(selector, text string) {
	b.t.Helper()
	b.do(chromedp.SendKeys(chromedp.CSS(selector), text+"\r"))
}

func (b browser) run(script string) { evaluate[bool](b, script+"; true") }

func evaluate[Result any](b browser, script string) Result {
	return rig.Must(chromedp.Run(b.ctx, chromedp.Evaluate[Result](script)))
}

func (b browser) keys(keys string) { b.do(chromedp.KeyEvent(keys)) }

// pointAt clicks with the mouse, so the element must be in sight, and under nothing else.
func (b browser) pointAt(selector, text string) {
	b.t.Helper()
	script := fmt.Sprintf(`(e => {
		e?.scrollIntoView({block: "center"});
		const box = e?.getClientRects()[0], point = box && [box.x + Math.min(20, box.width / 2), box.y + box.height / 2];
		return point && e.contains(document.elementFromPoint(...point)) ? point : [];
	})([...document.querySelectorAll(%q)].find(e => e.textContent.includes(%q)))`, selector, text)
	var point []float64
	rig.Until(b.t, fmt.Sprintf("%s %q is in sight", selector, text), func() bool {
		point = evaluate[[]float64](b, script)
		return len(point) > 0
	})
	b.do(chromedp.MouseClickXY(point[0], point[1]), chromedp.MouseEvent("mouseMoved", 0, 0))
}

// hasFocus reports whether the focus is on, or in, an element that matches a selector and has some text.
func (b browser) hasFocus(selector, text string) bool {
	return evaluate[bool](b, fmt.Sprintf("Boolean(document.activeElement.closest(%q)?.textContent.includes(%q))", selector, text))
}

// pressUntil presses a key until the focus has come to an element.
func (b browser) pressUntil(key, selector, text string) {
	b.t.Helper()
	exists := fmt.Sprintf("[...document.querySelectorAll(%q)].some(e => e.textContent.includes(%q))", selector, text)
	rig.Until(b.t, fmt.Sprintf("there is %s %q", selector, text), func() bool { return evaluate[bool](b, exists) })
	for presses := 0; !b.hasFocus(selector, text); presses++ {
		if presses == 300 {
			b.t.Fatalf("the keyboard does not reach %s %q", selector, text)
		}
		b.keys(key)
	}
}

// fits checks that the page needs no scrolling to the side, and takes its picture.
func (b browser) fits(name string) {
	b.t.Helper()
	equal(b.t, "how far "+name+" is too wide", evaluate[int](b, "document.documentElement.scrollWidth - document.documentElement.clientWidth"), 0)
	b.picture(fmt.Sprint(name, "-", evaluate[int](b, "innerWidth")))
}

func (b browser) picture(name string) {
	if *screenshots == "" {
		return
	}
	rig.Check(b.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), rig.Must(chromedp.Run(b.ctx, chromedp.CaptureScreenshot())), 0o644))
}

// await waits for a script's promise.
func (b browser) await(script string) {
	rig.Must(chromedp.Run(b.ctx, chromedp.Evaluate[bool](script, chromedp.EvalAwaitPromise)))
}
