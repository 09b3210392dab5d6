//go:build browser

package supervisor_test

import (
	"cmp"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/supervisor"
)

// renderPage returns the document at url after its script has run in headless Chromium. If
// POLLEN_SCREENSHOT names a file, it also saves a picture there.
func renderPage(d *deployment, url string) string {
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--user-data-dir=" + d.t.TempDir(), "--virtual-time-budget=2000", "--dump-dom",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	if path := os.Getenv("POLLEN_SCREENSHOT"); path != "" {
		arguments = append(arguments, "--screenshot="+path, "--window-size=1100,900")
	}
	document, err := exec.CommandContext(d.newContext(), cmp.Or(os.Getenv("POLLEN_CHROMIUM"), "chromium"), append(arguments, url)...).Output()
	require.NoError(d.t, err)
	return string(document)
}

func TestStatusPageInBrowser(t *testing.T) {
	d := startDeployment(t, supervisor.Genesis{GroupSize: 4, GenesisPeers: 8, GenesisDepth: 2})
	url, token := d.API()
	page := renderPage(d, url+"/#token=wrong")
	require.Contains(t, page, "The token is missing or wrong")
	require.NotContains(t, page, d.network.ID())
	require.Contains(t, renderPage(d, url+"/#token="+token), "awaiting genesis")

	d.startPeers(8)
	d.waitForStatus(isRingComplete)
	page = renderPage(d, url+"/#token="+token)
	require.Equal(t, 4, strings.Count(page, "<circle"), page)
	require.Contains(t, page, `transform="rotate(180)"`, "the arc of 11* starts three quarters round from the top")
	require.Contains(t, page, "<td>10*</td><td>ok</td><td>4 of 4</td>")
	require.Contains(t, page, "<dt>Registered peers</dt><dd>8</dd>")

	d.stopPeers()
	d.waitForStatus(func(status supervisor.Status) bool { return status.Groups[0].Health == "silent" })
	require.Contains(t, renderPage(d, url+"/#token="+token), `<circle class="silent"`)
}
