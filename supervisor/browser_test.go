//go:build browser

package supervisor_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/capabilities"
	"pollen.example/pollen/supervisor"
)

// browser shows the status page of a deployment in headless Chromium, through a proxy.
type browser struct {
	t          *testing.T
	tab        context.Context
	url, token string
	// statusHandler, unless it is nil, answers /v1/status in place of the supervisor.
	statusHandler atomic.Pointer[http.HandlerFunc]
}

func startBrowser(d *deployment) *browser {
	apiURL, token := d.API()
	target, err := url.Parse(apiURL)
	require.NoError(d.t, err)
	b, proxy := &browser{t: d.t, token: token}, httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if handler := b.statusHandler.Load(); handler != nil && r.URL.Path == "/v1/status" {
			handler.ServeHTTP(w, r)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	d.t.Cleanup(server.Close)
	allocator, stopBrowser := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(cmp.Or(os.Getenv("POLLEN_CHROMIUM"), "chromium")), chromedp.WindowSize(1100, 900), chromedp.WSURLReadTimeout(waitTimeout),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-features", "MediaRouter"),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	d.t.Cleanup(stopBrowser)
	tab, closeTab := chromedp.NewContext(allocator)
	d.t.Cleanup(closeTab)
	b.url, b.tab = server.URL, tab
	return b
}

func (b *browser) openPage(token string) {
	require.NoError(b.t, chromedp.Do(b.tab, chromedp.Navigate("about:blank"), chromedp.Navigate(b.url+"/#token="+token)))
}

// waitForText waits until a visible element matches selector and contains expected.
func (b *browser) waitForText(selector, expected string) {
	b.t.Helper()
	script := fmt.Sprintf(`[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.innerText ?? e.textContent).join("\n")`, selector)
	require.EventuallyWithT(b.t, func(t *assert.CollectT) {
		text, err := chromedp.Run(b.tab, chromedp.Evaluate[string](script))
		require.NoError(t, err)
		require.Contains(t, text, expected)
	}, waitTimeout, 4*pollInterval)
}

// saveScreenshot writes name.png to the directory POLLEN_SCREENSHOTS, if that is set.
func (b *browser) saveScreenshot(name string) {
	if directory := os.Getenv("POLLEN_SCREENSHOTS"); directory != "" {
		image, err := chromedp.Run(b.tab, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(directory, name+".png"), image, 0o600))
	}
}

func TestOutageAndRecoveryInBrowser(t *testing.T) {
	d := startDeployment(t, supervisor.Genesis{GroupSize: 4, GenesisPeers: 8, GenesisDepth: 2})
	b := startBrowser(d)
	b.openPage("wrong")
	b.waitForText("body:has(#content[hidden]):has(#network:empty) #error", "The token is missing or wrong")
	b.openPage(b.token)
	b.waitForText("#summary.unknown", "The ring does not exist yet")

	directories := d.startPeers(8)
	b.waitForText("#summary.ok", "Ranges: 4 ok.")
	b.waitForText("#ring circle:nth-child(4):last-child", "ok")
	b.waitForText(`circle[transform="rotate(180)"]`, "11*: ok")
	b.waitForText("#ranges", "10*\tok\t4 of 4")
	b.waitForText("#counters", "Registered peers\n8")
	b.waitForText("#builds", capabilities.GetVersion()+"\n8")

	d.stopPeers()
	b.waitForText("#summary.unavailable", "Ranges: 4 unavailable.")
	b.waitForText("circle.unavailable", "10*")
	b.waitForText(".note", "0 of 4 members answer, and a quorum is 3.\nRestart the missing peers")
	d.requireResponse("GET", "/metrics", 200, `pollen_ranges{health="unavailable"} 4`)
	b.saveScreenshot("outage")

	for _, directory := range directories {
		d.startPeer(directory)
	}
	b.waitForText("#summary.ok", "Ranges: 4 ok.")
	b.waitForText(".note", "Recovered")
}

func TestWarningsAndStaleDataInBrowser(t *testing.T) {
	d := startDeployment(t, supervisor.Genesis{})
	b := startBrowser(d)
	status := supervisor.Status{
		State: "refilling", Gaps: []string{"1*"}, StorageError: "<b>disk</b> full", ClockOffsetSeconds: new(-90.0), LateListCount: 1,
		Groups: []supervisor.Group{{Configuration: supervisor.Configuration{Prefix: "0*"}, Health: "ok", Size: 64}},
	}
	supervisor.AddSummary(&status)
	b.statusHandler.Store(new(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { assert.NoError(t, json.NewEncoder(w).Encode(status)) })))
	b.openPage(b.token)
	b.waitForText("#summary.unknown", "Ranges: 1 unknown, 1 ok.")
	b.waitForText("#ranges", "0*\tok\tunknown of 64\t0\t0\tunknown")
	for _, warning := range []string{"Storage error: <b>disk</b> full", "by -90 s", "late for 1 of 1 groups"} {
		b.waitForText("#warnings", warning)
	}

	b.statusHandler.Store(new(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })))
	b.waitForText("#error", "The supervisor does not answer")
	b.waitForText(".stale #summary", "Stale data from")
	b.saveScreenshot("stale")
	b.statusHandler.Store(nil)
	b.waitForText("#error[hidden] + main:not(.stale) #summary", "The ring does not exist yet")
}
