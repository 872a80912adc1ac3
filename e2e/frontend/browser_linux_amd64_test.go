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

func openBrowser(t *testing.T) browser {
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

func (b browser) picture(name string) {
	if *screenshots == "" {
		return
	}
	rig.Check(b.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), rig.Must(chromedp.Run(b.ctx, chromedp.CaptureScreenshot())), 0o644))
}
