package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/internal/testnet/try"
)

// A browser is one tab of a headless Chromium with a profile of its own.
type browser struct {
	*testing.T
	ctx context.Context
}

// newBrowser skips the test if Chromium is missing. An uncaught exception or a
// breach of a page's content security policy fails the test.
func newBrowser(t *testing.T, more ...chromedp.ExecAllocatorOption) *browser {
	try.Long(t)
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("this test needs a browser: install Chromium, and put `chromium` on the PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.StartTimeout(patience),
		chromedp.WindowSize(1200, 900), chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true))
	process, stop := chromedp.NewExecAllocator(context.Background(), append(options, more...)...)
	ctx, closeTab := chromedp.NewContext(process)
	t.Cleanup(func() {
		closeTab()
		stop()
	})
	return watch(t, ctx)
}

// newTab opens another tab with the same profile.
func (b *browser) newTab() *browser {
	b.Helper()
	ctx, closeTab := chromedp.NewContext(b.ctx)
	b.Cleanup(closeTab)
	return watch(b.T, ctx)
}

func watch(t *testing.T, ctx context.Context) *browser {
	t.Helper()
	try.OK(t, chromedp.Listen(ctx, func(event any) {
		switch event := event.(type) {
		case *runtime.EventExceptionThrown:
			t.Errorf("the page threw: %v", event.ExceptionDetails)
		case *log.EventEntryAdded:
			if event.Entry.Source == log.EntrySourceSecurity {
				t.Errorf("the browser blocked something: %s", event.Entry.Text)
			}
		}
	}))
	return &browser{t, ctx}
}

// act runs an action in the tab, and returns its value.
func act[T any](b *browser, action chromedp.Action[T]) T {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	value, err := chromedp.Run(ctx, action)
	try.OK(b.T, err)
	return value
}

// eval runs an expression in the page, awaits it, and returns its value.
func eval[T any](b *browser, expression string) T {
	b.Helper()
	return act(b, chromedp.Evaluate[T](expression, chromedp.EvalAwaitPromise))
}

func (b *browser) open(url string) {
	b.Helper()
	act(b, chromedp.Navigate(url))
}

// pageGone matches Chromium's answers to a question that a page's reload has cut short.
var pageGone = regexp.MustCompile("target navigated|context was destroyed|Cannot find context")

// ask returns an expression's value. If the page is reloading, it asks the new one.
func ask[T any](b *browser, expression string) T {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	for {
		value, err := chromedp.Run(ctx, chromedp.Evaluate[T](expression))
		if err == nil || !pageGone.MatchString(err.Error()) {
			try.OK(b.T, err)
			return value
		}
	}
}

// text returns the visible text of all that match a CSS selector.
func (b *browser) text(selector string) string {
	b.Helper()
	return ask[string](b, fmt.Sprintf(`[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.innerText ?? e.textContent).join("\n")`, selector))
}

// until is eventually, and logs the page if that fails.
func (b *browser) until(what string, holds func() bool) {
	b.Helper()
	held := false
	defer func() {
		if !held {
			b.Logf("the page shows:\n%s", b.text("body"))
		}
	}()
	eventually(b.T, what, holds)
	held = true
}

// shows waits until what matches the selector shows this text.
func (b *browser) shows(selector, want string) {
	b.Helper()
	b.until(fmt.Sprintf("%s shows %q", selector, want), func() bool { return strings.Contains(b.text(selector), want) })
}

// reads waits until what matches the selector shows this text and no other.
func (b *browser) reads(selector, want string) {
	b.Helper()
	b.until(fmt.Sprintf("%s shows just %q", selector, want), func() bool { return b.text(selector) == want })
}

// hides waits until what matches the selector shows nothing.
func (b *browser) hides(selector string) {
	b.Helper()
	b.reads(selector, "")
}

func (b *browser) count(selector string) int {
	b.Helper()
	return eval[int](b, fmt.Sprintf(`document.querySelectorAll(%q).length`, selector))
}

// phone gives the tab a phone's screen.
func (b *browser) phone() {
	b.Helper()
	act(b, chromedp.EmulateViewport(390, 720))
}

// onScreen reports whether all of an element can be seen without scrolling.
func (b *browser) onScreen(selector string) bool {
	b.Helper()
	return eval[bool](b, fmt.Sprintf(`{
		const box = document.querySelector(%q).getBoundingClientRect();
		box.height > 0 && box.top >= 0 && box.left >= 0 && box.bottom <= innerHeight && box.right <= innerWidth
	}`, selector))
}

// doubleClick clicks twice on one spot, whatever the first click brings up there.
func (b *browser) doubleClick(selector string) {
	b.Helper()
	x, y := b.click(selector)
	act(b, chromedp.MouseClickXY(x, y, chromedp.ClickCount(2)))
}

// download clicks a button, and returns the path of the file that it saves.
func (b *browser) download(selector string) string {
	b.Helper()
	dir := b.TempDir()
	_, err := chromedp.CallBrowser(b.ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: dir})
	try.OK(b.T, err)
	b.click(selector)
	var saved []string
	eventually(b.T, "a file is saved", func() bool {
		saved, _ = filepath.Glob(filepath.Join(dir, "wallet-*.???")) // the pattern is well formed
		// The browser may make an empty file of that name first, and move the download over it.
		return len(saved) == 1 && readText(b.T, saved[0]) != ""
	})
	return saved[0]
}

// fill types text into a field, in place of what it holds. Each key is several round trips, so it pastes the start of a long text.
func (b *browser) fill(selector, text string) {
	b.Helper()
	act(b, chromedp.WaitVisible(chromedp.CSS(selector+":enabled")))
	keys := []rune(text)
	pasted := max(len(keys)-20, 0)
	eval[chromedp.Void](b, fmt.Sprintf(`document.querySelector(%q).value = %q`, selector, string(keys[:pasted])))
	act(b, chromedp.SendKeys(chromedp.CSS(selector), string(keys[pasted:])))
}

// aim returns the middle of an element, if it can be clicked. Until a click has reached it, none reaches another.
const aim = `(selector => {
	const element = document.querySelector(selector);
	if (!element?.checkVisibility() || element.matches(":disabled")) return [];
	window.aimedAt = selector;
	window.dropMiss ??= event => {
		if (!aimedAt || !event.isTrusted) return;
		if (!document.querySelector(aimedAt)?.contains(event.target)) event.preventDefault(), event.stopPropagation();
		else if (event.type === "click") aimedAt = "";
	};
	for (const type of ["mousedown", "click"]) addEventListener(type, dropMiss, true);
	element.scrollIntoViewIfNeeded();
	const box = element.getClientRects()[0];
	return [box.x + box.width / 2, box.y + box.height / 2];
})(%q)`

// click clicks an element once with the mouse, and returns where. It aims again if a refresh of the page has moved or redrawn it.
func (b *browser) click(selector string) (x, y float64) {
	b.Helper()
	b.until(selector+" is clicked", func() bool {
		spot := ask[[]float64](b, fmt.Sprintf(aim, selector))
		if len(spot) == 0 {
			return false
		}
		x, y = spot[0], spot[1]
		act(b, chromedp.MouseClickXY(x, y))
		return ask[bool](b, "!window.aimedAt")
	})
	return x, y
}

// screenshot saves the whole page as a PNG in the test's artifact folder, which `go test -artifacts` keeps.
func (b *browser) screenshot(name string) {
	b.Helper()
	equal(b.T, "the page fits the screen's width", eval[bool](b, "document.documentElement.scrollWidth <= innerWidth"), true)
	image := act(b, chromedp.FullScreenshot(100))
	try.OK(b.T, os.WriteFile(filepath.Join(b.ArtifactDir(), name+".png"), image, 0o644))
}
