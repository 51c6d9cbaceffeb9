package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

// storeFences opens one database with the first release, this one and a newer one, and says how each opening ends.
const storeFences = `async (code) => {
	const first = await import(URL.createObjectURL(new Blob([code], { type: "text/javascript" })));
	const relay = await import("/wallet/noterelay.js");
	const ending = (opening) => opening.then(() => "opens", (error) => error.name + ": " + error.message);
	const raw = (name, version) => new Promise((resolve) => (indexedDB.open(name, version).onsuccess = (event) => resolve(event.target.result)));
	await relay.browserStore("used");
	const endings = [await ending(first.browserStore("used"))];
	await raw("used", 1000); // which the open store must not block
	endings.push(await ending(relay.browserStore("used")));
	await first.browserStore("held");
	return [...endings, await ending(relay.browserStore("held"))];
}`

func TestReleasesKeepOutOfEachOthersBrowserStores(t *testing.T) {
	_, b := walletPage(t)
	b.open(strings.Replace(eval[string](b, "location.href"), "wallet/", "network.json", 1)) // the same origin, with no policy against other code
	code := try.Value(json.Marshal(readText(t, "testdata/first-client.js")))
	endings := eval[[]string](b, fmt.Sprintf("(%s)(%s)", storeFences, code))
	for i, want := range []string{"VersionError", "A newer release", "Close that tab"} {
		if !strings.Contains(endings[i], want) {
			t.Errorf("opening %d ends with %q, want %q", i, endings[i], want)
		}
	}
}
