package web

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/launcher"
)

const browserTimeout = 2 * time.Minute

var screenshotDirectory = flag.String("screenshots", "", "write the pages as PNG files into this `directory`")

// startBrowser returns headless Chromium. Its Must methods fail the test, and wait for elements.
func startBrowser(t *testing.T) *rod.Browser {
	path, err := exec.LookPath("chromium")
	if err != nil || testing.Short() {
		t.Skip("needs chromium, and does not run under -short")
	}
	process := launcher.New().Bin(path).Leakless(false).NoSandbox(os.Geteuid() == 0).
		Set("disable-gpu").Set("disable-quic").Set("disable-component-update").Set("no-proxy-server").
		Set("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
	controlURL, err := process.Launch()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		process.Kill()
		process.Cleanup()
	})
	return rod.New().ControlURL(controlURL).Timeout(browserTimeout).WithPanic(func(failure any) { t.Fatal(failure) }).MustConnect()
}

func saveScreenshot(page *rod.Page, name string) {
	if *screenshotDirectory != "" {
		page.MustScreenshotFullPage(filepath.Join(*screenshotDirectory, name+".png"))
	}
}

func expectText(t *testing.T, page *rod.Page, selector, expected string) {
	t.Helper()
	page.MustWait(`(selector, text) => document.querySelector(selector)?.textContent.includes(text)`, selector, expected)
	if isFound := page.MustHas("main img, #error:not([hidden])"); isFound {
		t.Errorf("the page has an error or interpreted markup: %s", page.MustElement("#error").MustText())
	}
}

func TestBrowser(t *testing.T) {
	browser := startBrowser(t)
	loginURL := <-startDashboard(t, newFakeCluster())
	page := browser.MustPage().MustSetViewport(1440, 900, 1, false).MustNavigate(loginURL)

	expectText(t, page, "#queue", markup)
	expectText(t, page, ".tiles", "1,199")
	if actual := page.MustEval(`() => document.querySelectorAll(".host").length`).Int(); actual != fakeHostCount {
		t.Errorf("%d host cells, expected %d", actual, fakeHostCount)
	}
	if url := page.MustInfo().URL; strings.Contains(url, "token") {
		t.Errorf("URL %s still has the login token", url)
	}
	saveScreenshot(page, "cluster")
	page.MustElement(".host.down").MustHover()
	expectText(t, page, "#tooltip", "host-17: down")
	page.MustElement(`input[aria-label="Filter hosts"]`).MustInput("host-1199")
	page.MustWait(`() => document.querySelectorAll(".host:not(.excluded)").length === 1`)

	page.MustElement(`#jobs a[href="#job=j0"]`).MustClick()
	expectText(t, page, "#account", "95.0%")
	expectText(t, page, ".columns", markup)
	page.MustWait(`(rank) => {
		const canvas = document.querySelector("canvas");
		const isBright = (row) => canvas.getContext("2d").getImageData(600, 14 + 2 * row, 1, 1).data[0] > 240;
		return isBright(rank) && !isBright(rank - 1) && !isBright(rank + 1);
	}`, slowRank)
	saveScreenshot(page, "job")

	// A reload keeps the session. Another browser cannot use the same login URL.
	expectText(t, page.MustReload(), "#title", "ocean-0")
	browser.MustIncognito().MustPage(loginURL).MustElementR("#error", "Each one works once")
}
