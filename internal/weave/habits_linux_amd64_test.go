package weave

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestHooksChangeNoHabit(t *testing.T) {
	t.Parallel()
	plain := string(must.Get(exec.Command("go", "run", "-C", shapesModule, "./habits").Output()))
	if outside := string(must.Get(exec.Command(woven(t, "habits")).Output())); outside != plain {
		t.Errorf("outside lull:\n%s\nplain:\n%s", outside, plain)
	}
	var under strings.Builder
	cmd := exec.Command(woven(t, "habits"))
	cmd.Stdout, cmd.Stderr = &under, os.Stderr
	startActive(t, cmd)
	must.Succeed(t, cmd.Wait())
	// The call's own token takes a stored one's place, and no handler sees that.
	want := regexp.MustCompile(`a stored token: \[`+someToken+`\]`).ReplaceAllString(plain, "a stored token: []")
	if under.String() != want || want == plain || strings.Contains(plain, "freed: false") {
		t.Errorf("under lull:\n%s\nwant:\n%s", &under, want)
	}
}

// A proxy without hooks has seen the token, and may have signed it.
func TestForwardedTokenReachesTheHandler(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	callee, middle, driver := startCallee(t, dir), startMember(t, "serve", dir, "middle", true), startMember(t, "drive", dir, "driver", true)
	for transport, listener := range map[string]string{"http1": "http", "h2c": "http", "xnet": "xnet", "grpc": "grpc"} {
		var protocols http.Protocols
		protocols.SetHTTP1(transport == "http1")
		protocols.SetUnencryptedHTTP2(transport != "http1")
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: middle.addrs[listener]})
		proxy.Transport = &http.Transport{Protocols: &protocols}
		server := httptest.NewUnstartedServer(proxy)
		server.Config.Protocols = &protocols
		server.Start()
		t.Cleanup(server.Close)
		publish(t, dir, "proxy", server.Listener.Addr().String())

		driver.send(t, "direct/"+transport+"/proxy", "direct/http1/callee")
		inbound := middle.resolve(t, callee.next(t).Caller).Token
		if driver.resolve(t, inbound.Caller); !inbound.Forwarded {
			t.Errorf("%s: the proxy is not shown in %+v", transport, inbound)
		}
		callee.answer()
		if driver.stdout.Scan(); !strings.Contains(driver.stdout.Text(), leakIf(true)) {
			t.Errorf("%s: the request ended with %q", transport, driver.stdout.Text())
		}
	}
}

func TestHooksFitWithoutHTTP2(t *testing.T) {
	t.Parallel()
	var said strings.Builder
	err := Build(t.Context(), []string{"-tags", "nethttpomithttp2", "-o", filepath.Join(t.TempDir(), "http.a"), "net/http"}, Stdio{Err: &said})
	if err != nil || said.Len() > 0 {
		t.Errorf("%v: %s", err, &said)
	}
}
